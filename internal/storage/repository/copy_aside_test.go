package repository_test

import (
	"errors"
	"slices"
	"testing"

	"github.com/longshore-db/longshore/internal/storage/repository"
)

func TestACopyBringsThePointsThatAreSetAside(t *testing.T) {
	ctx, main, a, b := t.Context(), newStore(), newCluster(t, "a"), newCluster(t, "b")
	a.add(main)
	offsite := copyOf(t, main)
	aside := b.takeOver(offsite)
	newest := a.add(main)
	must(repository.CopyWith(ctx, main, offsite, nil, repository.CopyOptions{TakeOver: true}))

	moved := copyOf(t, offsite)
	must(repository.Prune(ctx, moved, nil, keepLast(1)))
	if !restorable(ctx, moved, aside) || !must(repository.ReadState(ctx, moved)).SetAside(aside) {
		t.Errorf("the copy has %v, and should have %s set aside", must(repository.IDs(ctx, moved)), aside)
	}
	checkNewest(t, moved, newest)
	checkRefuses(t, moved, repository.TimeOf(aside))

	// It reaches a repository that is in use as well, whose owner goes on.
	must(repository.Copy(ctx, offsite, main, nil))
	checkNewest(t, main, a.add(main))
	if !must(repository.ReadState(ctx, main)).SetAside(aside) || !slices.Contains(must(repository.IDs(ctx, main)), aside) {
		t.Errorf("the owner's repository has not set %s aside", aside)
	}
}

func TestACopyOntoItselfIsRefused(t *testing.T) {
	s, _ := filled(t, nil, 1)
	if _, err := repository.Copy(t.Context(), s, s, nil); !errors.Is(err, repository.ErrOntoItself) {
		t.Errorf("the copy gave %v", err)
	}
	checkTidy(t, s, nil)
}

func TestACopyMendsADamagedRoot(t *testing.T) {
	ctx, from := t.Context(), newStore()
	id := must(addTable(ctx, from, "orders"))
	whole, name := copyOf(t, from), "points/"+id+".json"
	for i := 0; i < len(whole.memory.Objects()[name]); i += 7 {
		to := clone(ctx, whole)
		if to.memory.Objects()[name][i] ^= 1; restorable(ctx, to, id) {
			continue
		}
		if _, err := repository.Copy(ctx, from, to, nil); err != nil || !restorable(ctx, to, id) {
			t.Errorf("with damage at byte %d of the root, the copy gave %v", i, err)
		}
	}
}
