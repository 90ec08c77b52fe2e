package repository_test

import (
	"bytes"
	"errors"
	"maps"
	"strings"
	"testing"

	"github.com/longshore-db/longshore/internal/base/knownbug"
	"github.com/longshore-db/longshore/internal/storage/repository"
)

func TestAnOustedClusterStaysOutWhateverItAddedToAnotherCopy(t *testing.T) {
	for _, when := range []string{"before its upgrade", "on the owner's disks"} {
		t.Run(when, func(t *testing.T) {
			main, owner := newStore(), newCluster(t, "owner")
			owner.upgrading = when == "before its upgrade"
			right := owner.add(main)
			good, vault := copyOf(t, main), copyOf(t, main)
			ousted := owner.copyDisks()
			if owner.upgrading {
				ousted = newCluster(t, "rehearsal")
				ousted.upgrading = true
				ousted.restore(main)
			}
			ousted.add(vault)
			ousted.upgrading = false
			ousted.takeOver(main)
			replaceHistory(t, good, main)
			checkNewest(t, main, right)
			_, err := repository.Copy(t.Context(), vault, main, nil)
			if newest(t, main) != right {
				err = errors.New("the ousted cluster's point is the newest")
			} else if errors.Is(err, repository.ErrDiverged) {
				err = nil
			}
			knownbug.Expect(t, "An ousted cluster can return through another copy to which it has also added", "point is the newest", err)
		})
	}
}

func TestAFailbackCanBeCopied(t *testing.T) {
	main, first, standby := newStore(), newCluster(t, "first"), newCluster(t, "standby")
	first.add(main)
	vault := copyOf(t, main)
	first.add(main)
	standby.restore(vault)
	standby.add(vault)
	replaceHistory(t, vault, main)
	first.restore(vault)
	right := first.takeOver(vault)
	_, err := repository.Copy(t.Context(), vault, main, nil)
	if err != nil { // the manual's workaround
		replaceHistory(t, vault, main)
	}
	checkNewest(t, main, right)
	right = first.add(vault)
	must(repository.Copy(t.Context(), vault, main, nil))
	checkNewest(t, main, right)
	knownbug.Expect(t, "After a failback, a copy that only lags can count as another history", "different histories", err)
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
func giveUpAwaited(t *testing.T, s store) { remove(t, s, entries(s)...) }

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
