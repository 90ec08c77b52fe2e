package repository_test

import (
	"errors"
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

// takeOverFromHalfACopy has two clusters in turn add to main before their upgrades. It then replaces main's history by that
// of half, which awaits the second one's point. The copy whole has both points.
func takeOverFromHalfACopy(t *testing.T) (main, half, whole store, former *cluster) {
	main, half, former = newStore(), newStore(), newCluster(t, "former")
	former.upgrading = true
	former.add(main)
	former.upgrading = false
	whole = rehearse(t, main, "owner", true)
	if _, err := repository.Copy(t.Context(), main, dyingAt(half, "points/"+newest(t, main)), nil); !errors.Is(err, errKilled) {
		t.Fatalf("the copy gave %v", err)
	}
	replaceHistory(t, half, main)
	return main, half, whole, former
}

func TestAFormerOwnerIsRefusedAfterATakeOverFromHalfACopy(t *testing.T) {
	main, _, _, former := takeOverFromHalfACopy(t)
	stale, err := former.addPoint(main, false)
	if errors.Is(err, repository.ErrNotOwner) {
		err = nil
	} else if err == nil {
		checkNewest(t, main, stale)
		err = errors.New("the former owner added the newest point")
	}
	knownbug.Expect(t, "A take-over from half a copy can give a fourth-release repository to its former owner", "former owner added", err)
}

func TestTheRestOfACopyFollowsATakeOverFromItsHalf(t *testing.T) {
	main, half, whole, _ := takeOverFromHalfACopy(t)
	must(repository.Copy(t.Context(), whole, half, nil))
	_, err := repository.Copy(t.Context(), half, main, nil)
	if err != nil { // the manual's workaround
		replaceHistory(t, half, main)
	}
	checkNewest(t, main, newest(t, whole))
	knownbug.Expect(t, "A take-over from half a copy of a fourth-release repository can refuse the rest", "different histories", err)
}
