package plan

import (
	"testing"

	"pgregory.net/rapid"
)

func TestDoublesUpOnlyWhereTheBalanceBoundForcesIt(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		least := rapid.IntRange(1, 50).Draw(t, "least")
		sizes := rapid.SliceOfN(rapid.IntRange(least, least+1+least/2), 3, 4).Draw(t, "zones")
		nodes := zonesOfSizes(sizes...)
		shards := rapid.IntRange(1, 12*len(nodes)).Draw(t, "shards")
		most := max(ceilDiv(Copies*shards, len(nodes)), 5*Copies*shards/(4*len(nodes)))
		apart := 0 // replicas that can be placed with no two of a shard in a zone
		for _, size := range sizes {
			apart += min(shards, size*most)
		}
		p := place(t, equalShards(shards), nodes)
		if checkP5(t, nodes); apart >= Copies*shards && p.DoubledUp > 0 {
			t.Fatalf("%d shards are doubled up", p.DoubledUp)
		}
	})
}
