package repository_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/storage/objstore"
	"github.com/longshore-db/longshore/internal/storage/repository"
)

func TestAStandbysHoldKeepsLaterPointsAndMovesOn(t *testing.T) {
	s, c := newStore(), newCluster(t, "c")
	ids := spaced(5, func() string { return c.add(s) })
	hold := repository.Hold{Kind: repository.FollowHold, Owner: backup.NewID()}
	for _, at := range []int{1, 3} {
		hold = must(hold.MoveTo(t.Context(), s, must(repository.Open(t.Context(), s, nil, ids[at]))))
		pruned := must(repository.Prune(t.Context(), s, nil, keepLast(1)))
		if left := must(repository.IDs(t.Context(), s)); !slices.Equal(left, ids[at:]) || !slices.Equal(pruned.Holds, []repository.Hold{hold}) {
			t.Errorf("a hold on point %d left %v and %v", at, left, pruned.Holds)
		}
	}
}

func TestAHoldIsReleasedWithoutTheRightToList(t *testing.T) {
	s := newStore()
	id := newCluster(t, "c").add(s)
	hold := repository.Hold{Kind: repository.RestoreHold, Owner: backup.NewID(), Point: id}
	unlisted := s.with(func(verb, _ string) error { return map[string]error{"list": objstore.ErrDenied}[verb] })
	must(0, hold.Take(t.Context(), unlisted, must(repository.Open(t.Context(), unlisted, nil, id))))
	if err := hold.Release(t.Context(), unlisted); err != nil || len(namesIn(s, "holds/")) > 0 {
		t.Errorf("the release gave %v, and left %q", err, namesIn(s, "holds/"))
	}
}

func BenchmarkAPruneBesideAMonthOfHolds(b *testing.B) {
	s := newStore()
	id := must(add(b.Context(), s, nil, 0))
	for range 43200 {
		owner := backup.NewID()
		for _, name := range []string{"holds/backup-" + owner + "-1-of-" + id, "holds/released-" + owner + "-1"} {
			must(0, s.Put(b.Context(), name, strings.NewReader("")))
		}
	}
	for b.Loop() {
		must(repository.Prune(b.Context(), s, nil, repository.PruneOptions{DryRun: true}))
	}
}
