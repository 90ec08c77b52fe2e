package repository_test

import (
	"bytes"
	"errors"
	"maps"
	"reflect"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/backup/backuptest"
	"github.com/longshore-db/longshore/internal/storage/finalize"
	"github.com/longshore-db/longshore/internal/storage/objstore"
	"github.com/longshore-db/longshore/internal/storage/repository"
	"github.com/longshore-db/longshore/internal/storage/repository/repositorytest"
)

// filled returns a repository with versions 0 to n-1.
func filled(t *testing.T, key *backup.Key, n int) (s store, ids []string) {
	s = newStore()
	for i := range n {
		ids = append(ids, must(add(t.Context(), s, key, i)))
	}
	return s, ids
}

// before returns a view of s that calls do before the first request with this verb and prefix.
func before(s store, verb, prefix string, do func()) store {
	var once sync.Once
	return s.with(func(v, name string) error {
		if v == verb && strings.HasPrefix(name, prefix) {
			once.Do(do)
		}
		return nil
	})
}

func TestChoosingAPoint(t *testing.T) {
	s, ids := filled(t, nil, 3)
	second := repository.TimeOf(ids[1])
	for choice, want := range map[repository.Choice]int{
		{}: 2, {ID: ids[0]}: 0, {AsOf: second}: 1, {AsOf: second.Add(-time.Microsecond)}: 0, {AsOf: time.Now()}: 2,
	} {
		if got := checkPoint(t, must(repository.Choose(t.Context(), s, nil, choice))); got != want {
			t.Errorf("%+v chose version %d, want %d", choice, got, want)
		}
	}
	for _, choice := range []repository.Choice{{AsOf: second.Add(-time.Hour)}, {ID: "20200101-000000.000-00000000"}} {
		if _, err := repository.Choose(t.Context(), s, nil, choice); !errors.Is(err, repository.ErrNoPoint) {
			t.Errorf("%+v gave %v", choice, err)
		}
	}
}

func TestAPruneDoesWhatItsDryRunSays(t *testing.T) {
	s, _ := filled(t, nil, 8)
	objects, dry := s.memory.Objects(), keepLast(3)
	dry.DryRun = true
	planned := must(repository.Prune(t.Context(), s, nil, dry))
	if !maps.EqualFunc(objects, s.memory.Objects(), bytes.Equal) {
		t.Error("a dry run changed the store")
	}
	done := must(repository.Prune(t.Context(), s, nil, keepLast(3)))
	if got := versions(t, s, nil); !slices.Equal(got, []int{5, 6, 7}) || !slices.Equal(planned.Points, done.Points) || planned.Bytes != done.Bytes {
		t.Errorf("it kept %v; it planned %+v and did %+v", got, planned, done)
	}
	checkTidy(t, s, nil)
}

func TestAPointWithNoChangeStoresOnlyItsRootAndEntry(t *testing.T) {
	s, _ := filled(t, nil, 2)
	objects := len(s.memory.Objects())
	b := must(repository.Open(t.Context(), s, nil, must(add(t.Context(), s, nil, 1))))
	if added := len(s.memory.Objects()) - objects; added != 3 || b.Point.AddedBytes != 0 {
		t.Errorf("it added %d objects and %d bytes", added, b.Point.AddedBytes)
	}
}

func TestARestoreOutlivesAPruneThatHadAlreadyChosenItsPoint(t *testing.T) {
	s, ids := filled(t, nil, 8)
	hold := repository.Hold{Kind: repository.RestoreHold, Owner: backup.NewID()}
	must(repository.Prune(t.Context(), before(s, "delete", "points/", func() {
		must(0, hold.Take(t.Context(), s, must(repository.Open(t.Context(), s, nil, ids[0]))))
	}), nil, keepLast(1)))
	checkPoint(t, must(backup.Open(t.Context(), repository.Held(s, ids[0]))))
	must(0, hold.Release(t.Context(), s))
	must(repository.Prune(t.Context(), s, nil, keepLast(1)))
	checkTidy(t, s, nil)
}

func TestABackupWhoseHoldOrParentIsGoneAddsNoPoint(t *testing.T) {
	for _, lost := range []string{"holds/", "data/"} {
		s, _ := filled(t, nil, 1)
		_, err := add(t.Context(), before(s, "put", "data/", func() {
			must(0, s.Sweep(t.Context(), strings.Trim(lost, "/"), func(string) bool { return false }))
		}), nil, 1)
		if ids := must(repository.IDs(t.Context(), s)); !errors.Is(err, finalize.ErrIncomplete) || len(ids) != 1 {
			t.Errorf("without %s, the backup gave %v and left the points %v", lost, err, ids)
		}
	}
}

func TestAPruneDeletesNothingIfAKeptPointCannotBeRead(t *testing.T) {
	sound, ids := filled(t, nil, 3)
	for _, page := range must(repository.Open(t.Context(), sound, nil, ids[2])).Pages() {
		for _, harm := range []string{"missing", "altered"} {
			s := newStore()
			must(repository.Copy(t.Context(), sound, s, nil))
			if s.memory.Objects()[page][5]++; harm == "missing" {
				s.memory.Remove(page)
			}
			objects := len(s.memory.Objects())
			if _, err := repository.Prune(t.Context(), s, nil, keepLast(1)); !errors.Is(err, backup.ErrInvalid) || len(s.memory.Objects()) != objects {
				t.Errorf("with %s %s, the prune gave %v and left %d of %d objects", page, harm, err, len(s.memory.Objects()), objects)
			}
		}
	}
}

func TestAPruneDeletesNothingIfTheNewestPointLacksAnObject(t *testing.T) {
	s, ids := filled(t, nil, 8)
	must(0, must(repository.Open(t.Context(), s, nil, ids[7])).Extents(t.Context(), map[string]bool{}, func(e backup.Extent) {
		if !strings.HasPrefix(e.Name, "data/") {
			return
		}
		sound := s.memory.Objects()[e.Name]
		for _, harm := range []string{"cut short", "missing"} {
			if must(0, s.Put(t.Context(), e.Name, bytes.NewReader(sound[:e.Offset+e.Size-1]))); harm == "missing" {
				s.memory.Remove(e.Name)
			}
			objects := len(s.memory.Objects())
			if _, err := repository.Prune(t.Context(), s, nil, keepLast(1)); !errors.Is(err, backup.ErrDamaged) || len(s.memory.Objects()) != objects {
				t.Errorf("with %s %s, the prune gave %v and left %d of %d objects", e.Name, harm, err, len(s.memory.Objects()), objects)
			}
		}
		must(0, s.Put(t.Context(), e.Name, bytes.NewReader(sound)))
	}))
}

func TestADamagedTimeExpiresNoPoint(t *testing.T) {
	s, ids := filled(t, nil, 3)
	root := s.memory.Objects()["points/"+ids[2]+".json"]
	root[bytes.Index(root, []byte(repository.TimeOf(ids[2]).Format(time.DateOnly)))]++ // a thousand years
	if pruned := must(repository.Prune(t.Context(), s, nil, repository.PruneOptions{Retention: repository.Retention{Within: time.Hour}})); pruned.Kept != 3 {
		t.Errorf("the prune gave %+v", pruned)
	}
}

func TestACopyNamesAnotherValidRootInTheDestination(t *testing.T) {
	from, ids := filled(t, nil, 2)
	name, to := "points/"+ids[0]+".json", newStore()
	must(0, to.Put(t.Context(), name, bytes.NewReader(append(bytes.Clone(from.memory.Objects()[name]), ' '))))
	if _, err := repository.Copy(t.Context(), from, to, nil); !errors.Is(err, backup.ErrInvalid) || !strings.Contains(err.Error(), name) {
		t.Errorf("the copy gave %v", err)
	}
	must(0, to.Put(t.Context(), name, bytes.NewReader(nil))) // which is mended
	if again := must(repository.Copy(t.Context(), from, to, nil)); again.Backups != 1 || len(versions(t, to, nil)) != 2 {
		t.Errorf("the second copy stored %+v", again)
	}
}

func TestACopyWhosePointsArePrunedCopiesTheNewerOnes(t *testing.T) {
	from, _ := filled(t, nil, 1)
	to := newStore()
	must(repository.Copy(t.Context(), before(from, "get", "pages/", func() {
		must(add(t.Context(), from, nil, 7))
		must(repository.Prune(t.Context(), from, nil, keepLast(1)))
	}), to, nil))
	if held := versions(t, to, nil); !slices.Equal(held, []int{7}) {
		t.Errorf("the copy has the versions %v", held)
	}
}

func TestACopyDoesNotCountOnWhatAPruneIsDeleting(t *testing.T) {
	from, _ := filled(t, nil, 8)
	to := newStore()
	must(repository.Copy(t.Context(), from, to, nil))
	must(repository.Prune(t.Context(), before(to, "list", "data/", func() {
		if _, err := repository.Copy(t.Context(), from, to, nil); err == nil {
			t.Error("the copy succeeded")
		}
	}), nil, keepLast(1)))
	versions(t, to, nil)
	must(repository.Copy(t.Context(), from, before(to, "put", "points/", func() {
		if _, err := repository.Prune(t.Context(), to, nil, keepLast(1)); err == nil {
			t.Error("the prune succeeded")
		}
	}), nil))
	if !isExactCopy(t, from, to) {
		t.Error("the copy differs from the original")
	}
}

func TestACopyStoresOnlyWhatIsLackingAndSound(t *testing.T) {
	key, single := backup.NewKey(), newStore()
	points, _ := filled(t, key, 3)
	backuptest.Write(t, single, version(1), 50)
	for key, from := range map[*backup.Key]store{key: points, nil: single} {
		to := newStore()
		must(repository.Copy(t.Context(), from, to, key))
		name := slices.Min(slices.Collect(maps.Keys(to.memory.Objects())))
		to.memory.Remove(name)
		if again := must(repository.Copy(t.Context(), from, to, key)); again.Objects != 1 || !isExactCopy(t, from, to) {
			t.Errorf("the second copy stored %+v", again)
		}
		from.memory.Objects()[name][5]++
		if _, err := repository.Copy(t.Context(), from, newStore(), key); !errors.Is(err, backup.ErrDamaged) {
			t.Errorf("copying a damaged %s gave %v", name, err)
		}
	}
	if _, err := repository.Copy(t.Context(), single, points, nil); !errors.Is(err, backup.ErrExists) {
		t.Errorf("copying a backup over a repository gave %v", err)
	}
	if _, err := repository.Copy(t.Context(), points, single, key); !errors.Is(err, repository.ErrSingle) {
		t.Errorf("copying a repository over a backup gave %v", err)
	}
	if _, err := repository.Prune(t.Context(), single, nil, keepLast(1)); !errors.Is(err, repository.ErrSingle) {
		t.Errorf("pruning a single backup gave %v", err)
	}
}

func TestOnlyItsOwnKeyOpensARepository(t *testing.T) {
	keys := []*backup.Key{nil, backup.NewKey(), backup.NewKey()}
	for _, own := range keys[:2] {
		s, _ := filled(t, own, 1)
		objects := len(s.memory.Objects())
		for _, other := range slices.DeleteFunc(slices.Clone(keys), func(k *backup.Key) bool { return k == own }) {
			for _, err := range []error{
				second(repository.Choose(t.Context(), s, other, repository.Choice{})), second(add(t.Context(), s, other, 1)),
				second(repository.Prune(t.Context(), s, other, keepLast(1))), second(repository.Copy(t.Context(), s, newStore(), other)),
			} {
				if !errors.Is(err, backup.ErrKey) || !strings.Contains(err.Error(), own.ID()) || len(s.memory.Objects()) != objects {
					t.Errorf("with key %v in place of %v: %v", other, own, err)
				}
			}
		}
	}
}

func TestAnEncryptedRepositoryHidesItsDataAndShowsAnyChange(t *testing.T) {
	key := backup.NewKey()
	s, ids := filled(t, key, 2)
	verify := func() (problem error) {
		return errors.Join(repository.Each(t.Context(), s, key, func(b *backup.Backup, err error) error {
			if err != nil {
				return err
			}
			tables, err := b.Tables(t.Context(), backup.Selection{})
			return errors.Join(err, b.Check(t.Context(), tables, func(_ int, _ backup.File, damage error) { problem = errors.Join(problem, damage) }))
		}), func() error { return problem }())
	}
	must(0, verify())
	for name, data := range s.memory.Objects() {
		for _, plain := range []string{"orders", "key001", "rocksdb", "\x28\xb5\x2f\xfd"} {
			if bytes.Contains(data, []byte(plain)) {
				t.Errorf("%s shows %q", name, plain)
			}
		}
		if name == backup.RootName || slices.Contains(entries(s), name) { // the next test changes the entries
			continue
		}
		data[len(data)/2] ^= 1
		if verify() == nil {
			t.Errorf("a change to %s went unnoticed", name)
		}
		data[len(data)/2] ^= 1
	}
	must(0, s.Put(t.Context(), "points/"+ids[1]+".json", bytes.NewReader(s.memory.Objects()["points/"+ids[0]+".json"])))
	if err := verify(); !errors.Is(err, backup.ErrInvalid) {
		t.Errorf("an old root under a newer point's name gave %v", err)
	}
}

func TestNoChangedByteOfTheHistoryIsBelieved(t *testing.T) {
	s, _ := filled(t, nil, 2)
	want, all, objects := must(repository.ReadState(t.Context(), s)), entries(s), s.memory.Objects()
	for _, name := range all { // so that no entry shares its bytes with its spare
		must(0, s.Put(t.Context(), name, bytes.NewReader(slices.Clone(objects[name]))))
	}
	objects = s.memory.Objects()
	readChanged := func(at int, names ...string) (*repository.State, error) {
		flip := func() {
			for _, name := range names {
				objects[name][at] ^= 1
			}
		}
		flip()
		defer flip()
		return repository.ReadState(t.Context(), s)
	}
	for _, name := range all {
		for at := range objects[name] {
			if got, err := readChanged(at, name); err != nil || !reflect.DeepEqual(got, want) {
				t.Fatalf("with byte %d of %s changed, the history is %+v (%v)", at, name, got, err)
			}
		}
	}
	last := all[len(all)-2:]
	for at := range objects[last[0]] {
		if got, err := readChanged(at, last...); !errors.Is(err, repository.ErrHistory) {
			t.Fatalf("with byte %d of %v changed, the history is %+v (%v)", at, last, got, err)
		}
	}
}

func TestADamagedPointHoldsUpNoOthersCopy(t *testing.T) {
	from, ids := filled(t, nil, 8)
	must(0, must(repository.Open(t.Context(), from, nil, ids[0])).Extents(t.Context(), map[string]bool{}, func(e backup.Extent) {
		if backup.IsBundle(e.Name) { // every point but the last shares it
			from.memory.Remove(e.Name)
		}
	}))
	from.memory.Objects()["points/"+ids[3]+".json"][0]++
	to := newStore()
	if _, err := repository.Copy(t.Context(), from, to, nil); !errors.Is(err, backup.ErrDamaged) || !strings.Contains(err.Error(), ids[6]) || !slices.Equal(versions(t, to, nil), []int{7}) {
		t.Errorf("the copy gave %v, and has the versions %v", err, versions(t, to, nil))
	}
}

func TestACopyStoresNoPointOverAnUncheckedPartOfABundle(t *testing.T) {
	from, ids := filled(t, nil, 2)
	onlyFirst := map[backup.Extent]bool{}
	for i, id := range ids {
		must(0, must(repository.Open(t.Context(), from, nil, id)).Extents(t.Context(), map[string]bool{}, func(e backup.Extent) {
			onlyFirst[e] = i == 0 && backup.IsBundle(e.Name)
		}))
	}
	maps.DeleteFunc(onlyFirst, func(_ backup.Extent, only bool) bool { return !only })
	e, to := slices.Collect(maps.Keys(onlyFirst))[0], newStore()
	from.memory.Objects()[e.Name][e.Offset] ^= 1
	if _, err := repository.Copy(t.Context(), from, to, nil); !errors.Is(err, backup.ErrDamaged) || !slices.Equal(must(repository.IDs(t.Context(), to)), ids[1:]) {
		t.Fatalf("the copy of the damaged source gave %v, and has the points %v", err, must(repository.IDs(t.Context(), to)))
	}
	from.memory.Objects()[e.Name][e.Offset] ^= 1 // the destination's is still damaged
	must(repository.Copy(t.Context(), from, to, nil))
	if held := versions(t, to, nil); len(held) != 2 {
		t.Errorf("the last copy has the versions %v", held)
	}
}

func TestPointsAreInTheOrderOfTheirData(t *testing.T) {
	s, ids := filled(t, nil, 1)
	must(add(t.Context(), before(s, "get", "pages/", func() { must(add(t.Context(), s, nil, 2)) }), nil, 1))
	if got := versions(t, s, nil); !slices.Equal(got, []int{0, 1, 2}) {
		t.Errorf("after a backup that was overtaken, the versions are %v", got)
	}
	late := repository.Addition{Store: s, Author: repositorytest.Owner, Folder: backup.NewID(), Attempt: 1}
	if _, err := late.Begin(t.Context(), func() time.Time { return repository.TimeOf(ids[0]) }, false); err == nil {
		t.Error("a backup began with a clock that is behind the newest point")
	}
}

func TestACopyWhoseUploadsAreLostStoresNoRoot(t *testing.T) {
	from, _ := filled(t, nil, 1)
	to := newStore()
	forgetful := to.with(func(_, _ string) error { return to.Sweep(t.Context(), "data", func(string) bool { return false }) })
	if _, err := repository.Copy(t.Context(), from, forgetful, nil); !errors.Is(err, finalize.ErrIncomplete) || len(versions(t, to, nil)) > 0 {
		t.Errorf("the copy gave %v", err)
	}
}

func TestAPruneDeletesNothingIfThePointsAreAway(t *testing.T) {
	s, ids := filled(t, nil, 1)
	s.memory.Remove("points/" + ids[0] + ".json")
	objects := len(s.memory.Objects())
	if _, err := repository.Prune(t.Context(), s, nil, keepLast(1)); err == nil || len(s.memory.Objects()) != objects {
		t.Errorf("the prune gave %v and left %d of %d objects", err, len(s.memory.Objects()), objects)
	}
}

func TestAWriterThatMayNotDeleteStillReleasesItsHolds(t *testing.T) {
	s := newStore()
	appendOnly := s.with(func(verb, _ string) error { return map[string]error{"delete": objstore.ErrDenied}[verb] })
	for n := range 3 {
		must(add(t.Context(), appendOnly, nil, n))
	}
	for range 2 {
		if pruned := must(repository.Prune(t.Context(), s, nil, keepLast(1))); pruned.Kept != 1 || len(pruned.Holds) > 0 {
			t.Errorf("the prune gave %+v", pruned)
		}
	}
	checkTidy(t, s, nil)
}

func TestAHoldThatIsMarkedAsReleasedNoLongerStands(t *testing.T) {
	s := newStore().with(func(verb, _ string) error { return map[string]error{"delete": objstore.ErrDenied}[verb] })
	released := repository.Hold{Kind: repository.BackupHold, Owner: backup.NewID(), Attempt: 1}
	next := released
	next.Attempt++
	must(0, errors.Join(released.Take(t.Context(), s, nil), released.Release(t.Context(), s), next.Take(t.Context(), s, nil)))
	if must(released.Stands(t.Context(), s)) || !must(next.Stands(t.Context(), s)) {
		t.Errorf("the holds are %v, and only the second should stand", must(repository.Holds(t.Context(), s)))
	}
}

// BenchmarkADayOfPoints lists 1,440 points and prunes half of them, in a store that takes 20 ms for each request.
func BenchmarkADayOfPoints(b *testing.B) {
	for b.Loop() {
		s := newStore()
		for n := range 1440 {
			must(add(b.Context(), s, nil, n))
		}
		slow, began := s.with(func(_, _ string) error { time.Sleep(20 * time.Millisecond); return nil }), time.Now()
		must(0, repository.Each(b.Context(), slow, nil, func(_ *backup.Backup, err error) error { return err }))
		listed := time.Now()
		must(repository.Prune(b.Context(), slow, nil, keepLast(720)))
		b.ReportMetric(listed.Sub(began).Seconds(), "s/list")
		b.ReportMetric(time.Since(listed).Seconds(), "s/prune")
	}
}

func TestAFullPointThatWasOvertakenIsTheNextParent(t *testing.T) {
	s, ids := filled(t, nil, 2)
	elsewhere := newStore()
	full := must(add(t.Context(), elsewhere, nil, 2))
	newest := must(add(t.Context(), s, nil, 3))
	check := func(origin, want string) {
		t.Helper()
		a := repository.Addition{Store: s, Author: repositorytest.Owner, Folder: backup.NewID(), Attempt: 1, Origin: func([]string) string { return origin }}
		if parent := must(a.Begin(t.Context(), func() time.Time { return time.Now().Add(time.Hour) }, false)).Parent; parent != want {
			t.Errorf("with the origin %q, the parent is %q, want %q", origin, parent, want)
		}
	}
	check(full, "") // as after a prune
	root := "points/" + full + ".json"
	must(0, s.Put(t.Context(), root, bytes.NewReader(elsewhere.memory.Objects()[root])))
	check(full, full)
	check(ids[0], newest)
	check("", newest)
}
