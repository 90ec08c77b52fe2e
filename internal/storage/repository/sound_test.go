package repository_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"io/fs"
	"maps"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/base/slowtest"
	"github.com/longshore-db/longshore/internal/storage/objstore"
	"github.com/longshore-db/longshore/internal/storage/repository"
)

func clone(ctx context.Context, s store) store {
	other := newStore()
	for name, data := range s.memory.Objects() {
		must(0, other.Put(ctx, name, bytes.NewReader(data)))
	}
	return other
}

// restorable reports whether a point passes the check of `inspect --check`.
func restorable(ctx context.Context, s repository.Store, id string) bool {
	b, err := repository.Open(ctx, s, nil, id)
	if err != nil {
		return false
	}
	tables, damage := b.Tables(ctx, backup.Selection{})
	err = b.Check(ctx, tables, func(_ int, _ backup.File, err error) { damage = errors.Join(damage, err) })
	return err == nil && damage == nil
}

func dataExtents(ctx context.Context, s store, id string) (extents []backup.Extent) {
	must(0, must(repository.Open(ctx, s, nil, id)).Extents(ctx, map[string]bool{}, func(e backup.Extent) {
		if strings.HasPrefix(e.Name, "data/") {
			extents = append(extents, e)
		}
	}))
	return extents
}

func rot(s store, e backup.Extent) { s.memory.Objects()[e.Name][e.Offset+e.Size/2] ^= 1 }

func TestNoRotMakesAPruneReplaceASoundPointByADamagedOne(t *testing.T) {
	slowtest.SkipIfShort(t)
	ctx := t.Context()
	whole, ids := filled(t, nil, 6)
	for _, kept := range []int{1, 3} {
		successor := ids[len(ids)-kept]
		for _, e := range dataExtents(ctx, whole, successor) {
			s := clone(ctx, whole)
			rot(s, e)
			sound := slices.DeleteFunc(slices.Clone(ids[:len(ids)-kept]), func(id string) bool { return !restorable(ctx, s, id) })
			_, err := repository.Prune(ctx, s, nil, keepLast(kept))
			for _, id := range sound {
				if !restorable(ctx, s, id) || !errors.Is(err, backup.ErrDamaged) {
					t.Errorf("with rot in %s at %d, a prune that keeps %d gave %v; %s had been sound", e.Name, e.Offset, kept, err, id)
				}
			}
		}
	}
}

func TestAPruneReadsNoDataThatThePointsShare(t *testing.T) {
	ctx, s := t.Context(), newStore()
	for range 3 {
		must(add(ctx, s, nil, 0))
	}
	pruned := must(repository.Prune(ctx, before(s, "get", "data/", func() { t.Error("the prune read data") }), nil, keepLast(1)))
	if len(pruned.Points) != 2 {
		t.Errorf("the prune gave %+v", pruned)
	}
}

func TestADamagedOlderPointKeepsOnlyThoseThatItWouldReplace(t *testing.T) {
	ctx, s := t.Context(), newStore()
	var ids []string
	for _, table := range []string{"a", "b", "c"} {
		ids = append(ids, must(addTable(ctx, s, table)))
	}
	s.memory.Remove(dataExtents(ctx, s, ids[1])[0].Name)
	if _, err := repository.Prune(ctx, s, nil, keepLast(2)); !errors.Is(err, backup.ErrDamaged) || !restorable(ctx, s, ids[0]) {
		t.Errorf("the prune gave %v, and left %v", err, must(repository.IDs(ctx, s)))
	}
	if pruned := must(repository.Prune(ctx, s, nil, keepLast(1))); pruned.Kept != 1 {
		t.Errorf("once a sound point replaces both, the prune gave %+v", pruned)
	}
}

func TestNoPruneOrCopyAcceptsARootThatARestoreRefuses(t *testing.T) {
	slowtest.SkipIfShort(t)
	ctx, whole := t.Context(), newStore()
	older, newest := must(addTable(ctx, whole, "orders")), must(addTable(ctx, whole, "orders"))
	name := "points/" + newest + ".json"
	for i := range whole.memory.Objects()[name] {
		s := clone(ctx, whole)
		if s.memory.Objects()[name][i] ^= 1; restorable(ctx, s, newest) {
			continue
		}
		copied, pruned := second(repository.Copy(ctx, s, newStore(), nil)), second(repository.Prune(ctx, s, nil, keepLast(1)))
		if copied == nil || pruned == nil || !restorable(ctx, s, older) {
			t.Errorf("the copy gave %v and the prune %v, with the root %s", copied, pruned, s.memory.Objects()[name])
		}
	}
}

// A shortStore's listings of a folder are whole at first, and then end after a few names.
type shortStore struct {
	store
	folder string
	names  int
	whole  *int
}

func (s shortStore) List(ctx context.Context, folder string, each func(objstore.Entry)) error {
	var all []objstore.Entry
	err := s.store.List(ctx, folder, func(e objstore.Entry) { all = append(all, e) })
	if slices.SortFunc(all, func(a, b objstore.Entry) int { return strings.Compare(a.Name, b.Name) }); folder == s.folder {
		if *s.whole--; *s.whole < 0 {
			all = all[:min(len(all), s.names)]
		}
	}
	for _, e := range all {
		each(e)
	}
	return err
}

func TestAListingThatEndsEarlyCostsNoObject(t *testing.T) {
	ctx, original := t.Context(), newStore()
	first := must(repository.Open(ctx, original, nil, must(addTable(ctx, original, "a"))))
	must(0, repository.Hold{Kind: repository.RestoreHold, Owner: backup.NewID()}.Take(ctx, original, first))
	must(addTable(ctx, original, "b"))
	newest := must(addTable(ctx, original, "c"))
	for _, folder := range []string{"points", "holds"} {
		for i := range 3 * 8 {
			s := clone(ctx, original)
			_, err := repository.Prune(ctx, shortStore{s, folder, i % 3, new(i / 3)}, nil, keepLast(1))
			if held := s.memory.Objects()[first.Pages()[0]] != nil; !held || !restorable(ctx, s, newest) {
				t.Errorf("with %d names of %s after %d whole listings, the prune gave %v, and did harm", i%3, folder, i/3, err)
			}
		}
	}
}

func TestACopyMendsWhateverHasASoundCopyOnEitherSide(t *testing.T) {
	slowtest.SkipIfShort(t)
	ctx, random := t.Context(), rand.New(rand.NewPCG(1, 0))
	whole, ids := filled(t, nil, 4)
	var extents []backup.Extent
	for _, id := range ids {
		extents = append(extents, dataExtents(ctx, whole, id)...)
	}
	for _, e := range extents {
		from, to, other := clone(ctx, whole), clone(ctx, whole), extents[random.IntN(len(extents))]
		rot(to, e)
		rot(from, other)
		_, err := repository.Copy(ctx, from, to, nil)
		if mended := maps.EqualFunc(to.memory.Objects(), whole.memory.Objects(), bytes.Equal); mended != (e != other) || mended != (err == nil) {
			t.Errorf("with rot in %s at %d, and in the source's %s at %d, the copy gave %v; mended: %t", e.Name, e.Offset, other.Name, other.Offset, err, mended)
		}
	}
}

func TestACopyChecksThePointsThatOnlyTheDestinationHas(t *testing.T) {
	ctx, from := t.Context(), newStore()
	old := must(addTable(ctx, from, "a"))
	must(addTable(ctx, from, "b"))
	to := clone(ctx, from)
	must(repository.Prune(ctx, from, nil, keepLast(1)))
	rot(to, dataExtents(ctx, to, old)[0])
	newest := must(addTable(ctx, from, "c"))
	if _, err := repository.Copy(ctx, from, to, nil); !errors.Is(err, backup.ErrDamaged) || !strings.Contains(err.Error(), old) || !restorable(ctx, to, newest) {
		t.Errorf("the copy gave %v", err)
	}
	must(addTable(ctx, from, "c"))
	if c := must(repository.CopyWith(ctx, from, before(to, "get", "data/", func() { t.Error("a copy of what is new read old data") }), nil, repository.CopyOptions{SkipExisting: true})); c.Backups != 1 {
		t.Errorf("a copy of what is new gave %+v", c)
	}
}

func TestACopyLooksAgainIfAnyPointIsPrunedUnderIt(t *testing.T) {
	ctx, from, to := t.Context(), newStore(), newStore()
	must(addTable(ctx, from, "a"))
	must(addTable(ctx, from, "b"))
	replace := sync.OnceValue(func() string {
		id := must(addTable(ctx, from, "a"))
		must(repository.Prune(ctx, from, nil, keepLast(2)))
		return id
	})
	must(repository.Copy(ctx, before(from, "get", "data/", func() { replace() }), to, nil))
	if !restorable(ctx, to, replace()) {
		t.Errorf("the copy has only %v", must(repository.IDs(ctx, to)))
	}
}

func TestAPointFromTheFutureExpiresNoOther(t *testing.T) {
	s := newStore()
	var ids []string
	inBubble(t, func(t *testing.T) { // every bubble's clock starts at the same time
		for _, pause := range []time.Duration{0, time.Minute, 40 * 24 * time.Hour} {
			time.Sleep(pause)
			ids = append(ids, must(addTable(t.Context(), s, "orders")))
		}
	})
	inBubble(t, func(t *testing.T) {
		time.Sleep(time.Hour)
		for rules, want := range map[repository.Retention][]string{{Within: 2 * time.Minute}: nil, {Last: 2}: nil, {Daily: 1}: ids[:1]} {
			pruned := must(repository.Prune(t.Context(), clone(t.Context(), s), nil, repository.PruneOptions{Retention: rules}))
			if !slices.Equal(pruned.Points, want) || !slices.Equal(pruned.Future, ids[2:]) {
				t.Errorf("with %+v, the prune gave %+v", rules, pruned)
			}
		}
		offsite := clone(t.Context(), s)
		s.memory.Remove("points/" + ids[2] + ".json")
		newest := must(addTable(t.Context(), s, "orders"))
		if _, err := repository.Copy(t.Context(), s, offsite, nil); err == nil && must(repository.Choose(t.Context(), offsite, nil, repository.Choice{})).Point.ID != newest {
			t.Error("the copy succeeded, and the misdated point is still its newest")
		}
	})
}

// inBubble is synctest.Test with empty pools before and after, since a pooled decoder's channels must not cross a bubble's edge.
func inBubble(t *testing.T, test func(*testing.T)) {
	emptyPools := func() { runtime.GC(); runtime.GC() }
	emptyPools()
	defer emptyPools()
	synctest.Test(t, test)
}

func TestACopyEndsIfTheStoreDoesNotListItsHold(t *testing.T) {
	from, _ := filled(t, nil, 1)
	if _, err := repository.Copy(t.Context(), from, shortStore{newStore(), "holds", 0, new(0)}, nil); err == nil || !strings.Contains(err.Error(), "does not list it") {
		t.Errorf("the copy gave %v", err)
	}
}

// badSector is a store in which the first byte of one object cannot be read, until the object is stored again.
type badSector struct {
	store
	name    string
	rewrote *atomic.Bool
}

func (s badSector) Get(ctx context.Context, name string) (io.ReadCloser, error) {
	return s.GetRange(ctx, name, 0, backup.MaxBundleSize)
}

func (s badSector) GetRange(ctx context.Context, name string, offset, length int64) (io.ReadCloser, error) {
	if name == s.name && offset == 0 && !s.rewrote.Load() {
		return nil, &fs.PathError{Op: "read", Path: name, Err: syscall.EIO}
	}
	return s.store.GetRange(ctx, name, offset, length)
}

func (s badSector) Put(ctx context.Context, name string, body io.ReadSeeker) error {
	s.rewrote.CompareAndSwap(false, name == s.name)
	return s.store.Put(ctx, name, body)
}

func TestABadSectorIsDamageLikeAnyOther(t *testing.T) {
	from, _ := filled(t, nil, 1)
	to, name := copyOf(t, from), slices.Min(slices.Collect(maps.Keys(from.memory.Objects())))
	must(add(t.Context(), from, nil, 7)) // which shares nothing
	other := newStore()
	if _, err := repository.Copy(t.Context(), badSector{from, name, new(atomic.Bool)}, other, nil); err == nil || !slices.Equal(versions(t, other, nil), []int{7}) {
		t.Errorf("the copy from the bad disk gave %v, and has the versions %v", err, versions(t, other, nil))
	}
	bundle := from.memory.Objects()[name]
	bundle[len(bundle)-1] ^= 1 // only the destination has this part sound
	if _, err := repository.Copy(t.Context(), from, badSector{to, name, new(atomic.Bool)}, nil); err != nil || !slices.Equal(versions(t, to, nil), []int{0, 7}) {
		t.Errorf("the copy to the bad disk gave %v, and has the versions %v", err, versions(t, to, nil))
	}
}
