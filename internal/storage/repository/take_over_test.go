package repository_test

import (
	"bytes"
	"errors"
	"maps"
	"strings"
	"testing"

	"github.com/longshore-db/longshore/internal/storage/repository"
)

func TestAnOustedClusterStaysOutWhateverItAddedToAnotherCopy(t *testing.T) {
	for name, c := range map[string]struct{ twin, upgrading, takesOver, historyLost bool }{
		"before its upgrade":              {upgrading: true},
		"on the owner's disks":            {twin: true},
		"on those before its upgrade":     {twin: true, upgrading: true},
		"on those by a take-over":         {twin: true, takesOver: true},
		"on those, with the history lost": {twin: true, historyLost: true},
	} {
		t.Run(name, func(t *testing.T) {
			main, owner := newStore(), newCluster(t, "owner")
			owner.upgrading = c.upgrading
			right := owner.add(main)
			good, vault := copyOf(t, main), copyOf(t, main)
			ousted := owner.copyDisks()
			if !c.twin {
				ousted = newCluster(t, "rehearsal")
				ousted.restore(main)
			}
			if ousted.upgrading = c.upgrading; !c.takesOver {
				ousted.add(vault)
			}
			ousted.upgrading = false
			if ousted.takeOver(main); c.takesOver {
				right = owner.add(good)
				must(repository.Copy(t.Context(), good, vault, nil))
				ousted.takeOver(vault)
			} else if c.historyLost {
				remove(t, main, entries(main)...)
			}
			replaceHistory(t, good, main)
			checkDiverged(t, vault, main)
			checkNewest(t, main, right)
		})
	}
}

// Copies run one way, so the owner's repository never hears that its twin has been ousted.
func TestAnOwnerGoesOnAfterItsTwinIsOusted(t *testing.T) {
	for _, next := range []string{"same leader", "new leader", "no history"} {
		t.Run(next, func(t *testing.T) {
			main, owner := newStore(), newCluster(t, "owner")
			owner.upgrading = next == "no history"
			owner.add(main)
			offsite := copyOf(t, main)
			owner.copyDisks().add(offsite)
			replaceHistory(t, main, offsite)
			if next != "same leader" { // so the point could be the twin's
				owner.terms = new(repository.Terms)
				owner.add(main)
				checkDiverged(t, main, offsite)
				replaceHistory(t, main, offsite)
			}
			for range 3 {
				right := owner.add(main)
				must(repository.Copy(t.Context(), main, offsite, nil))
				checkNewest(t, offsite, right)
				owner.terms, owner.upgrading = new(repository.Terms), false
			}
		})
	}
}

// failOver has a standby go on from a vault that lags, whose history then replaces that of the main repository.
func failOver(t *testing.T, first *cluster, newLeader bool) (main, vault store) {
	main, standby := newStore(), newCluster(t, "standby")
	first.add(main)
	if vault = copyOf(t, main); newLeader {
		first.terms = new(repository.Terms)
	}
	first.add(main)
	standby.restore(vault)
	standby.add(vault)
	replaceHistory(t, vault, main)
	return main, vault
}

func TestAFailbackCanBeCopied(t *testing.T) {
	for _, lastPoint := range []string{"same leader", "new leader", "no history"} {
		t.Run(lastPoint, func(t *testing.T) {
			first := newCluster(t, "first")
			first.upgrading = lastPoint == "no history"
			main, vault := failOver(t, first, lastPoint == "new leader")
			first.upgrading = false
			first.restore(vault)
			for _, add := range []func(store) string{first.takeOver, first.add} {
				right := add(vault)
				must(repository.Copy(t.Context(), vault, main, nil))
				checkNewest(t, main, right)
				first.terms = new(repository.Terms)
			}
		})
	}
}

func TestAFormerOwnersStaleDataIsNoFailback(t *testing.T) {
	first := newCluster(t, "first")
	main, vault := failOver(t, first, false)
	first.takeOver(vault)
	checkDiverged(t, vault, main)
}

func TestAFailbackThatWasUndoneReturnsThroughNoCopy(t *testing.T) {
	for _, historyLost := range []bool{false, true} {
		first := newCluster(t, "first")
		main, vault := failOver(t, first, false)
		good := copyOf(t, vault)
		first.restore(vault)
		first.takeOver(main)
		if first.takeOver(vault); historyLost {
			remove(t, main, entries(main)...)
		}
		replaceHistory(t, good, main)
		checkDiverged(t, vault, main)
	}
}

// twoOwners has two clusters in turn add to a repository before their upgrades.
func twoOwners(t *testing.T) (main store, former, owner *cluster) {
	main, former, owner = newStore(), newCluster(t, "former"), newCluster(t, "owner")
	former.upgrading, owner.upgrading = true, true
	former.add(main)
	owner.restore(main)
	owner.add(main)
	former.upgrading, owner.upgrading = false, false
	return main, former, owner
}

// withoutNewest returns a copy that was killed before it had the newest point.
func withoutNewest(t *testing.T, s store) store {
	half := newStore()
	if _, err := repository.Copy(t.Context(), s, dyingAt(half, "points/"+newest(t, s)), nil); !errors.Is(err, errKilled) {
		t.Fatalf("the copy gave %v", err)
	}
	return half
}

// checkOwnerUnknown checks that a copy is refused with some advice, and changes nothing.
func checkOwnerUnknown(t *testing.T, from, to store, takeOver bool, advice string) {
	t.Helper()
	objects := to.memory.Objects()
	_, err := repository.CopyWith(t.Context(), from, to, nil, repository.CopyOptions{TakeOver: takeOver})
	if err == nil || !strings.Contains(err.Error(), advice) || !maps.EqualFunc(objects, to.memory.Objects(), bytes.Equal) {
		t.Fatalf("the copy gave %v, and left %d of %d objects", err, len(to.memory.Objects()), len(objects))
	}
}

// giveUpAwaited deletes the objects that name the points which a copy has yet to bring.
func giveUpAwaited(t *testing.T, s store) { remove(t, s, awaited(s)...) }

func TestATakeOverWaitsUntilItsSourceShowsItsOwner(t *testing.T) {
	main, former, owner := twoOwners(t)
	half, whole := withoutNewest(t, main), copyOf(t, main)
	unrelated := newStore()
	newCluster(t, "other").add(unrelated)
	for _, to := range []store{main, unrelated} {
		checkOwnerUnknown(t, half, to, true, "finish the copy")
	}
	must(repository.Copy(t.Context(), whole, half, nil))
	must(repository.Copy(t.Context(), half, main, nil))
	replaceHistory(t, half, unrelated)
	for _, to := range []store{main, unrelated} {
		checkNewest(t, to, newest(t, whole))
		former.isRefused(to)
		owner.add(to)
	}
}

func TestHalfACopyNamesNoOwnerInAHistoryThatLags(t *testing.T) {
	main, former, owner := twoOwners(t)
	half, first, lagging := withoutNewest(t, main), withoutNewest(t, main), newStore()
	giveUpAwaited(t, first)
	newCluster(t, "other").add(lagging)
	replaceHistory(t, first, lagging)
	checkOwnerUnknown(t, half, lagging, false, "finish the copy")
	must(repository.Copy(t.Context(), main, lagging, nil))
	former.isRefused(lagging)
	owner.add(lagging)
}

func TestATakeOverNamesNoOwnerFromADamagedRoot(t *testing.T) {
	main, _, _ := twoOwners(t)
	rotten, root := copyOf(t, main), "points/"+newest(t, main)+".json"
	must(0, rotten.Put(t.Context(), root, strings.NewReader("rot")))
	newCluster(t, "rehearsal").takeOver(main)
	checkOwnerUnknown(t, rotten, main, true, "delete "+root)
}

func TestHalfACopyOustsTheOwnerOfAPointThatItHasGivenUp(t *testing.T) {
	main, former, rehearsal := twoOwners(t)
	half, whole := withoutNewest(t, main), copyOf(t, main)
	giveUpAwaited(t, half)
	replaceHistory(t, half, main)
	checkNewest(t, main, newest(t, half))
	checkDiverged(t, whole, main)
	rehearsal.isRefused(main)
	former.add(main)
}
