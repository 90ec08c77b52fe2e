package pb

import (
	"cmp"
	"slices"
)

// Has reports whether id is in the set. Nil is the empty set.
func (s *ShardSet) Has(id uint64) bool {
	i, found := slices.BinarySearch(s.GetEdges(), id)
	return found == (i%2 == 0)
}

// ShardSetOf returns the set of the given ids.
func ShardSetOf(ids ...uint64) *ShardSet {
	var runs [][]uint64
	for _, id := range ids {
		runs = append(runs, []uint64{id, id + 1})
	}
	return joinRuns(runs)
}

// Union returns the ids that are in either set, and changes neither.
func (s *ShardSet) Union(o *ShardSet) *ShardSet {
	if o == nil {
		return s
	}
	return joinRuns(slices.Collect(slices.Chunk(slices.Concat(s.GetEdges(), o.Edges), 2)))
}

func joinRuns(runs [][]uint64) *ShardSet {
	slices.SortFunc(runs, func(a, b []uint64) int { return cmp.Compare(a[0], b[0]) })
	var edges []uint64
	for _, run := range runs {
		if last := len(edges) - 1; last > 0 && run[0] <= edges[last] {
			edges[last] = max(edges[last], run[1])
		} else {
			edges = append(edges, run...)
		}
	}
	return &ShardSet{Edges: edges}
}
