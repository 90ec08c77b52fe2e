package repository_test

import (
	"errors"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/longshore-db/longshore/internal/base/knownbug"
	"github.com/longshore-db/longshore/internal/base/slowtest"
	"github.com/longshore-db/longshore/internal/storage/repository"
)

// killPrune has a prune die with its deletions of roots on their way, and returns a function that lets some arrive.
func killPrune(t *testing.T, s store) (arrive func(ids ...string)) {
	dying := s.with(func(verb, name string) error {
		if verb == "delete" && strings.HasPrefix(name, "points/") {
			return errKilled
		}
		return s.before(verb, name)
	})
	if _, err := repository.Prune(t.Context(), dying, nil, keepLast(1)); !errors.Is(err, errKilled) {
		t.Fatalf("the prune gave %v", err)
	}
	return func(ids ...string) {
		for _, id := range ids {
			remove(t, s, "points/"+id+".json")
		}
	}
}

func TestTheNextPrunePutsBackWhatAKilledOneDeletedAfterATakeOver(t *testing.T) {
	for _, kind := range []string{"by a backup", "by a copy", "no history yet", "a prune between", "a notice"} {
		t.Run(kind, func(t *testing.T) {
			s, owner, rehearsal := newStore(), newCluster(t, "owner"), newCluster(t, "rehearsal")
			owner.upgrading, rehearsal.upgrading = kind == "no history yet", kind == "no history yet"
			right := []string{owner.add(s), owner.add(s)}
			vault := copyOf(t, s)
			rehearsal.takeOver(s)
			arrive := killPrune(t, s)
			if owner.upgrading = false; kind == "by a copy" {
				replaceHistory(t, vault, s)
			} else if _, err := owner.addPoint(dyingAt(s, "holds/"), true); !errors.Is(err, errKilled) {
				t.Fatalf("the backup gave %v", err)
			}
			switch kind {
			case "a prune between":
				must(repository.Prune(t.Context(), s, nil, keepLast(2)))
			case "a notice": // as an interrupted prune leaves
				must(0, s.Put(t.Context(), "holds/prune-0123456789abcdef-0", strings.NewReader("points/"+right[1]+".json\n")))
			}
			arrive(right...)
			dryRun := keepLast(2)
			if dryRun.DryRun = true; must(repository.Prune(t.Context(), s, nil, dryRun)).Objects > 0 || len(must(repository.IDs(t.Context(), s))) != 1 {
				t.Error("a dry run would delete data, or has stored a root")
			}
			must(repository.Prune(t.Context(), s, nil, keepLast(2)))
			if !restorable(t.Context(), s, right[0]) || !restorable(t.Context(), s, right[1]) {
				t.Error("a point is lost")
			}
		})
	}
}

func TestAPrunePutsBackNoPointOfAReplacedHistory(t *testing.T) {
	s, owner := newStore(), newCluster(t, "owner")
	first := owner.add(s)
	vault, twin := copyOf(t, s), owner.copyDisks()
	foreign := twin.add(s)
	aside := twin.add(s)
	killPrune(t, s)(first, foreign)
	second := owner.add(vault)
	replaceHistory(t, vault, s)
	must(repository.Prune(t.Context(), s, nil, keepLast(9)))
	if ids := must(repository.IDs(t.Context(), s)); !slices.Equal(ids, []string{first, aside, second}) {
		t.Errorf("the points are %v", ids)
	}
	must(repository.Prune(t.Context(), s, nil, keepLast(1)))
	checkTidy(t, s, nil)
}

func TestOnePruneFinishesTheWorkOfAKilledOne(t *testing.T) {
	s, c := newStore(), newCluster(t, "c")
	ids := []string{c.add(s), c.add(s), c.add(s)}
	killPrune(t, s)(ids[0])
	if pruned := must(repository.Prune(t.Context(), s, nil, keepLast(1))); pruned.Kept != 1 || len(pruned.Holds) > 0 {
		t.Errorf("the prune gave %+v", pruned)
	}
	checkTidy(t, s, nil)
}

func TestAnOvertakenPruneThatDiesAtAnyRequestLosesNoPoint(t *testing.T) {
	slowtest.SkipIfShort(t)
	for life, died := int64(0), true; died; life++ {
		s, owner := newStore(), newCluster(t, "owner")
		right := owner.add(s)
		newCluster(t, "rehearsal").takeOver(s)
		var since atomic.Int64 // requests, from the root's deletion on
		_, err := repository.Prune(t.Context(), s.with(func(verb, name string) error {
			if verb == "delete" && name == "points/"+right+".json" {
				_, _ = owner.addPoint(dyingAt(s, "holds/"), true) // it has taken over by then
				since.Store(1)
			} else if since.Load() > 0 && since.Add(1) > life+1 {
				return errKilled
			}
			return nil
		}), nil, keepLast(1))
		next := keepLast(1)
		for _, h := range must(repository.Holds(t.Context(), s)) {
			next.Release = append(next.Release, h.String())
		}
		must(repository.Prune(t.Context(), s, nil, next))
		if died = since.Load() > life+1; err == nil || !restorable(t.Context(), s, right) {
			t.Fatalf("after %d requests the prune gave %v, and the point is lost", life, err)
		}
	}
}

func TestAPruneGoesOnIfAStoreTakesNothingUntilARootIsDeleted(t *testing.T) {
	for _, overtaken := range []bool{false, true} {
		s, owner := newStore(), newCluster(t, "owner")
		right := owner.add(s)
		vault := copyOf(t, s)
		newCluster(t, "rehearsal").takeOver(s)
		var freed atomic.Bool
		_, err := repository.Prune(t.Context(), s.with(func(verb, name string) error {
			if verb == "delete" && strings.HasPrefix(name, "points/") && !freed.Swap(true) && overtaken {
				replaceHistory(t, vault, s)
			}
			return map[bool]error{true: syscall.ENOSPC}[verb == "put" && !freed.Load()]
		}), nil, keepLast(1))
		if (err != nil) != overtaken || slices.Contains(must(repository.IDs(t.Context(), s)), right) != overtaken {
			t.Errorf("with overtaken %v, the prune gave %v", overtaken, err)
		}
	}
}

func TestNoSavedRootsPileUpUnderARetentionPolicy(t *testing.T) {
	s, c := newStore(), newCluster(t, "c")
	c.add(s)
	c.add(s)
	if pruned := must(repository.Prune(t.Context(), retaining(s, s.memory.Objects()), nil, keepLast(1))); len(pruned.Points) != 1 || len(namesIn(s, "holds/saved")) > 0 {
		t.Errorf("the prune gave %+v, and left %v", pruned, namesIn(s, "holds/"))
	}
}

func TestAKilledPruneUnderARetentionPolicyLosesNoPointThatATakeOverKeeps(t *testing.T) {
	s := newStore()
	right := newCluster(t, "owner").add(s)
	vault := copyOf(t, s)
	newCluster(t, "rehearsal").takeOver(s)
	arrive := killPrune(t, retaining(s, s.memory.Objects()))
	replaceHistory(t, vault, s)
	arrive(right)
	must(repository.Prune(t.Context(), s, nil, keepLast(1)))
	_, err := repository.Open(t.Context(), s, nil, right)
	knownbug.Expect(t, "A killed prune that could not save its roots can delete a point that a take-over keeps", repository.ErrNoPoint.Error(), err)
}
