package plan

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/dustin/go-humanize"
)

// workingShards is how many shards a node must have room for if it keeps none.
const workingShards = 4

// Deal gives each shard to one node, which reads it and keeps nothing. Only the first of each shard's Replicas is set.
// Nodes get equal counts, and about equal bytes.
func Deal(shards []Shard, nodes []Node) (Placement, error) {
	order := make([]int, len(shards))
	var need int64
	for i, s := range shards {
		order[i], need = i, max(need, workingShards*s.Stored)
	}
	var takers []int32
	for i, n := range nodes {
		if n.Free >= need {
			takers = append(takers, int32(i))
		}
	}
	if len(takers) == 0 {
		return Placement{}, fmt.Errorf("%w: a node needs %s beyond its reserve to work in, and none has that; free some space, or pass a smaller --shard-size",
			ErrNoRoom, humanize.IBytes(uint64(need)))
	}
	slices.SortStableFunc(order, func(a, b int) int { return cmp.Compare(shards[b].Stored, shards[a].Stored) })
	p, bytes := Placement{Replicas: make([]team, len(shards))}, make([]int64, len(nodes))
	for round := range slices.Chunk(order, len(takers)) {
		slices.SortStableFunc(takers, func(a, b int32) int { return cmp.Compare(bytes[a], bytes[b]) })
		for i, shard := range round {
			p.Replicas[shard][0] = takers[i]
			bytes[takers[i]] += shards[shard].Stored
		}
	}
	return p, nil
}
