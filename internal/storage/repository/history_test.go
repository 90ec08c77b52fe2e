package repository_test

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/storage/objstore"
	"github.com/longshore-db/longshore/internal/storage/repository"
	"github.com/longshore-db/longshore/internal/storage/repository/repositorytest"
)

func newest(t *testing.T, s repository.Store) string {
	return must(repository.Choose(t.Context(), s, nil, repository.Choice{})).Point.ID
}

func checkNewest(t *testing.T, s repository.Store, want string) {
	t.Helper()
	if got := newest(t, s); got != want {
		t.Fatalf("the newest point is %s, not %s", got, want)
	}
}

func copyOf(t *testing.T, from store) store {
	to := newStore()
	must(repository.Copy(t.Context(), from, to, nil))
	return to
}

// dyingAfter returns the view of s of a process that is killed after so many requests.
func dyingAfter(s store, life int64) store {
	var requests atomic.Int64
	return s.with(func(_, _ string) error { return map[bool]error{true: errKilled}[requests.Add(1) > life] })
}

func checkDiverged(t *testing.T, a, b store) {
	t.Helper()
	for _, err := range []error{second(repository.Copy(t.Context(), a, b, nil)), second(repository.Copy(t.Context(), b, a, nil))} {
		if !errors.Is(err, repository.ErrDiverged) {
			t.Fatalf("a copy gave %v", err)
		}
	}
}

// The replacement acts before each request of the old cluster's backup in turn.
func TestNoPointOfAReplacedClusterBecomesTheNewest(t *testing.T) {
	for at, reached := 0, true; reached; at++ {
		s, old, next := newStore(), newCluster(t, "old"), newCluster(t, "next")
		old.add(s)
		var requests atomic.Int64
		var want string
		_, err := old.addPoint(s.with(func(_, _ string) error {
			if requests.Add(1) == int64(at+1) {
				want = next.takeOver(s)
			}
			return nil
		}), false)
		if err != nil && !errors.Is(err, repository.ErrNotOwner) {
			t.Fatal(err)
		}
		if reached = want != ""; reached {
			checkNewest(t, s, want)
			old.isRefused(s)
		}
	}
}

func TestARepositoryAndItsCopyGetAHistoryAfterAnUpgrade(t *testing.T) {
	s, lost, c := newStore(), newCluster(t, "lost"), newCluster(t, "c")
	lost.release, c.release = 4, 4
	lost.add(s)
	lagging, continued := copyOf(t, s), clone(t.Context(), s)
	c.add(s)
	lost.add(continued)
	for _, c.release = range []int{5, 0} {
		id := c.add(s)
		must(repository.Copy(t.Context(), s, lagging, nil))
		checkNewest(t, lagging, id)
		for _, s := range []store{s, lagging} {
			if marker := must(repository.ReadMarker(t.Context(), s)); !marker.HasHistory || marker.Linked != (c.release == 0) {
				t.Errorf("with release %d, the marker is %+v", c.release, marker)
			}
		}
	}
	checkDiverged(t, s, continued)
}

func TestAClaimStopsTheOldClusterBeforeTheFirstPointIsStored(t *testing.T) {
	s, old, next := newStore(), newCluster(t, "old"), newCluster(t, "next")
	old.add(s)
	checkNewest(t, s, next.takeOver(before(s, "put", "holds/", func() { old.isRefused(s) })))
}

func TestASlowStartGivesUpNoPointThatIsBeingStored(t *testing.T) {
	s, _ := filled(t, nil, 1)
	admitted, begun, added := make(chan struct{}), make(chan struct{}), make(chan string)
	slow := repository.Addition{Author: repositorytest.Owner, Folder: backup.NewID(), Attempt: 1, Store: before(s, "get", "", func() {
		go func() {
			added <- must(add(t.Context(), before(s, "put", "points/", func() { close(admitted); <-begun }), nil, 1))
		}()
		<-admitted
	})}
	must(slow.Begin(t.Context(), time.Now, false))
	close(begun)
	checkNewest(t, s, <-added)
}

func TestAnEntryUnderAPrunedNumberAdmitsNoPoint(t *testing.T) {
	s, old, next := newStore(), newCluster(t, "old"), newCluster(t, "next")
	old.add(s)
	_, err := old.addPoint(before(s, "put", "history/", func() {
		next.takeOver(s)
		for range 20 {
			next.add(s)
		}
		must(repository.Prune(t.Context(), s, nil, keepLast(1)))
	}), false)
	if !errors.Is(err, repository.ErrNotOwner) || len(entries(s)) != 2*17 {
		t.Errorf("the paused backup gave %v, and left %d entries", err, len(entries(s)))
	}
}

func TestAClusterThatDiesAtAnyRequestBlocksNobody(t *testing.T) {
	for _, replaced := range []bool{false, true} {
		for life, err := int64(0), errKilled; err != nil; life++ {
			s, c := newStore(), newCluster(t, "old")
			c.add(s)
			_, err = c.addPoint(dyingAfter(s, life), false)
			if c.terms = new(repository.Terms); replaced {
				c = newCluster(t, "next")
			}
			checkNewest(t, s, must(c.addPoint(s, replaced)))
		}
	}
}

func TestACopyThatTakesOverSetsTheOtherPointsAside(t *testing.T) {
	main, lost, next := newStore(), newCluster(t, "lost"), newCluster(t, "next")
	first := lost.add(main)
	offsite := copyOf(t, main)
	between := lost.add(main)
	want := next.takeOver(offsite)
	later := lost.add(main)
	checkDiverged(t, main, offsite)
	must(repository.CopyWith(t.Context(), offsite, main, nil, repository.CopyOptions{TakeOver: true}))
	checkNewest(t, main, want)
	lost.isRefused(main)
	final := next.add(offsite)
	if c := must(repository.Copy(t.Context(), offsite, main, nil)); c.Backups != 1 {
		t.Errorf("the copy stored %+v", c)
	}
	for _, id := range []string{between, later} {
		checkRefuses(t, main, repository.TimeOf(id))
	}
	if c := must(repository.Copy(t.Context(), main, offsite, nil)); c.Backups != 2 {
		t.Errorf("the copy back stored %+v", c)
	}
	checkNewest(t, offsite, final)
	for _, id := range []string{between, later} {
		checkRefuses(t, offsite, repository.TimeOf(id))
	}
	must(repository.Prune(t.Context(), main, nil, keepLast(2)))
	must(repository.Prune(t.Context(), main, nil, keepLast(2)))
	if left := must(repository.IDs(t.Context(), main)); !slices.Equal(left, []string{first, want, later, final}) {
		t.Errorf("the prunes left %v", left)
	}
}

func TestNoPointOfALosingHistoryReplacesASharedOne(t *testing.T) {
	for _, misdated := range []bool{false, true} {
		main, lost, next := newStore(), newCluster(t, "lost"), newCluster(t, "next")
		shared, future := lost.add(main), ""
		if misdated {
			lost.ahead = time.Hour
			future, lost.ahead = lost.add(main), 0
		}
		offsite := copyOf(t, main)
		main.memory.Remove("points/" + future + ".json")
		offsite.memory.Remove("points/" + future + ".json")
		stale := lost.add(main)
		if next.takeOver(offsite); !misdated {
			must(repository.Prune(t.Context(), offsite, nil, keepLast(1)))
		}
		must(repository.CopyWith(t.Context(), offsite, main, nil, repository.CopyOptions{TakeOver: true}))
		must(repository.Prune(t.Context(), main, nil, keepLast(2)))
		if checkRefuses(t, main, repository.TimeOf(shared), shared); must(repository.ReadState(t.Context(), main)).SetAside(shared) {
			t.Error("the shared point is set aside")
		}
		checkRefuses(t, main, repository.TimeOf(stale))
	}
}

func TestACopyThatDiesAtAnyRequestGivesNoOlderPoint(t *testing.T) {
	from, ids := filled(t, nil, 3)
	for life, err := int64(0), errKilled; err != nil; life++ {
		to, next := newStore(), newCluster(t, "next")
		_, err = repository.Copy(t.Context(), from, dyingAfter(to, life), nil)
		if b, err := repository.Choose(t.Context(), to, nil, repository.Choice{}); err == nil && b.Point.ID != ids[2] {
			t.Fatalf("after %d requests, the copy gives an older point", life)
		}
		if len(entries(to)) > 0 {
			next.isRefused(to)
		}
		must(repository.Copy(t.Context(), from, to, nil))
		checkNewest(t, to, ids[2])
	}
}

func TestAMisdatedPointThatWasGivenUpIsNotTheNewestInACopy(t *testing.T) {
	main, c := newStore(), newCluster(t, "c")
	c.add(main)
	c.ahead = time.Hour
	ahead := c.add(main)
	offsite := copyOf(t, main)
	main.memory.Remove("points/" + ahead + ".json")
	c.ahead = 0
	id := c.add(main)
	must(repository.Copy(t.Context(), offsite, main, nil)) // which brings it back
	must(repository.Copy(t.Context(), main, offsite, nil))
	for _, s := range []store{main, offsite} {
		must(repository.Prune(t.Context(), s, nil, keepLast(1)))
		checkNewest(t, s, id)
	}
}

func TestAPointThatTheHistoryLacksIsNeitherChosenNorCounted(t *testing.T) {
	s, c := newStore(), newCluster(t, "c")
	own := c.add(s)
	count := len(entries(s))
	newCluster(t, "other").takeOver(s)
	for _, name := range entries(s)[count:] {
		s.memory.Remove(name)
	}
	if _, err := repository.Choose(t.Context(), s, nil, repository.Choice{}); !errors.Is(err, repository.ErrHistory) {
		t.Errorf("the choice gave %v", err)
	}
	if pruned := must(repository.Prune(t.Context(), s, nil, keepLast(1))); slices.Contains(pruned.Points, own) {
		t.Errorf("the prune gave %+v", pruned)
	}
	c.isRefused(s)
}

func TestPointsThatWereGivenUpExplainNoOtherRoot(t *testing.T) {
	s, c := newStore(), newCluster(t, "c")
	c.add(s)
	c.ahead = time.Hour
	misdated := []string{c.add(s), c.add(s)}
	offsite := copyOf(t, s)
	for _, id := range misdated {
		s.memory.Remove("points/" + id + ".json")
	}
	c.ahead = 0
	own := c.add(s)
	must(repository.Copy(t.Context(), offsite, before(s, "put", "points/", func() { own = c.add(s) }), nil)) // which brings them back
	checkNewest(t, s, own)
	count := len(entries(s))
	newCluster(t, "other").takeOver(s)
	for _, name := range entries(s)[count:] {
		s.memory.Remove(name)
	}
	if _, err := repository.Choose(t.Context(), s, nil, repository.Choice{}); !errors.Is(err, repository.ErrHistory) {
		t.Fatalf("the choice gave %v", err)
	}
	c.isRefused(s)
}

func TestAnEntryOutlastsDamageToEitherOfItsObjects(t *testing.T) {
	for which := range 2 {
		s, c := newStore(), newCluster(t, "c")
		id := c.add(s)
		offsite, name := copyOf(t, s), entries(s)[2+which]
		s.memory.Objects()[name][30]++
		checkNewest(t, s, id)
		s.memory.Remove(name)
		checkNewest(t, s, id)
		c.add(s)
		must(repository.Copy(t.Context(), s, offsite, nil))
	}
}

func TestALostRootGivesNoOlderPoint(t *testing.T) {
	s, ids := filled(t, nil, 2)
	s.memory.Remove("points/" + ids[1] + ".json")
	for _, s := range []store{s, copyOf(t, s)} {
		if _, err := repository.Choose(t.Context(), s, nil, repository.Choice{}); err == nil || !strings.Contains(err.Error(), "--point "+ids[0]) {
			t.Errorf("the choice gave %v", err)
		}
	}
}

func TestACopyTakesOverAHistoryThatHasGrownFromItsOwn(t *testing.T) {
	main, c, rehearsal := newStore(), newCluster(t, "c"), newCluster(t, "rehearsal")
	id := c.add(main)
	offsite := copyOf(t, main)
	rehearsal.takeOver(offsite)
	must(repository.CopyWith(t.Context(), main, offsite, nil, repository.CopyOptions{TakeOver: true}))
	checkNewest(t, offsite, id)
	rehearsal.isRefused(offsite)
}

func TestOldRepositoriesOfOtherTablesAreNoCopies(t *testing.T) {
	all, some, c := newStore(), newStore(), newCluster(t, "c")
	c.release = 4
	c.add(all)
	name := "points/" + c.add(some) + ".json"
	root := bytes.Replace(some.memory.Objects()[name], []byte(`"cluster"`), []byte(`"include": ["t"], "cluster"`), 1)
	must(0, some.Put(t.Context(), name, bytes.NewReader(root)))
	checkDiverged(t, all, some)
}

func TestAnEntryWithNoSoundObjectStopsEverything(t *testing.T) {
	s, c := newStore(), newCluster(t, "c")
	id := c.add(s)
	name, spare := entries(s)[2], entries(s)[3]
	stored := s.memory.Objects()[name]
	stored[bytes.LastIndex(stored, []byte(id))]--
	s.memory.Remove(spare)
	for _, err := range []error{
		second(repository.Choose(t.Context(), s, nil, repository.Choice{})), second(c.addPoint(s, false)),
		second(repository.Prune(t.Context(), s, nil, keepLast(1))), second(repository.Copy(t.Context(), s, newStore(), nil)),
	} {
		if !errors.Is(err, repository.ErrHistory) || !strings.Contains(err.Error(), name) {
			t.Errorf("a command gave %v", err)
		}
	}
	must(repository.Choose(t.Context(), s, nil, repository.Choice{ID: id}))
	s.memory.Remove(name)
	checkNewest(t, s, c.takeOver(s))
}

// firstOnly is a store whose listings end after one object.
type firstOnly struct{ store }

func (s firstOnly) List(ctx context.Context, folder string, each func(objstore.Entry)) error {
	var names []string
	err := s.store.List(ctx, folder, func(e objstore.Entry) { names = append(names, e.Name) })
	if len(names) > 0 {
		each(objstore.Entry{Name: slices.Min(names)})
	}
	return err
}

func TestListingsThatEndEarlyHideNoNewestPoint(t *testing.T) {
	s, ids := filled(t, nil, 3)
	checkNewest(t, firstOnly{s}, ids[2])
}

// A flippingStore has a wrong bit in one name of one listing of the points.
type flippingStore struct {
	store
	name   string
	at     int
	sooner *int // how many listings come before that one
}

func (s flippingStore) List(ctx context.Context, folder string, each func(objstore.Entry)) error {
	return s.store.List(ctx, folder, func(e objstore.Entry) {
		if e.Name == s.name {
			if *s.sooner--; *s.sooner == -1 {
				e.Name = e.Name[:s.at] + string(e.Name[s.at]^1) + e.Name[s.at+1:]
			}
		}
		each(e)
	})
}

func TestAWrongBitInAListingHidesNoPoint(t *testing.T) {
	s, c := newStore(), newCluster(t, "c")
	ids := []string{c.add(s), c.add(s), c.add(s)}
	for _, at := range []int{0, len("points/"), len("points/20270108")} {
		for sooner := range 2 {
			flipping := func() flippingStore { return flippingStore{s, "points/" + ids[1] + ".json", at, new(sooner)} }
			if found := must(repository.Find(t.Context(), flipping(), nil, repository.Choice{AsOf: repository.TimeOf(ids[1])})); found.ID != ids[1] {
				t.Errorf("the time of point %s chooses %s", ids[1], found.ID)
			}
			if copied := must(repository.Copy(t.Context(), flipping(), newStore(), nil)); copied.Backups != 3 {
				t.Errorf("the copy stored %+v", copied)
			}
		}
	}
}
