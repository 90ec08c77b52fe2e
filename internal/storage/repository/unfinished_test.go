package repository_test

import (
	"errors"
	"testing"
	"time"

	"github.com/longshore-db/longshore/internal/storage/repository"
)

// killCopy runs a copy that is killed as it stores an object with the given prefix.
func killCopy(t *testing.T, from, to store, prefix string) {
	t.Helper()
	if _, err := repository.Copy(t.Context(), from, dyingAt(to, prefix), nil); !errors.Is(err, errKilled) {
		t.Fatalf("the copy gave %v", err)
	}
}

// halfCopy has c add three points, and returns a copy that was killed after so many of them.
func halfCopy(t *testing.T, c *cluster, arrived int) (from, to store, ids []string) {
	from, to = newStore(), newStore()
	ids = spaced(3, func() string { return c.add(from) })
	killCopy(t, from, to, "points/"+ids[arrived])
	return from, to, ids
}

// The source's owner goes on, so only the roots can show the gap: no take-over makes its times doubtful.
func TestANewerPointHidesNoUnfinishedCopy(t *testing.T) {
	from, to, ids := halfCopy(t, newCluster(t, "c"), 1)
	whole := copyOf(t, from)
	remove(t, whole, "points/"+ids[1]+".json")
	must(repository.Copy(t.Context(), whole, to, nil))
	checkNewest(t, to, ids[2])
	for _, s := range []store{to, copyOf(t, to)} {
		checkTimes(t, s)
		checkRefuses(t, s, repository.TimeOf(ids[1]), ids[0])
	}
	must(repository.Copy(t.Context(), from, to, nil))
	checkChooses(t, to, repository.TimeOf(ids[1]), ids[1])
	checkChooses(t, to, repository.TimeOf(ids[1]).Add(-time.Millisecond), ids[0])
}

func TestATakeOverOfAnUnfinishedCopyOffersOnlyThePointsThatHaveArrived(t *testing.T) {
	for _, releases := range [][2]int{{4, 5}, {4, 0}, {5, 5}, {0, 0}} {
		c := newCluster(t, "c")
		c.release = releases[0]
		from, to, ids := halfCopy(t, c, 1)
		c.release = releases[1]
		checkNewest(t, to, c.takeOver(to))
		prune := keepLast(3)
		for _, h := range must(repository.Holds(t.Context(), to)) {
			prune.Release = append(prune.Release, h.String())
		}
		must(repository.Prune(t.Context(), to, nil, prune))
		for _, s := range []store{to, copyOf(t, to)} {
			checkTimes(t, s, ids[0])
			checkRefuses(t, s, repository.TimeOf(ids[1]), ids[0])
			checkRefuses(t, s, repository.TimeOf(ids[2]), ids[0])
		}
		must(repository.Copy(t.Context(), from, to, nil))
		checkRefuses(t, to, repository.TimeOf(ids[1]), ids[1])
	}
}

// A slow backup's root appears after those of later points, and an old root does not name it.
func TestAKilledCopyOfASlowPointLeavesAGap(t *testing.T) {
	from := newStore()
	first := addOld(t, from)
	var to store
	slow := addOld(t, before(from, "put", "history/", func() {
		addOld(t, from)
		to = copyOf(t, from)
	}))
	killCopy(t, from, to, "points/")
	checkRefuses(t, to, repository.TimeOf(slow), first)
	must(repository.Copy(t.Context(), from, to, nil))
	checkChooses(t, to, repository.TimeOf(slow), slow)
}

func TestAMisdatedPointThatWasDeletedIsAwaitedNoLonger(t *testing.T) {
	for _, release := range []int{5, 0} {
		from, c := newStore(), newCluster(t, "c")
		c.release, c.ahead = release, time.Hour
		misdated := "points/" + c.add(from) + ".json"
		to := copyOf(t, from)
		remove(t, from, misdated)
		remove(t, to, misdated)
		c.ahead = 0
		right := c.add(from)
		must(repository.Copy(t.Context(), from, to, nil))
		checkNewest(t, to, right)
	}
}

func TestATakeOverEndsTheWaitForAReplacedPoint(t *testing.T) {
	for _, release := range []int{4, 5, 0} {
		main, to, c := newStore(), newStore(), newCluster(t, "c")
		c.release = release
		right := c.add(main)
		vault := copyOf(t, main)
		rehearse(t, main, "rehearsal", release)
		killCopy(t, main, to, "points/")
		replaceHistory(t, vault, to)
		checkNewest(t, to, right)
		checkDiverged(t, main, to)
	}
}

func TestHalfACopySetsNoPointOfALongerOneAside(t *testing.T) {
	for _, release := range []int{4, 5, 0} {
		c, longer := newCluster(t, "c"), newStore()
		c.release = release
		whole, half, ids := halfCopy(t, c, 1)
		killCopy(t, whole, longer, "points/"+ids[2])
		replaceHistory(t, half, longer)
		checkAwaits(t, longer, ids[2])
		checkTimes(t, longer)
		must(repository.Copy(t.Context(), whole, longer, nil))
		checkTimes(t, longer)
	}
}

func TestAnAttemptFromBeforeTheUpgradeEndedSurrendersNothing(t *testing.T) {
	s, c := newStore(), newCluster(t, "c")
	c.release = 5
	c.add(s)
	c.add(before(s, "put", "data/", func() {
		c.release = 0
		c.add(s)
	}))
	if !must(repository.ReadMarker(t.Context(), s)).Linked {
		t.Error("the marker lets the fifth release in")
	}
	checkNewest(t, s, c.add(s))
}
