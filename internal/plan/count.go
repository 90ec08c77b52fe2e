package plan

import "slices"

// EvenCount reports whether so many shards can lie on the nodes with no node
// above 1.25 times the mean, of replicas or of leaders. Five shards on four
// nodes cannot: one node leads two, against a mean of 1.25.
func EvenCount(shards, nodes int) bool {
	fits := func(n int) bool { return 4*ceilDiv(n, nodes)*nodes <= 5*n }
	return nodes == 0 || fits(shards) && fits(Copies*shards)
}

// evenCountWithin returns the largest even count up to shards, or 0.
func evenCountWithin(shards, nodes int) int {
	for shards > 0 && !EvenCount(shards, nodes) {
		shards--
	}
	return shards
}

// mergeToEvenCount merges the lightest neighbours until the count is even. It
// changes nothing if that would take a shard past bound. Only counts under four
// per node are ever uneven, which keeps the search short.
func mergeToEvenCount(shards []Shard, nodes int, bound int64) []Shard {
	want := evenCountWithin(len(shards), nodes)
	if want == 0 || want == len(shards) {
		return shards
	}
	merged := slices.Clone(shards)
	for len(merged) > want {
		best, lightest := -1, bound+1
		for i := range len(merged) - 1 {
			a, b := &merged[i], &merged[i+1]
			joinable := a.FirstTable == b.FirstTable || wholeTables(*a, *b)
			if joinable && a.Stored+b.Stored < lightest {
				best, lightest = i, a.Stored+b.Stored
			}
		}
		if best < 0 {
			return shards
		}
		merged = slices.Replace(merged, best, best+2, join(merged[best], merged[best+1]))
	}
	return merged
}

// joinSmall gives a small shard to a neighbour of whole tables, if it has one.
// That happens when merging has made a table whole again.
// It works in place: nothing can interrupt one copy of a million shards into new memory, so that could stop the process for seconds.
func joinSmall(shards []Shard) (_ []Shard, ok bool) {
	for i := range len(shards) - 1 {
		if a, b := shards[i], shards[i+1]; (a.Small() || b.Small()) && wholeTables(a, b) {
			return slices.Replace(shards, i, i+2, join(a, b)), true
		}
	}
	return shards, false
}

// wholeTables reports whether two shards hold whole tables that may share a shard.
func wholeTables(a, b Shard) bool { return !a.Piece && !b.Piece && a.Group == b.Group }

// join makes one shard of two pieces of a table, or of two runs of whole tables.
func join(a, b Shard) Shard {
	a.Tables = b.FirstTable + b.Tables - a.FirstTable
	a.Files += b.Files
	a.Stored += b.Stored
	a.Logical += b.Logical
	a.Rank = max(a.Rank, b.Rank)
	a.EndKey = b.EndKey
	if a.StartKey == nil && a.EndKey == nil {
		a.Piece, a.FirstFile = false, 0
	}
	return a
}
