package pb

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestAUnionOfShardSetsHasExactlyTheirIDs(t *testing.T) {
	const limit = 40
	random := rand.New(rand.NewPCG(1, 2))
	for range 200 {
		var set *ShardSet
		var all []uint64
		for range random.IntN(4) {
			var ids []uint64
			for range random.IntN(20) {
				ids = append(ids, random.Uint64N(limit))
			}
			set, all = set.Union(ShardSetOf(ids...)).Union(nil), append(all, ids...)
		}
		for id := range uint64(limit + 2) {
			if set.Has(id) != slices.Contains(all, id) {
				t.Fatalf("%v is wrong about %d of %v", set, id, all)
			}
		}
	}
}
