package plan

import (
	"cmp"
	"slices"
	"testing"

	"github.com/longshore-db/longshore/internal/base/slowtest"
)

// Tables that are wanted first are ready when their busiest node is, however few shards they would usually fill.
func TestFirstTablesLieEvenly(t *testing.T) {
	slowtest.SkipIfShort(t)
	for _, n := range []int{6, 30, 150} {
		for _, rank := range []int{0, 1, 5} {
			m := heavyTailed(uint64(rank), 2000, 100_000, 60e9)
			bySize := slices.SortedFunc(slices.Values(m.tables), func(a, b Table) int { return cmp.Compare(b.Stored, a.Stored) })
			m.tables[slices.Index(m.tables, bySize[rank])].Rank = 1
			split := m.split(Options{Nodes: n})
			p := place(t, split.Shards, evenZones(n, 3))
			first := make([]int64, n)
			for i, team := range p.Replicas {
				for _, node := range team {
					first[node] += split.Shards[i].Stored * int64(split.Shards[i].Rank)
				}
			}
			if skew(first) > 1.15 || p.ByteSkew > 1.05 || split.SmallShards() > 0 {
				t.Errorf("%d nodes, rank %d: the first table's skew is %.2f and all bytes' %.2f, with %d small shards",
					n, rank, skew(first), p.ByteSkew, split.SmallShards())
			}
		}
	}
}
