package manifest

import (
	"fmt"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/base/units"
	"github.com/longshore-db/longshore/internal/plan"
)

// notableSize spares the operator a note about shards that are all modest.
const notableSize = 16 << 20

// Summary describes a plan for the operator. Its notes explain every way in
// which the plan falls short of a compact, balanced and zone-safe cluster.
func Summary(m *Manifest, nodes []plan.Node, placement plan.Placement) *api.Plan {
	p := &api.Plan{
		Point:       m.Point,
		Tables:      int64(len(m.Tables)),
		Shards:      int64(len(m.Split.Shards)),
		SmallShards: int64(m.Split.SmallShards()),
		ShardSize:   m.Split.ShardSize,
		Nodes:       int32(len(nodes)),
		DoubledUp:   int64(placement.DoubledUp),
		Balance: &api.Balance{
			ReplicaSkew: placement.ReplicaSkew, LeaderSkew: placement.LeaderSkew, ByteSkew: placement.ByteSkew,
		},
	}
	needed := make([]int64, len(nodes))
	var largest int64
	for i, shard := range m.Split.Shards {
		p.Files += shard.Files
		p.Bytes += shard.Stored
		largest = max(largest, shard.Stored)
		for _, node := range placement.Replicas[i] {
			needed[node] += shard.Stored
		}
	}
	for i, node := range nodes {
		if i == 0 || node.Free-needed[i] < p.DiskFree-p.DiskNeeded {
			p.DiskNeeded, p.DiskFree = needed[i], node.Free
		}
	}

	note := func(applies bool, format string, args ...any) {
		if applies {
			p.Notes = append(p.Notes, fmt.Sprintf(format, args...))
		}
	}
	note(m.Scope != "", "%s", m.Scope)
	note(m.Missing.Count > 0, "the backup is partial: it lacks %v", m.Missing)
	note(p.SmallShards > 0 && p.Shards == 1, "the selected tables hold under 1 MiB, so their one shard is small")
	note(p.SmallShards == 1 && p.Shards > 1,
		"one shard is small: its tables hold under 1 MiB together, and every other table spans shards")
	note(p.Shards < int64(len(nodes)) && !plan.EvenCount(len(m.Split.Shards), len(nodes)),
		"there are too few shards to give every node a leader: a shard holds at least 1 MiB, and whole files")
	note(largest > 2*max(m.Split.ShardSize, notableSize), "the largest shard holds %s, because shards are cut only between files", units.BinarySize(largest))
	note(placement.DoubledUp > 0, "%s shards have more than one replica in a zone, because the zones are too few or too uneven",
		units.Count(placement.DoubledUp))
	note(placement.OneZone > 0, "%s shards have all their replicas in one zone, because the others cannot hold a copy; add nodes to them",
		units.Count(placement.OneZone))
	return p
}
