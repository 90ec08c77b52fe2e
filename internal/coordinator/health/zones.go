package health

import (
	"maps"
	"slices"
	"time"

	"github.com/longshore-db/longshore/internal/pb"
)

// zoning tracks the shards that may have more than one replica in a zone.
type zoning struct {
	// several is whether the nodes lie in more than one zone. If not, no shard counts as doubled up.
	several bool
	// sharing holds the shards of which any two members, leaving ones included, are in one zone.
	sharing map[uint64]struct{}
}

// indexZones follows a change of a shard's record. It leaves out one that a Standby has yet to take in.
func (v *View) indexZones(before, after *pb.Shard) {
	delete(v.zoning.sharing, before.GetId())
	if after != nil && v.zoning.several && v.index.shards.get(after.Id) != nil && v.shareZone(after.Members()) {
		v.zoning.sharing[after.Id] = struct{}{}
	}
}

func (v *View) severalZones() bool {
	nodes := v.Nodes()
	first := slices.IndexFunc(nodes, func(n *pb.NodeRecord) bool { return n.State != pb.NodeRecord_GONE })
	return slices.ContainsFunc(nodes, func(n *pb.NodeRecord) bool { return n.State != pb.NodeRecord_GONE && n.Zone != nodes[first].Zone })
}

// reindexZones follows a change of a node's record, which may have moved it to another zone.
func (v *View) reindexZones(node string) {
	n := v.Status(node)
	moved := n.zone != v.Node(node).Zone
	n.zone = v.Node(node).Zone
	if several := v.severalZones(); several != v.zoning.several {
		v.zoning = zoning{several: several, sharing: map[uint64]struct{}{}}
		for s := range v.ShardsFrom(nil) {
			v.indexZones(nil, s)
			v.Touch(s.Id)
		}
	} else if moved {
		for id := range v.Holding(node).Shards {
			v.indexZones(v.Shard(id), v.Shard(id))
		}
	}
}

func (v *View) inOneZone(replicas []*pb.Replica) bool {
	return !slices.ContainsFunc(replicas, func(r *pb.Replica) bool { return v.Node(r.Node).Zone != v.Node(replicas[0].Node).Zone })
}

// shareZone reports whether two of the replicas are in one zone. Nodes with no zone fail apart from all others.
func (v *View) shareZone(replicas []*pb.Replica) bool {
	for i, r := range replicas {
		zone := v.Node(r.Node).Zone
		if zone != "" && slices.ContainsFunc(replicas[:i], func(o *pb.Replica) bool { return v.Node(o.Node).Zone == zone }) {
			return true
		}
	}
	return false
}

// DoubledUp reports whether a shard has more than one replica in a zone, so that losing the zone would stop it.
func (v *View) DoubledUp(s *pb.Shard) bool {
	_, sharing := v.zoning.sharing[s.Id]
	return sharing && v.shareZone(v.Holders(s))
}

// DoubledUpShards returns the ids of the shards that are doubled up, in rising order.
func (v *View) DoubledUpShards() []uint64 {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(v.zoning.sharing)), func(id uint64) bool { return !v.DoubledUp(v.Shard(id)) })
}

// ZoneOutages returns the zones that are away, and for how long each has been. A zone is away
// while three quarters of its active nodes are, and at least two.
func (v *View) ZoneOutages() map[string]time.Duration {
	if !v.zoning.several {
		return nil
	}
	sizes, absences := map[string]int{}, map[string][]time.Duration{}
	for _, n := range v.Nodes() {
		if n.State != pb.NodeRecord_ACTIVE || n.Zone == "" {
			continue
		}
		sizes[n.Zone]++
		if away := v.Away(n.Name); away > 0 {
			absences[n.Zone] = append(absences[n.Zone], away)
		}
	}
	outages := map[string]time.Duration{}
	for zone, away := range absences {
		if enough := max(2, (3*sizes[zone]+3)/4); len(away) >= enough {
			slices.Sort(away)
			outages[zone] = away[len(away)-enough]
		}
	}
	return outages
}
