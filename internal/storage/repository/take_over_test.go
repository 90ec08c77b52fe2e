package repository_test

import (
	"errors"
	"testing"
	"time"

	"github.com/longshore-db/longshore/internal/storage/repository"
)

func TestALateTakeOverOustsNoCloneOfItsCluster(t *testing.T) {
	s, lost := newStore(), newCluster(t, "lost")
	newCluster(t, "former").add(s)
	from := must(repository.ReadState(t.Context(), s)).Owner()
	lost.copyDisks().takeOver(s)
	if err := lost.author(s).TakeOver(t.Context(), s, nil, from); !errors.Is(err, repository.ErrNotOwner) {
		t.Fatalf("the late take-over gave %v", err)
	}
}

func TestATakeOverOfALostHistoryIsPassedOn(t *testing.T) {
	main, owner := newStore(), newCluster(t, "owner")
	owner.add(main)
	vault := copyOf(t, main)
	owner.add(main)
	ahead := copyOf(t, main)
	offsite := rehearse(t, main, "rehearsal", 0)
	remove(t, main, entries(main)...)
	replaceHistory(t, vault, main)
	must(repository.Copy(t.Context(), main, vault, nil))
	checkDiverged(t, offsite, main)
	checkDiverged(t, offsite, vault)
	checkDiverged(t, ahead, vault)
	next := owner.takeOver(vault)
	must(repository.Copy(t.Context(), vault, main, nil))
	checkNewest(t, main, next)
}

func TestTakingARepositoryBackTwiceDisputesBothOwnersPoints(t *testing.T) {
	s, old, next := newStore(), newCluster(t, "old"), newCluster(t, "next")
	old.add(s)
	right := next.takeOver(s)
	mistaken := old.takeOver(s)
	checkDisputed(t, s, right)
	next.takeOver(s)
	checkDisputed(t, s, right, mistaken)
}

// Copies run one way, so the owner's repository never hears that its twin has been ousted.
func TestAnOwnerGoesOnAfterItsTwinIsOusted(t *testing.T) {
	for _, release := range []int{4, 5, 0} {
		main, owner := newStore(), newCluster(t, "owner")
		owner.release = release
		owner.add(main)
		offsite := copyOf(t, main)
		owner.release = 0
		owner.copyDisks().takeOver(offsite)
		replaceHistory(t, main, offsite)
		for range 3 {
			right := owner.add(main)
			must(repository.Copy(t.Context(), main, offsite, nil))
			checkNewest(t, offsite, right)
			owner.terms = new(repository.Terms) // another leader
		}
	}
}

func TestAnOustedClusterReturnsThroughNoPlainCopy(t *testing.T) {
	for _, twin := range []bool{false, true} {
		main, owner, wrong := newStore(), newCluster(t, "owner"), newCluster(t, "rehearsal")
		right := owner.add(main)
		if twin {
			wrong = owner.copyDisks()
		}
		offsite, scratch := copyOf(t, main), copyOf(t, main)
		wrong.takeOver(offsite)
		replaceHistory(t, main, offsite)
		wrong.takeOver(scratch)
		if _, err := repository.Copy(t.Context(), scratch, offsite, nil); !errors.Is(err, repository.ErrDiverged) {
			t.Fatalf("the copy gave %v", err)
		}
		checkNewest(t, offsite, right)
	}
}

// A standby goes on from a vault that lags, whose history then replaces that of the main repository.
func TestAFailbackCanBeCopied(t *testing.T) {
	for _, release := range []int{4, 5, 0} {
		main, first := newStore(), newCluster(t, "first")
		first.release = release
		first.add(main)
		vault := copyOf(t, main)
		first.add(main)
		newCluster(t, "standby").takeOver(vault)
		replaceHistory(t, vault, main)
		first.release = 0
		for i, add := range []func(store) string{first.takeOver, first.add} {
			right := add(vault)
			must(repository.CopyWith(t.Context(), vault, main, nil, repository.CopyOptions{TakeOver: i == 0}))
			checkNewest(t, main, right)
			first.terms = new(repository.Terms)
		}
	}
}

func TestATakeOverRefusesTheTimesOfAllEarlierOwners(t *testing.T) {
	for _, release := range []int{4, 5, 0} {
		s, owner, rehearsal, next := newStore(), newCluster(t, "owner"), newCluster(t, "rehearsal"), newCluster(t, "next")
		owner.release, rehearsal.release, next.release = release, release, release
		ids := spaced(2, func() string { return owner.add(s) })
		ids = append(ids, spaced(1, func() string { return rehearsal.takeOver(s) })...)
		if release == 4 {
			next.takeOver(s)
		} else {
			must(0, next.claim(s)) // its backup fails
		}
		checkTimes(t, s, ids...)
	}
}

func TestAnOverlapLastsUntilTheNextOwnersFirstPoint(t *testing.T) {
	s, owner, heir := newStore(), newCluster(t, "owner"), newCluster(t, "next")
	spaced(2, func() string { return owner.add(s) })
	must(0, heir.claim(s))
	time.Sleep(2 * time.Millisecond)
	between := time.Now()
	for range 2 {
		if found, err := repository.Find(t.Context(), s, nil, repository.Choice{AsOf: between}); err == nil {
			t.Errorf("a time after the take-over gave %s", found.ID)
		}
		time.Sleep(2 * time.Millisecond)
		first := heir.add(s)
		if found := must(repository.Find(t.Context(), s, nil, repository.Choice{AsOf: repository.TimeOf(first)})); found.ID != first {
			t.Errorf("the time of %s gave %s", first, found.ID)
		}
	}
}

func TestNoAdviceNamesADisputedPoint(t *testing.T) {
	s, owner := newStore(), newCluster(t, "owner")
	right := owner.add(s)
	drill := newCluster(t, "rehearsal").takeOver(s)
	newest := owner.takeOver(s)
	if seen, contested, err := repository.LastSeen(t.Context(), s, nil, "*", newest); seen != right || !contested || err != nil {
		t.Errorf("the tables were last seen at %s, and the rehearsal's point is %s", seen, drill)
	}
}
