package repository

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"path"
	"regexp"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/storage/objstore"
)

const (
	parallelSweeps = 32
	// markedAtOnce is how many points have their pages read together.
	markedAtOnce = 128
	// releaseTimeout bounds an interrupted command's try at releasing its hold.
	releaseTimeout = 10 * time.Second
)

// jobObject matches what a backup's writers store, and gives the job's folder. A prune deletes nothing else.
var jobObject = regexp.MustCompile(`^((?:data|pages)/([0-9a-f]{16}))/\d+/[0-9a-f]{16}/`)

// PruneOptions say what a prune deletes.
type PruneOptions struct {
	Retention
	// Release names holds to delete first. Their owners must have gone for good.
	Release []string
	DryRun  bool
}

// Pruned says what a prune has deleted, or in a dry run would delete.
type Pruned struct {
	Points         []string
	Objects, Bytes int64
	Kept           int
	// Holds are those that remain. They may keep points that would have expired, and objects.
	Holds []Hold
}

// Prune deletes the points that have expired, and then every object that no point or hold needs. It may be interrupted
// at any moment, and repeated.
func Prune(ctx context.Context, store Store, key *backup.Key, o PruneOptions) (result Pruned, err error) {
	if err := Check(ctx, store, key); err != nil {
		return result, err
	}
	result, gone, newest, err := choosePruned(ctx, store, key, o)
	if err != nil {
		return result, err
	}
	// The objects are listed before the roots and holds that may need them are read.
	m := &marker{store: store, key: key, ignored: gone, garbage: map[string]int64{}, read: map[string]bool{}}
	for _, folder := range []string{"pages", "data"} {
		if err := store.List(ctx, folder, m.add); err != nil {
			return result, err
		}
	}
	// This first pass changes nothing, so a kept point that cannot be read costs no other.
	if err = m.refuseCopies(ctx); err == nil {
		err = markEach(ctx, store, newest, IDs, m.findObjects)
	}
	if err == nil {
		err = m.mark(ctx)
	}
	if err == nil && !o.DryRun {
		if err = deleteChosen(ctx, store, gone); err == nil {
			m.ignored = nil
			err = m.sweep(ctx)
		}
	}
	for _, size := range m.garbage {
		result.Objects, result.Bytes = result.Objects+1, result.Bytes+size
	}
	return result, err
}

// choosePruned decides which points go, and also returns the names of their roots and of the holds to release.
// newest has the points that any rules would keep.
func choosePruned(ctx context.Context, store Store, key *backup.Key, o PruneOptions) (result Pruned, gone map[string]bool, newest []string, _ error) {
	var points []*backup.Point
	partial := map[string]bool{}
	err := Each(ctx, store, key, func(b *backup.Backup, err error) error {
		if err == nil {
			points, partial[b.Point.ID] = append(points, b.Point), b.Missing.Count > 0
		}
		return err
	})
	if err == nil && len(points) == 0 { // their folder may only be away, and then everything would look unneeded
		err = errors.New("the repository shows no recovery point, so nothing was deleted")
	} else if err == nil {
		result.Holds, err = Holds(ctx, store)
	}
	if err != nil {
		return result, nil, nil, err
	}
	older := Retention{}.expired(points, partial)
	for _, p := range points {
		if _, found := slices.BinarySearch(older, p.ID); !found {
			newest = append(newest, p.ID)
		}
	}
	gone = map[string]bool{}
	for _, name := range o.Release {
		i := slices.IndexFunc(result.Holds, func(h Hold) bool { return h.String() == name })
		if i < 0 {
			return result, nil, nil, fmt.Errorf("the repository has no hold %q; --dry-run lists those that it has", name)
		}
		gone[result.Holds[i].object()] = true
	}
	for _, h := range result.Holds {
		if h.Kind == scanHold {
			gone[h.object()] = true
		}
	}
	for _, mark := range result.Holds {
		if mark.Kind != releaseMark {
			continue
		}
		gone[mark.object()] = !slices.ContainsFunc(result.Holds, mark.covers) // it outlasts its holds by one prune
		for _, h := range result.Holds {
			gone[h.object()] = gone[h.object()] || mark.covers(h)
		}
	}
	maps.DeleteFunc(gone, func(_ string, goes bool) bool { return !goes })
	result.Holds = slices.DeleteFunc(result.Holds, func(h Hold) bool { return gone[h.object()] || h.Kind == releaseMark })
	for _, id := range o.expired(points, partial) {
		if !slices.ContainsFunc(result.Holds, func(h Hold) bool { return h.keeps(id) }) {
			result.Points, gone[rootName(id)] = append(result.Points, id), true
		}
	}
	result.Kept = len(points) - len(result.Points)
	return result, gone, newest, nil
}

// deleteChosen deletes the holds, and only then the roots: see [marker.scan].
func deleteChosen(ctx context.Context, store Store, gone map[string]bool) error {
	names := slices.Sorted(maps.Keys(gone))
	firstRoot, _ := slices.BinarySearch(names, "points/")
	if err := store.DeleteAll(ctx, names[:firstRoot]); err != nil {
		return err
	}
	return store.DeleteAll(ctx, names[firstRoot:])
}

// A marker finds out which objects nothing needs.
type marker struct {
	store   Store
	key     *backup.Key
	ignored map[string]bool  // roots and holds that count as deleted
	garbage map[string]int64 // the sizes of the objects that are not known to be needed
	read    map[string]bool  // the roots, holds and pages whose needs have been taken out of garbage
}

func (m *marker) add(e objstore.Entry) {
	if jobObject.MatchString(e.Name) {
		m.garbage[e.Name] = e.Size
	}
}

// findObjects fails unless the store has all of a point's objects, at sizes that fit. It must come before any marking,
// while the garbage is still the whole listing.
func (m *marker) findObjects(ctx context.Context, id string) error {
	b, err := Open(ctx, m.store, m.key, id)
	if err != nil {
		return err
	}
	var unlisted []backup.Extent
	err = b.Extents(ctx, map[string]bool{}, func(e backup.Extent) {
		if !e.Fits(m.garbage[e.Name]) {
			unlisted = append(unlisted, e)
		}
	})
	if err != nil {
		return unreadable(rootName(id), err)
	}
	for _, e := range unlisted {
		if size, err := m.store.Size(ctx, e.Name); absent(err) || errors.Is(err, objstore.ErrOutOfRange) || err == nil && !e.Fits(size) {
			return fmt.Errorf("%w: %s is missing or has the wrong size, so point %s cannot replace older ones and nothing was deleted; "+
				"put it back with `longshore backups copy`, or add a point with `longshore backup --full`", backup.ErrDamaged, e.Name, id)
		} else if err != nil {
			return err
		}
	}
	return nil
}

func unreadable(root string, err error) error {
	return fmt.Errorf("cannot tell what %s needs, so no data was deleted (if it is damaged for good, delete it): %w", root, err)
}

// mark takes out of the garbage all that the holds need, and then all that the points need.
func (m *marker) mark(ctx context.Context) error {
	holds, err := Holds(ctx, m.store)
	if err == nil {
		err = markEach(ctx, m.store, holds, Holds, m.markHold)
	}
	if err != nil {
		return err
	}
	ids, err := IDs(ctx, m.store)
	if err != nil {
		return err
	}
	ids = slices.DeleteFunc(ids, func(id string) bool { return m.ignored[rootName(id)] || m.read[rootName(id)] })
	for batch := range slices.Chunk(ids, markedAtOnce) {
		m.markTogether(ctx, batch)
	}
	// This reads only the points of a batch that failed, to find the one at fault.
	return markEach(ctx, m.store, ids, IDs, func(ctx context.Context, id string) error { return m.markRoot(ctx, rootName(id), false) })
}

// markEach marks the listed points or holds, except those that have been deleted since. After a failure, it lists them again to find out.
func markEach[T comparable](ctx context.Context, store Store, listed []T, list func(context.Context, Store) ([]T, error), mark func(context.Context, T) error) error {
	gone := func(T) bool { return false }
	for _, next := range listed {
		if gone(next) || mark(ctx, next) == nil {
			continue
		}
		left, err := list(ctx, store)
		gone = func(item T) bool { return !slices.Contains(left, item) }
		if err == nil && !gone(next) {
			err = mark(ctx, next)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (m *marker) markHold(ctx context.Context, h Hold) error {
	if m.ignored[h.object()] {
		return nil
	}
	if h.Kind == BackupHold {
		maps.DeleteFunc(m.garbage, func(name string, _ int64) bool { return strings.Contains(name, "/"+h.Owner+"/") })
	}
	if h.Point == "" || m.read[rootName(h.Point)] { // the hold has only a copy of that root
		return nil
	}
	return m.markRoot(ctx, h.object(), true)
}

// scan marks all that any point or job needs, now or later. The need for an object passes from a point to a hold, and
// on to the next point, so listings could miss it any number of times if other prunes deleted those points.
//
// But a prune deletes the scans' holds between choosing roots and deleting them. So if this one's hold stands at the end,
// no root that was stored after it has been deleted. Then:
//
//   - A job that was running at the start is in the first listing of holds, or its point is there for the listings that follow.
//   - A point that the first listing of points lacks is new, or can get no more holds.
//   - Any hold that it has is in the second listing of holds, or has given way to a new point, which is in the last listing.
//
// Every later job takes its hold on a point that is covered in one of these ways, and stores only unlisted objects.
func (m *marker) scan(ctx context.Context) error {
	for {
		own, stands := Hold{Kind: scanHold, Owner: backup.NewID()}, false
		err := own.Take(ctx, m.store, nil)
		for pass := 0; pass < 2 && err == nil; pass++ {
			err = m.mark(ctx)
		}
		if err == nil {
			stands, err = own.Stands(ctx, m.store)
		}
		if err = cmp.Or(err, release(ctx, m.store, own)); err != nil || stands {
			return err
		}
	}
}

// refuseCopies fails if a copy into the repository has a hold, unless that counts as deleted.
func (m *marker) refuseCopies(ctx context.Context) error {
	holds, err := Holds(ctx, m.store)
	if i := slices.IndexFunc(holds, func(h Hold) bool { return h.Kind == copyHold && !m.ignored[h.object()] }); i >= 0 {
		return fmt.Errorf("a copy into the repository has not finished; let it finish or repeat it, or if it has stopped for good, pass --release %s", holds[i])
	}
	return err
}

// markTogether is [marker.markRoot] for many points. If any cannot be read, none counts as read.
func (m *marker) markTogether(ctx context.Context, ids []string) {
	var points []*backup.Backup
	err := parallel.Ordered(ctx, len(ids), parallelReads,
		func(ctx context.Context, i int) (*backup.Backup, error) { return Open(ctx, m.store, m.key, ids[i]) },
		func(_ int, b *backup.Backup) error {
			points = append(points, b)
			return nil
		})
	if err == nil && backup.ExtentsOf(ctx, points, m.read, func(e backup.Extent) { delete(m.garbage, e.Name) }) == nil {
		for _, id := range ids {
			m.read[rootName(id)] = true
		}
	}
}

func (m *marker) markRoot(ctx context.Context, name string, isHold bool) error {
	if m.ignored[name] || m.read[name] {
		return nil
	}
	b, err := backup.OpenWithKey(ctx, rootedAt{m.store, name}, m.key)
	if err == nil {
		err = b.Extents(ctx, m.read, func(e backup.Extent) { delete(m.garbage, e.Name) })
		// A hold that came too late names pages that are gone. Its owner finds that out, and needs nothing.
		if isHold && errors.Is(err, backup.ErrInvalid) {
			return nil
		}
	}
	if m.read[name] = err == nil; err != nil {
		return unreadable(name, err)
	}
	return nil
}

// sweep announces the garbage, checks once more that nothing needs it, and deletes it.
func (m *marker) sweep(ctx context.Context) error {
	if len(m.garbage) == 0 {
		return nil
	}
	notice := Hold{Kind: pruneHold, Owner: backup.NewID()}
	err := m.store.Put(ctx, notice.object(), strings.NewReader(strings.Join(slices.Sorted(maps.Keys(m.garbage)), "\n")+"\n"))
	if err == nil {
		err = m.refuseCopies(ctx)
	}
	if err == nil {
		err = m.scan(ctx)
	}
	if err != nil {
		return errors.Join(err, release(ctx, m.store, notice))
	}
	// After a failure the notice stays, since a deletion that got no answer may still take effect.
	if err := m.deleteGarbage(ctx); err != nil {
		return err
	}
	return release(ctx, m.store, notice)
}

func (m *marker) deleteGarbage(ctx context.Context) error {
	folders, unwanted := map[string]bool{}, map[string]bool{}
	for name := range m.garbage {
		folder := jobObject.FindStringSubmatch(name)[1]
		for folders[folder] = true; len(name) >= len(folder); name = path.Dir(name) { // directories go once they are empty
			unwanted[name] = true
		}
	}
	sweeps, ctx := errgroup.WithContext(ctx)
	sweeps.SetLimit(parallelSweeps)
	for folder := range folders {
		sweeps.Go(func() error { return m.store.Sweep(ctx, folder, func(name string) bool { return !unwanted[name] }) })
	}
	return sweeps.Wait()
}

// release deletes a command's own hold, even if the command has been interrupted.
func release(ctx context.Context, store Store, h Hold) error {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), releaseTimeout)
	defer cancel()
	return store.Delete(ctx, h.object())
}
