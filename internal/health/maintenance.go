package health

import (
	"maps"
	"slices"
	"time"

	"github.com/longshore-db/longshore/internal/catalog"
	"github.com/longshore-db/longshore/internal/pb"
)

// Maintenance returns how much is left of an active node's announced maintenance, or zero.
func (v *View) Maintenance(node string) time.Duration {
	if n := v.Node(node); n.MaintenanceUntilMs != 0 && n.State == pb.NodeRecord_ACTIVE {
		return max(0, time.UnixMilli(n.MaintenanceUntilMs).Sub(v.Now))
	}
	return 0
}

// AtRiskWithout counts the sealed shards that would lack a majority if a node stopped, and names the
// other nodes that they cannot count on: those whose replicas do not run, and those under maintenance.
func (v *View) AtRiskWithout(node string) (shards int64, others []string) {
	names := map[string]bool{}
	for id := range v.Holding(node).Shards {
		s := v.Shard(id)
		if s.State != pb.Shard_SEALED {
			continue
		}
		holders := slices.DeleteFunc(v.Holders(s), func(r *pb.Replica) bool { return r.Node == node })
		unsure := slices.DeleteFunc(slices.Clone(holders), func(r *pb.Replica) bool { return v.Runs(s, r) && v.Maintenance(r.Node) == 0 })
		if len(holders)-len(unsure) <= catalog.Copies/2 {
			shards++
			for _, r := range unsure {
				names[r.Node] = true
			}
		}
	}
	return shards, slices.Sorted(maps.Keys(names))
}
