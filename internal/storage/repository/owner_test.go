package repository_test

import (
	"bytes"
	"errors"
	"maps"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/storage/repository"
	"github.com/longshore-db/longshore/internal/storage/repository/repositorytest"
)

// A cluster has the catalog and the leader's memory of one that adds points. It knows each store by a URL of its own.
type cluster struct {
	t         *testing.T
	id        string
	positions map[string]uint64
	lapsed    map[string]uint64
	added     map[string][]string // by URL
	terms     *repository.Terms
	// doubtful means that its coordinators have all been rebooted or copied.
	doubtful bool
	// release is 4 for one that stores no history, 5 for one whose roots do not name the point before, and otherwise 0.
	release int
	ahead   time.Duration // of its clock
}

func newCluster(t *testing.T, id string) *cluster {
	return &cluster{t: t, id: id, positions: map[string]uint64{}, added: map[string][]string{}, terms: new(repository.Terms)}
}

func (c *cluster) Record(p repository.Position) error {
	if c.doubtful {
		c.lapsed, c.doubtful = maps.Clone(c.positions), false
	}
	c.positions[p.Term] = max(c.positions[p.Term], p.Entries)
	return nil
}

func (c *cluster) Recorded(p repository.Position) bool {
	return c.lapsed[p.Term] < p.Entries && p.Entries <= c.positions[p.Term]
}

func (c *cluster) Surrender(lost []repository.Position) error {
	lapsed := map[string]uint64{}
	maps.Copy(lapsed, c.lapsed)
	for _, p := range lost {
		lapsed[p.Term] = c.positions[p.Term]
	}
	c.lapsed = lapsed
	return nil
}

func (c *cluster) Lost(ending string) (lost bool) {
	for term, entries := range c.positions {
		if strings.HasSuffix(term, ending) {
			if lost = c.lapsed[term] >= entries; !lost {
				break
			}
		}
	}
	return lost
}

func (c *cluster) Began(term string) bool { return c.positions[term] > 0 }

func (c *cluster) Original() bool { return !c.doubtful }

func (c *cluster) Added(url, point string) bool {
	return point == "" && len(c.added[url]) > 0 || slices.Contains(c.added[url], point)
}

// copyDisks returns a cluster that is started from copies of c's disks.
func (c *cluster) copyDisks() *cluster {
	copied := *c
	copied.positions, copied.added, copied.terms, copied.doubtful = maps.Clone(c.positions), maps.Clone(c.added), new(repository.Terms), true
	return &copied
}

func (c *cluster) author(s store) repository.Author {
	return repository.Author{Cluster: c.id, URL: s.url(), Ledger: c, Terms: c.terms, Linked: c.release == 0}
}

func (c *cluster) claim(s store) error {
	if err := repository.Create(c.t.Context(), s, nil); err != nil {
		return err
	}
	return c.author(s).TakeOver(c.t.Context(), s, nil, "")
}

func (c *cluster) addPoint(s store, takeOver bool) (string, error) {
	if takeOver || c.release == 4 {
		if err := c.claim(s); err != nil {
			return "", err
		}
	}
	author := c.author(s)
	id, err := repositorytest.AddAs(c.t.Context(), s, author, c.ahead, repositorytest.Tables{"t": {"key": backup.NewID()}})
	if err == nil {
		c.added[author.URL] = append(slices.Clone(c.added[author.URL]), id)
	}
	if c.release == 4 {
		removeHistory(c.t, store{s.memory, newStore().before}) // s may have been killed
	}
	return id, err
}

// removeHistory leaves a repository as the fourth release has it.
func removeHistory(t *testing.T, s store) {
	remove(t, s, entries(s)...)
	must(0, s.Put(t.Context(), backup.RootName, bytes.NewReader(backup.RepositoryMarker(nil))))
}

func (c *cluster) add(s store) string      { return must(c.addPoint(s, false)) }
func (c *cluster) takeOver(s store) string { return must(c.addPoint(s, true)) }

func (c *cluster) isRefused(s store) {
	c.t.Helper()
	objects := s.memory.Objects()
	_, err := c.addPoint(s, false)
	if !errors.Is(err, repository.ErrNotOwner) || !strings.Contains(err.Error(), "--take-over") || !maps.EqualFunc(objects, s.memory.Objects(), bytes.Equal) {
		c.t.Fatalf("the backup of cluster %s gave %v, and left %d of %d objects", c.id, err, len(s.memory.Objects()), len(objects))
	}
}

// dyingAt returns the view of s of a process that is killed as it stores an object with the given prefix.
func dyingAt(s store, prefix string) store {
	var dead atomic.Bool
	return s.with(func(op, name string) error {
		if op == "put" && strings.HasPrefix(name, prefix) {
			dead.Store(true)
		}
		return map[bool]error{true: errKilled}[dead.Load()]
	})
}

func TestOnlyATakeOverChangesTheOwner(t *testing.T) {
	for _, release := range []int{4, 5, 0} {
		s, old, next := newStore(), newCluster(t, "old"), newCluster(t, "next")
		old.release = release
		old.add(s)
		next.isRefused(s)
		old.release = 0
		old.add(s)
		next.takeOver(s)
		old.isRefused(s)
		checkNewest(t, s, next.add(s))
		old.takeOver(s)
		next.isRefused(s)
		checkNewest(t, s, old.add(s))
	}
}

func TestTheFirstBackupOwnsANewRepositoryBeforeItHasAPoint(t *testing.T) {
	s := newStore()
	checkNewest(t, s, newCluster(t, "first").add(before(s, "put", "data/", func() { newCluster(t, "second").isRefused(s) })))
}

// A clone's job, or a replaced cluster's, would otherwise race the operator who refills the repository.
func TestAStandingBackupClaimsNoEmptiedRepository(t *testing.T) {
	s := newStore()
	must(0, repository.Create(t.Context(), s, nil))
	job := repository.Addition{Store: s, Author: newCluster(t, "c").author(s), Folder: backup.NewID(), Attempt: 1, Standing: true}
	if _, err := job.Begin(t.Context(), time.Now, false); !errors.Is(err, repository.ErrNotOwner) || len(entries(s)) > 0 {
		t.Errorf("the job gave %v", err)
	}
}

func TestNoCopyPassesOnTheRightToAdd(t *testing.T) {
	for _, release := range []int{4, 5, 0} {
		main, owner := newStore(), newCluster(t, "owner")
		owner.release = release
		owner.add(main)
		owner.release = 0
		offsite, byAnotherProgram := copyOf(t, main), clone(t.Context(), main)
		owner.isRefused(offsite)
		owner.isRefused(byAnotherProgram)
		must(repository.Copy(t.Context(), offsite, main, nil)) // which only mends it
		owner.add(main)
		must(repository.Copy(t.Context(), main, byAnotherProgram, nil))
		remove(t, main, namesIn(main, "")...)
		must(repository.Copy(t.Context(), offsite, main, nil))
		owner.isRefused(main)
		owner.takeOver(main)
		owner.isRefused(offsite)
	}
}

func TestACopyOustsAnOwnerOnlyWithATakeOver(t *testing.T) {
	main, owner, rehearsal := newStore(), newCluster(t, "owner"), newCluster(t, "rehearsal")
	want := owner.add(main)
	offsite, vault := copyOf(t, main), copyOf(t, main)
	rehearsed := rehearsal.takeOver(offsite)
	if _, err := repository.Copy(t.Context(), offsite, main, nil); !errors.Is(err, repository.ErrDiverged) {
		t.Fatalf("the copy gave %v", err)
	}
	checkNewest(t, main, want)
	must(repository.Copy(t.Context(), offsite, vault, nil)) // which has no owner
	replaceHistory(t, offsite, main)
	checkNewest(t, main, rehearsed)
	owner.isRefused(main)
	rehearsal.isRefused(main)
}

func TestACopyOfAClustersDisksAddsNothingUnasked(t *testing.T) {
	main, weekly, original := newStore(), newStore(), newCluster(t, "same")
	original.add(main)
	original.add(weekly)
	twin := original.copyDisks()
	twin.isRefused(main)
	twin.add(newStore())
	twin.isRefused(main)
	twin.takeOver(main)
	twin.isRefused(weekly)
	original.isRefused(main)
	original.add(weekly)
}

func TestATakeOverFromOneOwnerFailsOnceThereIsAnother(t *testing.T) {
	s, old, next := newStore(), newCluster(t, "old"), newCluster(t, "next")
	old.add(s)
	from := must(repository.ReadState(t.Context(), copyOf(t, s))).Owner()
	old.terms = new(repository.Terms) // another leader
	old.add(s)
	must(0, next.author(s).TakeOver(t.Context(), s, nil, from))
	must(0, next.author(s).TakeOver(t.Context(), s, nil, from))
	if err := newCluster(t, "late").author(s).TakeOver(t.Context(), s, nil, from); !errors.Is(err, repository.ErrNotOwner) {
		t.Errorf("the late take-over gave %v", err)
	}
	next.add(s)
}

func TestATakeOverThatIsOvertakenDoesNotFightBack(t *testing.T) {
	s, next := newStore(), newCluster(t, "next")
	newCluster(t, "old").add(s)
	var once atomic.Bool
	err := newCluster(t, "slow").claim(s.with(func(verb, name string) error {
		if verb == "put" && strings.HasSuffix(name, ".spare") && !once.Swap(true) {
			next.takeOver(s)
		}
		return nil
	}))
	if !errors.Is(err, repository.ErrNotOwner) {
		t.Errorf("the take-over gave %v", err)
	}
	next.add(s)
}

func TestAFormerOwnersLastPointStaysUntilItIsNamed(t *testing.T) {
	for _, how := range []string{"by a backup", "by its clone", "by a copy", "before the history", "many leaders ago"} {
		t.Run(how, func(t *testing.T) {
			s, owner, next := newStore(), newCluster(t, "owner"), newCluster(t, "next")
			if how == "before the history" {
				owner.release, next.release = 4, 4
			}
			owner.add(s)
			vault := copyOf(t, s)
			owner.add(s)
			want := []string{owner.add(s)}
			switch how {
			case "by its clone":
				next = owner.copyDisks()
			case "by a copy":
				want = append(must(repository.IDs(t.Context(), vault)), want...)
				next.takeOver(vault)
				replaceHistory(t, vault, s)
			case "many leaders ago":
				next = owner.copyDisks()
				must(0, next.claim(s))
				for range 260 {
					next.terms = new(repository.Terms)
					next.add(s)
					must(repository.Prune(t.Context(), s, nil, keepLast(1)))
				}
			}
			next.takeOver(s)
			newest := next.add(s)
			must(repository.Prune(t.Context(), s, nil, keepLast(1)))
			if how == "by a copy" { // the second take-over has ended a tenure too
				must(repository.Prune(t.Context(), s, nil, repository.PruneOptions{Delete: must(repository.IDs(t.Context(), vault))[1:]}))
			}
			pruned := must(repository.Prune(t.Context(), s, nil, keepLast(1)))
			if left := must(repository.IDs(t.Context(), s)); !slices.Equal(pruned.Former, want) || !slices.Equal(left, append(want, newest)) {
				t.Fatalf("the prunes left %v, and named %v, want %v", left, pruned.Former, want)
			}
			if _, err := repository.Prune(t.Context(), s, nil, repository.PruneOptions{Delete: []string{newest}}); err == nil {
				t.Error("a prune deleted the newest point")
			}
			if pruned := must(repository.Prune(t.Context(), s, nil, repository.PruneOptions{Delete: want})); pruned.Kept != 1 {
				t.Errorf("the prune gave %+v", pruned)
			}
			checkTidy(t, s, nil)
		})
	}
}

func TestPrunesAndTakeOversExcludeEachOther(t *testing.T) {
	for name, view := range map[string]func(store) repository.Store{
		"plain":            func(s store) repository.Store { return s },
		"full":             func(s store) repository.Store { return fullStore{s} },
		"retention policy": func(s store) repository.Store { return dyingInDeletes(retaining(s, s.memory.Objects())) },
	} {
		t.Run(name, func(t *testing.T) {
			s, owner := newStore(), newCluster(t, "owner")
			first, right := owner.add(s), owner.add(s)
			vault := copyOf(t, s)
			newCluster(t, "rehearsal").takeOver(s)
			if _, err := repository.Prune(t.Context(), view(dyingInDeletes(s)), nil, keepLast(1)); !errors.Is(err, errKilled) {
				t.Fatalf("the prune gave %v", err)
			}
			notice := must(repository.Holds(t.Context(), s))[0].String()
			for _, err := range []error{owner.claim(s), second(repository.CopyWith(t.Context(), vault, s, nil, repository.CopyOptions{TakeOver: true}))} {
				if !errors.Is(err, repository.ErrPruning) || !strings.Contains(err.Error(), "--release "+notice) {
					t.Fatalf("a take-over gave %v", err)
				}
			}
			must(0, repository.Release(t.Context(), s, nil, []string{notice}, false))
			replaceHistory(t, vault, s)
			remove(t, s, "points/"+first+".json") // the deletion arrives after all
			must(repository.Prune(t.Context(), s, nil, keepLast(1)))
			if checkNewest(t, s, right); !restorable(t.Context(), s, right) {
				t.Error("the owner's last point is damaged")
			}
		})
	}
}

// dyingInDeletes returns the view of s of a prune that is killed with its deletions of roots on their way.
func dyingInDeletes(s store) store {
	var dead atomic.Bool
	return s.with(func(verb, name string) error {
		if dead.CompareAndSwap(false, verb == "delete" && strings.HasPrefix(name, "points/")); dead.Load() {
			return errKilled
		}
		return s.before(verb, name)
	})
}

func TestAPruneThatIsOvertakenByATakeOverDeletesNothing(t *testing.T) {
	s, owner := newStore(), newCluster(t, "owner")
	right := owner.add(s)
	vault := copyOf(t, s)
	owner.add(s)
	if _, err := repository.Prune(t.Context(), before(s, "put", "holds/", func() { replaceHistory(t, vault, s) }), nil, keepLast(1)); err == nil {
		t.Error("the prune succeeded")
	}
	checkNewest(t, s, right)
}

func TestAFormerOwnerDoesNotReturnWithAnOldCopyOfTheObjects(t *testing.T) {
	for _, release := range []int{5, 0} {
		s, old, next := newStore(), newCluster(t, "old"), newCluster(t, "next")
		old.release, next.release = release, release
		old.add(s)
		before, rehearsed := s.memory.Objects(), copyOf(t, s)
		next.takeOver(rehearsed)
		old.isRefused(rehearsed)
		old.add(s) // what it has seen at another URL does not count

		next.takeOver(s)
		old.isRefused(s)
		remove(t, s, slices.Collect(maps.Keys(s.memory.Objects()))...)
		must(0, repository.Create(t.Context(), s, nil))
		old.isRefused(s)
		for name, data := range before {
			must(0, s.Put(t.Context(), name, bytes.NewReader(data)))
		}
		old.isRefused(s)
		old.takeOver(s)
		old.add(s)
	}
}

func TestTheLastPointBeforeARecoveryStays(t *testing.T) {
	s, c := newStore(), newCluster(t, "c")
	var ids []string
	for _, recovered := range []uint64{5, 5, 0, 9, 9, 0} { // zero is for a cut from before the last recovery
		author := c.author(s)
		author.Recovered = recovered
		ids = append(ids, must(repositorytest.AddBy(t.Context(), s, author, version(0))))
	}
	checkTimes(t, s, ids[:3]...)
	checkDisputed(t, s)
	if pruned := must(repository.Prune(t.Context(), s, nil, keepLast(1))); pruned.Kept != 2 || !slices.Equal(pruned.Former, ids[2:3]) {
		t.Errorf("of %v, the prune gave %+v", ids, pruned)
	}
}
