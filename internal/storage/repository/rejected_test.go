package repository_test

import (
	"bytes"
	"context"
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

func TestAnOustedClusterClaimsNoCopy(t *testing.T) {
	for _, finished := range []bool{true, false} {
		main, rehearsal := newStore(), newCluster(t, "rehearsal")
		newCluster(t, "owner").add(main)
		vault := copyOf(t, main)
		if rehearsal.restore(main); finished {
			rehearsal.add(main)
		} else if _, err := rehearsal.addPoint(dyingAt(main, "holds/"), false); err == nil {
			t.Fatal("the backup succeeded")
		}
		replaceHistory(t, vault, main)
		must(repository.Copy(t.Context(), main, vault, nil))
		rehearsal.isRefused(main)
		rehearsal.isRefused(vault)
	}
}

func TestATakeOverOfALostHistoryIsPassedOn(t *testing.T) {
	main, owner, rehearsal := newStore(), newCluster(t, "owner"), newCluster(t, "rehearsal")
	owner.add(main)
	vault := copyOf(t, main)
	owner.add(main)
	ahead := copyOf(t, main)
	rehearsal.takeOver(main)
	offsite := rehearse(t, copyOf(t, vault), "rehearsal", false) // with a point that main lacks
	remove(t, main, entries(main)...)
	replaceHistory(t, vault, main)
	must(repository.Copy(t.Context(), main, vault, nil))
	checkDiverged(t, offsite, main)
	checkDiverged(t, offsite, vault)
	checkDiverged(t, ahead, vault)
	next := owner.add(vault)
	must(repository.Copy(t.Context(), vault, main, nil))
	checkNewest(t, main, next)
}

func TestARootThatArrivesAfterATakeOverIsSetAside(t *testing.T) {
	vault, owner := newStore(), newCluster(t, "owner")
	owner.add(vault)
	main := copyOf(t, vault)
	late := newCluster(t, "rehearsal").takeOver(before(main, "put", "points/", func() {
		owner.add(vault)
		replaceHistory(t, vault, main)
		owner.add(vault)
		must(repository.Copy(t.Context(), vault, main, nil))
		owner.add(main)
	}))
	if !must(repository.ReadState(t.Context(), main)).SetAside(late) {
		t.Error("the point counts")
	}
}

func TestUndoingATakeOverBringsBackThePointsThatItsSourceHasPruned(t *testing.T) {
	main, owner := newStore(), newCluster(t, "owner")
	owner.add(main)
	vault := copyOf(t, main)
	owner.add(main)
	owner.add(main)
	offsite := copyOf(t, main)
	must(repository.Prune(t.Context(), offsite, nil, keepLast(1)))
	replaceHistory(t, vault, main)
	replaceHistory(t, offsite, main)
	checkTimes(t, main)
}

func TestAPrunePutsBackWhatItDeletedAfterATakeOver(t *testing.T) {
	for _, byCopy := range []bool{true, false} {
		s, owner := newStore(), newCluster(t, "owner")
		right := owner.add(s)
		vault := copyOf(t, s)
		newCluster(t, "rehearsal").takeOver(s)
		if _, err := repository.Prune(t.Context(), before(s, "delete", "points/"+right, func() {
			if byCopy {
				replaceHistory(t, vault, s)
			} else if _, err := owner.addPoint(dyingAt(s, "holds/"), true); err == nil {
				t.Error("the backup succeeded")
			}
		}), nil, keepLast(1)); err == nil {
			t.Error("the prune succeeded")
		}
		must(repository.Prune(t.Context(), s, nil, keepLast(1)))
		must(repository.Open(t.Context(), copyOf(t, s), nil, right))
	}
}

func TestAnInterruptedPruneLosesNoPointThatATakeOverKeeps(t *testing.T) {
	s, owner := newStore(), newCluster(t, "owner")
	right := owner.add(s)
	newCluster(t, "rehearsal").takeOver(s)
	ctx, interrupt := context.WithCancel(t.Context())
	defer interrupt()
	if _, err := repository.Prune(ctx, before(s, "delete", "points/"+right, func() {
		if _, err := owner.addPoint(dyingAt(s, "holds/"), true); err == nil {
			t.Error("the backup succeeded")
		}
		if _, err := repository.Open(t.Context(), s, nil, right); err != nil {
			t.Errorf("the point went before the take-over: %v", err)
		}
		interrupt()
	}), nil, keepLast(1)); err == nil {
		t.Fatal("the prune succeeded")
	}
	must(repository.Open(t.Context(), s, nil, right))
}

func TestAnOustedClusterReturnsOnlyByItsOwnTakeOver(t *testing.T) {
	for _, upgrading := range []bool{false, true} {
		main, owner, ousted := newStore(), newCluster(t, "owner"), newCluster(t, "ousted")
		owner.upgrading, ousted.upgrading = upgrading, upgrading
		owner.add(main)
		vault, unaware := copyOf(t, main), copyOf(t, main)
		ousted.restore(main)
		ousted.add(main)
		replaceHistory(t, vault, main)
		must(repository.Copy(t.Context(), main, vault, nil))
		ousted.upgrading = false
		ousted.add(unaware)
		checkDiverged(t, unaware, main)
		right := ousted.takeOver(main)
		must(repository.Copy(t.Context(), main, vault, nil))
		checkNewest(t, vault, right)
	}
}

func TestAKilledCopysRootThatArrivesAfterATakeOverIsSetAside(t *testing.T) {
	good, owner, rehearsal := newStore(), newCluster(t, "owner"), newCluster(t, "rehearsal")
	owner.add(good)
	main, vault := copyOf(t, good), copyOf(t, good)
	late := rehearsal.takeOver(main)
	rehearsal.add(main)
	root := "points/" + late + ".json"
	if _, err := repository.Copy(t.Context(), main, dyingAt(vault, root), nil); err == nil {
		t.Fatal("the copy succeeded")
	}
	owner.add(good)
	replaceHistory(t, good, vault)
	must(0, vault.Put(t.Context(), root, bytes.NewReader(main.memory.Objects()[root])))
	if !must(repository.ReadState(t.Context(), vault)).SetAside(late) {
		t.Error("the point counts")
	}
}

func TestACopyThatLagsBringsBackAPointThatWasSetAside(t *testing.T) {
	main, owner := newStore(), newCluster(t, "owner")
	owner.add(main)
	vault := copyOf(t, main)
	owner.add(main)
	lagging, ahead := copyOf(t, main), copyOf(t, main)
	replaceHistory(t, vault, main)
	owner.add(main) // so that the first of the two points to be set aside could be of either term
	owner.add(ahead)
	must(repository.Prune(t.Context(), ahead, nil, keepLast(1)))
	replaceHistory(t, ahead, main)
	must(repository.Copy(t.Context(), lagging, main, nil))
	if must(repository.ReadState(t.Context(), main)).SetAside(newest(t, lagging)) {
		t.Error("the point stays set aside")
	}
}
