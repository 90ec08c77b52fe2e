package repository_test

import (
	"bytes"
	"context"
	"errors"
	"maps"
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

// A cluster has the catalog and the leader's memory of one that adds points.
type cluster struct {
	t            *testing.T
	id           string
	positions    map[string]uint64
	surrendered  map[string]uint64
	restored     []string
	partly       []string // the points of which it has restored some tables
	added        string   // the point that it remembers adding
	addedAt      string   // the URL of that
	left         map[string]bool
	takeOverFrom string
	terms        *repository.Terms
	url          string // by which it knows every repository
	upgrading    bool
	ahead        time.Duration // of its clock
}

func newCluster(t *testing.T, id string) *cluster {
	return &cluster{t: t, id: id, positions: map[string]uint64{}, surrendered: map[string]uint64{}, left: map[string]bool{}, terms: new(repository.Terms)}
}

func (c *cluster) Record(p repository.Position) error {
	c.positions[p.Term] = max(c.positions[p.Term], p.Entries)
	return nil
}

func (c *cluster) Surrender(p repository.Position) error {
	c.surrendered[p.Term] = max(c.surrendered[p.Term], p.Entries)
	return nil
}

func (c *cluster) Recorded(p repository.Position) bool {
	return c.surrendered[p.Term] < p.Entries && p.Entries <= c.positions[p.Term]
}

func (c *cluster) Began(term string) bool { return c.positions[term] > 0 }

func (c *cluster) Restored(point string) bool { return slices.Contains(c.restored, point) }

func (c *cluster) Sources() []string { return slices.Concat(c.restored, c.partly) }

func (c *cluster) Added(point string) bool { return point == c.added }

func (c *cluster) AddedTo(url string) bool { return url == c.addedAt && c.added != "" }

func (c *cluster) HasLeft(url string) bool { return c.left[url] }

func (c *cluster) HasLeftAny() bool {
	return slices.Contains(slices.Collect(maps.Values(c.left)), true)
}

func (c *cluster) SetLeft(url string, left bool) error {
	c.left[url] = left
	return nil
}

// copyDisks returns a cluster that is started from copies of c's disks.
func (c *cluster) copyDisks() *cluster {
	copied := newCluster(c.t, c.id)
	copied.positions, copied.restored = maps.Clone(c.positions), slices.Clone(c.restored)
	copied.surrendered, copied.left = maps.Clone(c.surrendered), maps.Clone(c.left)
	return copied
}

func (c *cluster) addPoint(s store, takeOver bool) (string, error) {
	author := repository.Author{Cluster: c.id, URL: c.url, Ledger: c, Terms: c.terms, TakeOver: takeOver, TakeOverFrom: c.takeOverFrom, Upgrading: c.upgrading}
	return repositorytest.AddAs(c.t.Context(), s, author, c.ahead, repositorytest.Tables{"t": {"key": backup.NewID()}})
}

func (c *cluster) add(s store) string      { return must(c.addPoint(s, false)) }
func (c *cluster) takeOver(s store) string { return must(c.addPoint(s, true)) }
func (c *cluster) restore(s store)         { c.restored = append(c.restored, newest(c.t, s)) }

func (c *cluster) isRefused(s store) {
	c.t.Helper()
	objects := s.memory.Objects()
	if _, err := c.addPoint(s, false); !errors.Is(err, repository.ErrNotOwner) || !maps.EqualFunc(objects, s.memory.Objects(), bytes.Equal) {
		c.t.Fatalf("the backup of cluster %s gave %v, and left %d of %d objects", c.id, err, len(s.memory.Objects()), len(objects))
	}
}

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

func TestOnlyARestoreOfTheNewestPointPassesARepositoryOn(t *testing.T) {
	for _, upgrading := range []bool{false, true} {
		s, old, next := newStore(), newCluster(t, "old"), newCluster(t, "next")
		old.upgrading, next.upgrading = upgrading, upgrading
		old.add(s)
		next.isRefused(s)
		next.restore(s)
		old.add(s)
		next.isRefused(s)
		next.restore(s)
		next.add(s)
		old.isRefused(s)
		old.restore(s)
		old.isRefused(s)
		old.takeOver(s)
		next.isRefused(s)
		checkNewest(t, s, old.add(s))
		if hasHistory := len(entries(s)) > 0; hasHistory == upgrading || bytes.Equal(s.memory.Objects()[backup.RootName], backup.HistoryMarker(nil)) != hasHistory {
			t.Errorf("with upgrading %v, there are the entries %v and the marker %s", upgrading, entries(s), s.memory.Objects()[backup.RootName])
		}
	}
}

func TestARepositoryAndItsCopyGetAHistoryAfterAnUpgrade(t *testing.T) {
	s, lost, c := newStore(), newCluster(t, "lost"), newCluster(t, "c")
	lost.upgrading, c.upgrading = true, true
	lost.add(s)
	lagging, continued := copyOf(t, s), copyOf(t, s)
	c.restore(s)
	c.add(s)
	lost.add(continued)
	c.upgrading = false
	id := c.add(s)
	must(repository.Copy(t.Context(), s, lagging, nil))
	checkNewest(t, lagging, id)
	checkDiverged(t, s, continued)
	lost.isRefused(s)
	lost.upgrading = false
	lost.restore(s)
	lost.isRefused(s)
}

func TestACopyOfAClustersDisksIsAnotherCluster(t *testing.T) {
	s, original := newStore(), newCluster(t, "same")
	original.add(s)
	twin, offsite := original.copyDisks(), copyOf(t, s)
	original.add(s)
	twin.add(offsite)
	twin.isRefused(s)
	twin.restore(s)
	twin.isRefused(s)
	checkDiverged(t, s, offsite)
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

func TestAClaimStopsTheOldClusterBeforeTheFirstPointIsStored(t *testing.T) {
	s, old, next := newStore(), newCluster(t, "old"), newCluster(t, "next")
	old.add(s)
	next.restore(s)
	checkNewest(t, s, next.add(before(s, "put", "holds/", func() { old.isRefused(s) })))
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
			if c = c.copyDisks(); replaced {
				c = newCluster(t, "next")
				c.restore(s)
			}
			checkNewest(t, s, c.add(s))
		}
	}
}

func TestACopyThatTakesOverSetsTheOtherPointsAside(t *testing.T) {
	main, lost, next := newStore(), newCluster(t, "lost"), newCluster(t, "next")
	lost.add(main)
	offsite := copyOf(t, main)
	next.restore(offsite)
	between := lost.add(main)
	want := next.add(offsite)
	later := lost.add(main)
	checkDiverged(t, main, offsite)
	must(repository.CopyWith(t.Context(), offsite, main, nil, repository.CopyOptions{TakeOver: true}))
	checkNewest(t, main, want)
	lost.isRefused(main)
	final := next.add(main)
	for _, id := range []string{between, later} {
		if b := must(repository.Choose(t.Context(), main, nil, repository.Choice{AsOf: repository.TimeOf(id)})); b.Point.ID == id {
			t.Errorf("its time chooses point %s", id)
		}
	}
	if c := must(repository.Copy(t.Context(), main, offsite, nil)); c.Backups != 1 {
		t.Errorf("the copy back stored %+v", c)
	}
	must(repository.Prune(t.Context(), main, nil, keepLast(2)))
	must(repository.Prune(t.Context(), main, nil, keepLast(2)))
	if left := must(repository.IDs(t.Context(), main)); !slices.Equal(left, []string{want, later, final}) {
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
		if b := must(repository.Choose(t.Context(), main, nil, repository.Choice{AsOf: repository.TimeOf(stale)})); b.Point.ID != shared {
			t.Errorf("with misdated %v, the point before the take-over is %s, not %s", misdated, b.Point.ID, shared)
		}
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
		if next.restored = ids[:2]; len(entries(to)) > 0 {
			next.isRefused(to)
		}
		must(repository.Copy(t.Context(), from, to, nil))
		checkNewest(t, to, ids[2])
	}
}

func TestAClusterGoesOnInARepositoryThatWasRefilledFromAnOldCopy(t *testing.T) {
	main, c := newStore(), newCluster(t, "c")
	c.add(main)
	offsite := copyOf(t, main)
	id := c.add(main)
	must(repository.Copy(t.Context(), offsite, main, nil))
	checkNewest(t, main, id)
	main = copyOf(t, offsite)
	id = c.add(main)
	must(repository.Copy(t.Context(), main, offsite, nil))
	checkNewest(t, offsite, id)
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

func TestTheOwnersOwnTakeOverCannotFireLater(t *testing.T) {
	s, old := newStore(), newCluster(t, "old")
	old.add(s)
	job := repository.Addition{Store: s, Folder: backup.NewID(), Attempt: 1, Author: repository.Author{Cluster: old.id, Ledger: old, Terms: old.terms, TakeOver: true}}
	must(job.Begin(t.Context(), func() time.Time { return time.Now().Add(time.Second) }, false))
	newCluster(t, "next").takeOver(s)
	if _, err := job.Begin(t.Context(), time.Now, false); !errors.Is(err, repository.ErrNotOwner) {
		t.Errorf("the next attempt gave %v", err)
	}
}

func TestAReplacedClusterDoesNotOwnACopyThatLags(t *testing.T) {
	s, old := newStore(), newCluster(t, "old")
	old.add(s)
	offsite := copyOf(t, s)
	old.terms = new(repository.Terms) // another leader
	old.add(s)
	newCluster(t, "next").takeOver(s)
	old.isRefused(s)
	old.isRefused(offsite)
	old.takeOver(offsite)
	old.add(offsite)
}

func TestACopyTakesOverAHistoryThatHasGrownFromItsOwn(t *testing.T) {
	main, c, rehearsal := newStore(), newCluster(t, "c"), newCluster(t, "rehearsal")
	id := c.add(main)
	offsite := copyOf(t, main)
	rehearsal.restore(offsite)
	rehearsal.add(offsite)
	must(repository.CopyWith(t.Context(), main, offsite, nil, repository.CopyOptions{TakeOver: true}))
	checkNewest(t, offsite, id)
	rehearsal.isRefused(offsite)
}

func TestOldRepositoriesOfOtherTablesAreNoCopies(t *testing.T) {
	all, some, c := newStore(), newStore(), newCluster(t, "c")
	c.upgrading = true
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
