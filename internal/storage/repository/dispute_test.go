package repository_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/longshore-db/longshore/internal/storage/repository"
)

// checkTimes checks that each point's time chooses it, or is refused if the point is among the disputed ones.
func checkTimes(t *testing.T, s store, disputed ...string) {
	t.Helper()
	for _, id := range must(repository.IDs(t.Context(), s)) {
		b, err := repository.Choose(t.Context(), s, nil, repository.Choice{AsOf: repository.TimeOf(id)})
		if !slices.Contains(disputed, id) {
			if err != nil || b.Point.ID != id {
				t.Errorf("its time does not choose point %s: %v", id, err)
			}
		} else if err == nil || !strings.Contains(err.Error(), "--point "+id) {
			t.Errorf("the time of the disputed point %s gave %v", id, err)
		}
	}
	for _, id := range disputed {
		must(repository.Choose(t.Context(), s, nil, repository.Choice{ID: id}))
	}
}

func TestATakeOverDisputesThePointsOfTheOwnersThatItPassesOver(t *testing.T) {
	for _, kind := range []string{"restored", "copied disks", "owner replaced", "no history yet"} {
		t.Run(kind, func(t *testing.T) {
			s, owner, rehearsal := newStore(), newCluster(t, "owner"), newCluster(t, "rehearsal")
			owner.upgrading = kind == "no history yet"
			rehearsal.upgrading = owner.upgrading
			first := owner.add(s)
			if rehearsal.restore(s); kind == "copied disks" {
				rehearsal = owner.copyDisks()
			}
			rehearsed := []string{rehearsal.add(s), rehearsal.add(s)}
			owner.isRefused(s)
			if owner.upgrading = false; kind == "owner replaced" {
				owner = newCluster(t, "next")
				owner.restored = []string{first}
			}
			checkNewest(t, s, owner.takeOver(s))
			for _, s := range []store{s, copyOf(t, s)} {
				checkTimes(t, s, rehearsed...)
				if pruned := must(repository.Prune(t.Context(), s, nil, keepLast(2))); len(pruned.Points) > 0 {
					t.Errorf("a prune deleted %v", pruned.Points)
				}
				must(repository.Prune(t.Context(), s, nil, keepLast(1)))
				if pruned := must(repository.Prune(t.Context(), s, nil, keepLast(1))); pruned.Kept != 1 {
					t.Errorf("%d points stay for good", pruned.Kept)
				}
			}
		})
	}
}

func TestASuccessionDisputesNoPoint(t *testing.T) {
	s, old, next := newStore(), newCluster(t, "old"), newCluster(t, "next")
	old.add(s)
	next.restore(s)
	old.add(s)
	old.terms = new(repository.Terms) // another leader
	old.add(s)
	next.takeOver(s)
	checkTimes(t, s)
	old.restore(s)
	old.takeOver(s)
	checkTimes(t, s)
	newCluster(t, "empty").takeOver(s)
	checkTimes(t, s)
}

func TestTakingARepositoryBackEndsTheDisputeOfOnesOwnPoints(t *testing.T) {
	s, old, next := newStore(), newCluster(t, "old"), newCluster(t, "next")
	old.add(s)
	next.restore(s)
	right := next.add(s)
	mistaken := old.takeOver(s)
	checkTimes(t, s, right)
	next.takeOver(s)
	checkTimes(t, s, mistaken)
}
