package repository_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"io/fs"
	"testing"

	"github.com/longshore-db/longshore/internal/storage/repository"
)

func replaceHistory(t *testing.T, from, to store) {
	must(repository.CopyWith(t.Context(), from, to, nil, repository.CopyOptions{TakeOver: true}))
}

// rehearse has a new cluster add a point, and returns a copy that has it.
func rehearse(t *testing.T, s store, id string, release int) store {
	c := newCluster(t, id)
	c.release = release
	c.takeOver(s)
	return copyOf(t, s)
}

func TestNoOtherCopyUndoesACopysTakeOver(t *testing.T) {
	for _, release := range []int{4, 5, 0} {
		for _, sameCluster := range []bool{false, true} {
			main, owner, wrong := newStore(), newCluster(t, "owner"), newCluster(t, "rehearsal")
			if owner.release, wrong.release = release, release; sameCluster {
				wrong = owner
			}
			right := owner.add(main)
			vault := copyOf(t, main)
			rejected := wrong.takeOver(main)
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
			offsite := rehearse(t, main, "first", 0)
			switch first {
			case "sideways":
				rehearse(t, source, "other", 0)
			case "unrelated":
				source = newStore()
				newCluster(t, "other").add(source)
			case "of a lost history":
				remove(t, main, entries(main)...)
			}
			replaceHistory(t, source, main)
			later := rehearse(t, main, "second", 0)
			replaceHistory(t, vault, main)
			checkDiverged(t, offsite, main)
			checkDiverged(t, later, main)
			checkNewest(t, main, right)
		})
	}
}

func TestEveryCopyPassesATakeOverOn(t *testing.T) {
	for _, release := range []int{4, 5, 0} {
		main, owner := newStore(), newCluster(t, "owner")
		owner.release = release
		owner.add(main)
		lagging := copyOf(t, main)
		owner.add(main)
		vault := copyOf(t, main)
		offsite := rehearse(t, main, "rehearsal", release)
		replaceHistory(t, vault, main)
		must(repository.Copy(t.Context(), main, vault, nil))
		must(repository.Copy(t.Context(), vault, lagging, nil))
		checkDiverged(t, offsite, vault)
		checkDiverged(t, offsite, lagging)
		owner.release = 0
		next := owner.takeOver(vault)
		must(repository.Copy(t.Context(), vault, main, nil))
		checkNewest(t, main, next)
	}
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
		owner.takeOver(main)
	}))
	if !must(repository.ReadState(t.Context(), main)).SetAside(late) {
		t.Error("the point counts")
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
	lagging := copyOf(t, main)
	owner.add(main)
	ahead := copyOf(t, main)
	replaceHistory(t, vault, main)
	must(repository.Prune(t.Context(), ahead, nil, keepLast(1)))
	replaceHistory(t, ahead, main)
	must(repository.Copy(t.Context(), lagging, main, nil))
	if must(repository.ReadState(t.Context(), main)).SetAside(newest(t, lagging)) {
		t.Error("the point stays set aside")
	}
}

func TestACopyThatWasPrunedBeforeItHadAHistoryForgetsNoDispute(t *testing.T) {
	s, owner, rehearsal := newStore(), newCluster(t, "owner"), newCluster(t, "rehearsal")
	owner.release, rehearsal.release = 4, 4
	first, rehearsed := owner.add(s), rehearsal.add(s)
	owner.add(s)
	offsite := copyOf(t, s)
	remove(t, s, "points/"+first+".json", "points/"+rehearsed+".json")
	owner.release = 0
	owner.add(s)
	unaware := copyOf(t, s)
	must(repository.Copy(t.Context(), offsite, s, nil))
	checkDisputed(t, s, rehearsed)
	must(repository.Copy(t.Context(), unaware, offsite, nil))
	checkDisputed(t, offsite, rehearsed)
}

// An unconditionalStore replaces an object where it should refuse.
type unconditionalStore struct{ store }

func (s unconditionalStore) PutNew(ctx context.Context, name string, body io.ReadSeeker) error {
	return s.Put(ctx, name, body)
}

func TestACopyRefusesAStoreWithoutConditionalWrites(t *testing.T) {
	from, _ := filled(t, nil, 1)
	to := newStore()
	if _, err := repository.Copy(t.Context(), from, unconditionalStore{to}, nil); !errors.Is(err, fs.ErrInvalid) || len(to.memory.Objects()) > 1 {
		t.Errorf("the copy gave %v, and left %v", err, namesIn(to, ""))
	}
}
