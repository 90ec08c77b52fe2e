package health

import (
	"slices"

	"github.com/longshore-db/longshore/internal/pb"
)

// StoredFreezes returns the highest count of freezes that the catalog or any node has. The nodes go by that, though a forced recovery may have lost it.
func (v *View) StoredFreezes() uint64 {
	count := v.Freezes()
	for _, n := range v.Nodes() {
		count = max(count, v.Status(n.Name).freezes)
	}
	return count
}

// unaware reports whether a node may not know of the catalog's last freeze or unfreeze. One that is gone has been given up.
func (v *View) unaware(node string) bool {
	return v.Status(node).freezes < v.Freezes() && v.Node(node).State != pb.NodeRecord_GONE
}

// Unaware names the nodes that are fit ToStoreFreezes, and have yet to store the catalog's last freeze or unfreeze.
func (v *View) Unaware() (nodes []string) {
	for _, n := range v.Nodes() {
		if v.unaware(n.Name) && v.verdictOn(n).Fit(ToStoreFreezes) {
			nodes = append(nodes, n.Name)
		}
	}
	return nodes
}

// MayStillWrite returns a shard that could commit a write with only members that are unaware of the freeze, and those nodes; or nil.
// Beside one that is unaware, so is one that could forget the freeze with an older copy of its disk. It costs time only in the shards of such nodes.
func (v *View) MayStillWrite() (*pb.Shard, []string) {
	for _, n := range v.Nodes() {
		if !v.unaware(n.Name) {
			continue
		}
		for id := range v.Holding(n.Name).Shards {
			s := v.Shard(id)
			var unaware []string
			for _, r := range s.Members() {
				if (v.unaware(r.Node) || v.Status(r.Node).freezesUnwitnessed) && !slices.Contains(unaware, r.Node) {
					unaware = append(unaware, r.Node)
				}
			}
			if s.Published && (len(unaware) > 1 || !v.hasOtherVoter(s, n.Name)) {
				return s, unaware
			}
		}
	}
	return nil, nil
}

// hasOtherVoter reports whether a shard's group is known to have a voter on another node. After `recover --shard` it has none at first.
func (v *View) hasOtherVoter(s *pb.Shard, node string) bool {
	return s.Survivor == nil && slices.ContainsFunc(s.Replicas, func(r *pb.Replica) bool {
		return r.Node != node && !r.Abandoned && (s.Settled || !r.Joiner || v.Report(s, r).GetState() == pb.ReplicaReport_RUNNING)
	})
}
