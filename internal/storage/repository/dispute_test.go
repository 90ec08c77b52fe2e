package repository_test

import (
	"bytes"
	"errors"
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
	some := newCluster(t, "some tables")
	some.partly = []string{newest(t, s)}
	some.takeOver(s)
	checkTimes(t, s)
}

func TestAStrangersTakeOverDisputesEveryOwnerButTheFirst(t *testing.T) {
	s := newStore()
	newCluster(t, "owner").add(s)
	rehearsed := newCluster(t, "rehearsal").takeOver(s)
	checkTimes(t, s)
	newCluster(t, "stranger").takeOver(s)
	checkTimes(t, s, rehearsed)
}

func TestATakeOverThatCannotRecordItsDisputeIsRefused(t *testing.T) {
	s, owner, rehearsal := newStore(), newCluster(t, "owner"), newCluster(t, "rehearsal")
	owner.upgrading, rehearsal.upgrading = true, true
	owner.add(s)
	rehearsal.takeOver(s)
	if _, err := owner.addPoint(s, true); !errors.Is(err, repository.ErrNotOwner) || !strings.Contains(err.Error(), "upgrade finish") {
		t.Fatalf("the take-over gave %v", err)
	}
}

func TestAnEarlierReleasesTakeOverDisputesPointsToo(t *testing.T) {
	s, owner, rehearsal := newStore(), newCluster(t, "owner"), newCluster(t, "rehearsal")
	owner.upgrading, rehearsal.upgrading = true, true
	owner.add(s)
	undisturbed := copyOf(t, s)
	rehearsed := rehearsal.takeOver(s)
	owner.add(undisturbed)
	for name, data := range undisturbed.memory.Objects() { // that release stores the point, and nothing else
		if err := s.Put(t.Context(), name, bytes.NewReader(data)); err != nil {
			t.Fatal(err)
		}
	}
	checkTimes(t, s, rehearsed)
	if pruned := must(repository.Prune(t.Context(), s, nil, keepLast(2))); len(pruned.Points) > 0 {
		t.Errorf("a prune deleted %v", pruned.Points)
	}
	pruned, offsite := copyOf(t, s), copyOf(t, s)
	owner.upgrading = false
	owner.add(s)
	checkTimes(t, s, rehearsed)

	// A copy that was pruned before it got its history knows no dispute.
	must(repository.Prune(t.Context(), pruned, nil, keepLast(1)))
	must(repository.Prune(t.Context(), pruned, nil, keepLast(1)))
	owner.add(pruned)
	unaware := copyOf(t, pruned)
	must(repository.Copy(t.Context(), offsite, pruned, nil))
	checkTimes(t, pruned, rehearsed)
	must(repository.Copy(t.Context(), unaware, offsite, nil))
	checkTimes(t, offsite, rehearsed)
}

func TestALateTakeOverOustsNoCloneOfItsCluster(t *testing.T) {
	s, lost := newStore(), newCluster(t, "lost")
	newCluster(t, "former").add(s)
	clone := lost.copyDisks()
	lost.takeOverFrom = must(must(repository.ReadState(t.Context(), s)).Owner(t.Context(), s, nil))
	clone.takeOver(s)
	if _, err := lost.addPoint(s, true); !errors.Is(err, repository.ErrNotOwner) {
		t.Fatalf("the late take-over gave %v", err)
	}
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

func TestATakeOverGoesBackToAPointThatHasBeenPruned(t *testing.T) {
	s, next := newStore(), newCluster(t, "next")
	newCluster(t, "lost").add(s)
	next.restore(s)
	rehearsed := newCluster(t, "rehearsal").takeOver(s)
	must(repository.Prune(t.Context(), s, nil, keepLast(1)))
	next.takeOver(s)
	checkTimes(t, s, rehearsed)
}

func TestARottenRootGivesARepositoryWithNoHistoryToNobody(t *testing.T) {
	s, owner := newStore(), newCluster(t, "owner")
	owner.upgrading = true
	owner.added = owner.add(s)
	if err := s.Put(t.Context(), "points/"+owner.added+".json", strings.NewReader("rot")); err != nil {
		t.Fatal(err)
	}
	newCluster(t, "stranger").isRefused(s)
	checkNewest(t, s, owner.add(s))
}

func TestATakeOverGoesBackToTheOldestDataThatItsClusterHas(t *testing.T) {
	s, next := newStore(), newCluster(t, "next")
	newCluster(t, "lost").add(s)
	next.restore(s)
	rehearsed := newCluster(t, "rehearsal").takeOver(s)
	next.restore(s)
	next.isRefused(s)
	next.takeOver(s)
	checkTimes(t, s, rehearsed)
}
