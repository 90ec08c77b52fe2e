package repository_test

import (
	"slices"
	"testing"

	"github.com/longshore-db/longshore/internal/storage/repository"
	"github.com/longshore-db/longshore/internal/storage/repository/repositorytest"
)

func TestThePointBeforeARecoveryOutlastsTheHistory(t *testing.T) {
	for _, byCopy := range []bool{false, true} {
		ctx, s, c := t.Context(), newStore(), newCluster(t, "c")
		c.add(s)
		vault := copyOf(t, s)
		last, author := c.add(s), c.author(s)
		author.Recovered = 5
		must(repositorytest.AddBy(ctx, s, author, version(1)))
		remove(t, s, entries(s)...)
		if byCopy {
			replaceHistory(t, vault, s)
		}
		later := c.takeOver(s)
		c.add(s)
		pruned := must(repository.Prune(ctx, s, nil, keepLast(1)))
		if !slices.Contains(pruned.Former, last) || !slices.Equal(pruned.Points, []string{later}) {
			t.Fatalf("the prune gave %+v, and should keep %s and delete %s; by a copy: %v", pruned, last, later, byCopy)
		}
		named := keepLast(1)
		named.Delete = pruned.Former
		if pruned = must(repository.Prune(ctx, s, nil, named)); pruned.Kept != 1 {
			t.Errorf("with those points named, the prune gave %+v", pruned)
		}
	}
}
