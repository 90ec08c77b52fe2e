package repository_test

import (
	"slices"
	"testing"

	"github.com/longshore-db/longshore/backup"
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
