package repository_test

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/storage/repository"
	"github.com/longshore-db/longshore/internal/storage/repository/repositorytest"
)

// justBefore returns the last time that cannot choose a point.
func justBefore(id string) time.Time { return repository.TimeOf(id).Add(-time.Millisecond) }

// spaced adds points with a time between each two that is neither's.
func spaced(count int, add func() string) (ids []string) {
	for range count {
		time.Sleep(2 * time.Millisecond)
		ids = append(ids, add())
	}
	return ids
}

func checkChooses(t *testing.T, s store, asOf time.Time, want string) {
	t.Helper()
	if found, err := repository.Find(t.Context(), s, nil, repository.Choice{AsOf: asOf}); err != nil || found.ID != want {
		t.Errorf("%v gave %s and %v, want %s", asOf, found.ID, err, want)
	}
}

// checkRefuses checks that a time chooses nothing, and that the refusal offers the points.
func checkRefuses(t *testing.T, s store, asOf time.Time, offered ...string) {
	t.Helper()
	found, err := repository.Find(t.Context(), s, nil, repository.Choice{AsOf: asOf})
	if err == nil || slices.ContainsFunc(offered, func(id string) bool { return !strings.Contains(err.Error(), "--point "+id) }) {
		t.Errorf("%v gave %s and %v, want a refusal that names %v", asOf, found.ID, err, offered)
	}
}

// checkTimes checks that each point's time chooses it, or is refused if the point is among the given ones.
func checkTimes(t *testing.T, s store, refused ...string) {
	t.Helper()
	for _, id := range must(repository.IDs(t.Context(), s)) {
		if slices.Contains(refused, id) {
			checkRefuses(t, s, repository.TimeOf(id), id)
		} else {
			checkChooses(t, s, repository.TimeOf(id), id)
		}
	}
}

// checkDisputed checks which points are disputed, and that their times are refused.
func checkDisputed(t *testing.T, s store, disputed ...string) {
	t.Helper()
	state := must(repository.ReadState(t.Context(), s))
	must(0, state.InferTerms(t.Context(), s, nil))
	for _, id := range must(repository.IDs(t.Context(), s)) {
		if state.Disputed(id) != slices.Contains(disputed, id) {
			t.Errorf("%s is disputed: %v", id, state.Disputed(id))
		} else if state.Disputed(id) {
			checkRefuses(t, s, repository.TimeOf(id), id)
		}
	}
}

func TestNoTimePassesOverAMissingPoint(t *testing.T) {
	for _, linked := range []bool{true, false} {
		for _, harm := range []string{"lost", "rotten", "not copied"} {
			s, author := newStore(), repositorytest.Owner
			author.Linked = linked
			ids := spaced(4, func() string { return must(repositorytest.AddBy(t.Context(), s, author, version(0))) })
			checkBetween := checkChooses
			if !linked {
				checkBetween = func(t *testing.T, s store, asOf time.Time, id string) { checkRefuses(t, s, asOf, id) }
			}
			for i, id := range ids[1:] {
				checkBetween(t, s, justBefore(id), ids[i])
			}
			root := "points/" + ids[2] + ".json"
			if must(0, s.Put(t.Context(), root, strings.NewReader("rot"))); harm == "lost" {
				remove(t, s, root)
			} else if harm == "not copied" {
				to := newStore()
				_, _ = repository.Copy(t.Context(), s, to, nil)
				s = copyOf(t, to)
			}
			checkBetween(t, s, justBefore(ids[1]), ids[0])
			checkChooses(t, s, repository.TimeOf(ids[1]), ids[1])
			checkRefuses(t, s, justBefore(ids[2]), ids[1])
			checkRefuses(t, s, repository.TimeOf(ids[2]))
			checkRefuses(t, s, justBefore(ids[3]))
			checkChooses(t, s, time.Now(), ids[3])
		}
	}
}

func TestATimeThatIsYetToComeIsRefused(t *testing.T) {
	s, _ := filled(t, nil, 1)
	if _, err := repository.Choose(t.Context(), s, nil, repository.Choice{AsOf: time.Now().Add(time.Minute)}); err == nil || !strings.Contains(err.Error(), "yet to come") {
		t.Errorf("the choice gave %v", err)
	}
}

func TestNoTimeChoosesBetweenTwoOwners(t *testing.T) {
	for _, kind := range []string{"another cluster", "copied disks", "no history yet"} {
		t.Run(kind, func(t *testing.T) {
			s, owner, rehearsal := newStore(), newCluster(t, "owner"), newCluster(t, "rehearsal")
			if kind == "no history yet" {
				owner.release, rehearsal.release = 4, 4
			}
			first := owner.add(s)
			if kind == "copied disks" {
				rehearsal = owner.copyDisks()
			}
			rehearsed := []string{rehearsal.takeOver(s), rehearsal.add(s)}
			checkTimes(t, s, first)
			checkNewest(t, s, owner.takeOver(s))
			for _, s := range []store{s, copyOf(t, s)} {
				checkTimes(t, s, append(rehearsed, first)...)
				checkDisputed(t, s, rehearsed...)
				checkRefuses(t, s, repository.TimeOf(rehearsed[1]), first)
				if pruned := must(repository.Prune(t.Context(), s, nil, keepLast(2))); len(pruned.Points) > 0 {
					t.Errorf("a prune deleted %v", pruned.Points)
				}
				if pruned := must(repository.Prune(t.Context(), s, nil, keepLast(1))); !slices.Contains(pruned.Points, rehearsed[0]) {
					t.Errorf("a prune gave %+v", pruned)
				}
			}
		})
	}
}

func TestASuccessionDisputesNoPoint(t *testing.T) {
	s, c := newStore(), newCluster(t, "old")
	c.add(s)
	c = newCluster(t, "next")
	for range 3 { // as after power cuts
		c.takeOver(s)
		c = c.copyDisks()
	}
	checkDisputed(t, s)
}

// Clients move to b, while a is idle and goes on adding points. They then move back.
func TestNoTimeChoosesBetweenAHistoryAndOneThatItHasReplaced(t *testing.T) {
	for _, release := range []int{5, 0} {
		main, a, b := newStore(), newCluster(t, "a"), newCluster(t, "b")
		a.release, b.release = release, release
		first := a.add(main)
		offsite := copyOf(t, main)
		served := b.takeOver(offsite)
		ids := spaced(2, func() string { return a.add(main) })
		if copied := must(repository.CopyWith(t.Context(), main, offsite, nil, repository.CopyOptions{TakeOver: true})); copied.SetAside != 1 {
			t.Errorf("the copy gave %+v", copied)
		}
		if marker := must(repository.ReadMarker(t.Context(), offsite)); marker.Linked != (release == 0) {
			t.Errorf("with release %d, the marker is %+v", release, marker)
		}
		checkRefuses(t, offsite, justBefore(ids[1]), ids[0], served)
		a.release = 0
		later := spaced(1, func() string { return a.add(main) })[0]
		must(repository.Copy(t.Context(), main, offsite, nil))
		for _, s := range []store{offsite, copyOf(t, offsite)} {
			checkRefuses(t, s, justBefore(ids[1]), ids[0])
			checkRefuses(t, s, repository.TimeOf(first), first)
			time.Sleep(2 * time.Millisecond)
			checkChooses(t, s, time.Now(), later)
		}
	}
}

// checkAwaits checks that the default choice is refused for want of a point, and names it for comparing with mirrors.
func checkAwaits(t *testing.T, s store, want string) {
	t.Helper()
	if found, err := repository.Find(t.Context(), s, nil, repository.Choice{}); !errors.Is(err, repository.ErrNoPoint) || found.ID != want {
		t.Fatalf("without point %s, the choice gave %q and %v", want, found.ID, err)
	}
}

func TestHalfACopyAwaitsItsNewestPoint(t *testing.T) {
	for _, release := range []int{4, 0} {
		for arrived := range 3 {
			for _, fatal := range []string{"holds/", "points/"} {
				from, to, c := newStore(), newStore(), newCluster(t, "c")
				c.release = release
				ids := []string{c.add(from), c.add(from), c.add(from)}
				_, _ = repository.Copy(t.Context(), from, dyingAt(to, "points/"+ids[arrived]), nil)
				checkAwaits(t, to, ids[2])
				if _, err := newCluster(t, "next").addPoint(dyingAt(to, fatal), true); !errors.Is(err, errKilled) {
					t.Fatalf("the backup gave %v", err)
				}
				checkAwaits(t, to, ids[2])
				must(repository.Copy(t.Context(), from, to, nil))
				checkNewest(t, to, ids[2])
			}
		}
	}
}

// The fifth release gave such a copy no history, and left an empty object for each point to come.
func TestHalfACopyAwaitsItsNewestPointAfterAnOlderHistoryArrives(t *testing.T) {
	whole, c := newStore(), newCluster(t, "c")
	c.release = 4
	c.add(whole)
	older, half := copyOf(t, whole), clone(t.Context(), whole)
	want := c.add(whole)
	misdated := "awaited/" + repository.PointID(time.Now().Add(time.Hour), backup.NewID()) + "-from-0"
	for _, name := range []string{"awaited/" + want + "-from-0", misdated, misdated + ".given-up"} {
		must(0, half.Put(t.Context(), name, strings.NewReader("")))
	}
	must(repository.Copy(t.Context(), older, half, nil))
	onward := copyOf(t, half)
	for _, s := range []store{half, onward} {
		checkAwaits(t, s, want)
		must(repository.Copy(t.Context(), whole, s, nil))
		checkNewest(t, s, want)
	}
}
