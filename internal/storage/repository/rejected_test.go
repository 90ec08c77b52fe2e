package repository_test

import (
	"testing"

	"github.com/longshore-db/longshore/internal/storage/repository"
)

func replaceHistory(t *testing.T, from, to store) {
	must(repository.CopyWith(t.Context(), from, to, nil, repository.CopyOptions{TakeOver: true}))
}

// rehearse has a new cluster add a point, and returns a copy that has it.
func rehearse(t *testing.T, s store, id string, upgrading bool) store {
	c := newCluster(t, id)
	c.upgrading = upgrading
	c.restore(s)
	c.add(s)
	return copyOf(t, s)
}

func TestNoOtherCopyUndoesACopysTakeOver(t *testing.T) {
	for _, upgrading := range []bool{false, true} {
		for _, sameCluster := range []bool{false, true} {
			main, owner, wrong := newStore(), newCluster(t, "owner"), newCluster(t, "rehearsal")
			if owner.upgrading, wrong.upgrading = upgrading, upgrading; sameCluster {
				wrong = owner
			}
			right := owner.add(main)
			vault := copyOf(t, main)
			wrong.restore(main)
			rejected := wrong.add(main)
			offsite, takeOver := copyOf(t, main), repository.CopyOptions{TakeOver: true}
			must(repository.CopyWith(t.Context(), vault, main, nil, takeOver))
			must(repository.Copy(t.Context(), vault, main, nil))
			checkDiverged(t, offsite, copyOf(t, main))
			checkDiverged(t, offsite, main)
			checkNewest(t, main, right)
			must(repository.CopyWith(t.Context(), offsite, main, nil, takeOver))
			checkNewest(t, main, rejected)
		}
	}
}

func TestALaterTakeOverForgetsNoEarlierOne(t *testing.T) {
	for _, first := range []string{"back", "sideways", "unrelated", "of a lost history"} {
		t.Run(first, func(t *testing.T) {
			main := newStore()
			right := newCluster(t, "owner").add(main)
			vault, source := copyOf(t, main), copyOf(t, main)
			offsite := rehearse(t, main, "first", false)
			switch first {
			case "sideways":
				rehearse(t, source, "other", false)
			case "unrelated":
				source = newStore()
				newCluster(t, "other").add(source)
			case "of a lost history":
				remove(t, main, entries(main)...)
			}
			replaceHistory(t, source, main)
			later := rehearse(t, main, "second", false)
			replaceHistory(t, vault, main)
			checkDiverged(t, offsite, main)
			checkDiverged(t, later, main)
			checkNewest(t, main, right)
		})
	}
}

func TestEveryCopyPassesATakeOverOn(t *testing.T) {
	for _, upgrading := range []bool{false, true} {
		main, owner := newStore(), newCluster(t, "owner")
		owner.upgrading = upgrading
		owner.add(main)
		lagging := copyOf(t, main)
		owner.add(main)
		vault := copyOf(t, main)
		offsite := rehearse(t, main, "rehearsal", upgrading)
		replaceHistory(t, vault, main)
		must(repository.Copy(t.Context(), main, vault, nil))
		must(repository.Copy(t.Context(), vault, lagging, nil))
		checkDiverged(t, offsite, vault)
		checkDiverged(t, offsite, lagging)
		owner.upgrading = false
		next := owner.add(vault)
		must(repository.Copy(t.Context(), vault, main, nil))
		checkNewest(t, main, next)
	}
}
