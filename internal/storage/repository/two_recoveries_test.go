package repository_test

import (
	"slices"
	"testing"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/storage/repository"
	"github.com/longshore-db/longshore/internal/storage/repository/repositorytest"
)

// Each order has the points x and y, cut in lower case and stored in upper case, and the recoveries 1 and 2.
func TestEachOfTwoRecoveriesKeepsThePointBeforeIt(t *testing.T) {
	for _, order := range []string{"xX1yY2", "xX1y2Y", "x1XyY2", "x1Xy2Y", "x1yXY2", "x1yYX2", "x1yX2Y", "x1yY2X", "x1y2XY", "x1y2YX"} {
		ctx, s, c := t.Context(), newStore(), newCluster(t, "c")
		c.add(s)
		type job struct {
			folder, id string
			root       []byte
			recovered  uint64 // at its cut
		}
		var running []*job
		var recovered uint64
		addition := func(j *job) repository.Addition {
			a := repository.Addition{Store: s, Author: c.author(s), Folder: j.folder, Attempt: 1}
			a.Author.Recovered = recovered
			for _, other := range slices.Backward(running) {
				if other.recovered < recovered {
					a.Author.Unstored = max(a.Author.Unstored, other.id)
					if len(running) > 1 {
						a.EndsTenure = other.id
					}
				}
			}
			return a
		}
		x, y := &job{folder: backup.NewID()}, &job{folder: backup.NewID()}
		for _, step := range order {
			switch j := map[rune]*job{'x': x, 'X': x, 'y': y, 'Y': y}[step]; step {
			case 'x', 'y':
				point, root := cutPoint(t, addition(j))
				j.id, j.root, j.recovered = point.ID, root, recovered
				running = append(running, j)
			case 'X', 'Y':
				must(addition(j).Commit(ctx, j.id, "", j.root))
				must(0, addition(j).Release(ctx))
				running = slices.DeleteFunc(running, func(other *job) bool { return other == j })
			default:
				recovered += 5
			}
		}
		must(repositorytest.AddAs(ctx, s, addition(x).Author, 0, version(1)))
		if pruned := must(repository.Prune(ctx, s, nil, keepLast(1))); !slices.Equal(pruned.Former, []string{x.id, y.id}) {
			t.Errorf("after %s the prune kept %v, and should keep %s and %s", order, pruned.Former, x.id, y.id)
		}
	}
}
