package health

import (
	"slices"

	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/pb"
)

// Spare returns the keys of a node's copy that the cluster can do without. Those of a shard need word from the replicas that
// have them now. Its record alone shows only that they once did, and their disks may since have been lost or rolled back.
func (v *View) Spare(held *pb.HeldKeys) *pb.SpareKeys {
	var spare, inShards keys.Set
	span, answer := held.Keys.Span(), &pb.SpareKeys{}
	for s := range v.ShardsIn(span) {
		inShards = append(inShards, s.Span())
		answer.RecoveredGen = max(answer.RecoveredGen, s.GetRecoveredGen())
		if !s.Published && held.Unpublished { // no client has used it, and it is loaded again
			spare.Add(span.Intersect(s.Span()))
		} else if served, ok := v.served(s, v.Availability(s)); ok && s.Published {
			spare.Add(span.Intersect(served))
		}
	}
	for _, gap := range inShards.Gaps(span) {
		if v.Discarded(gap, held.Unpublished) {
			spare.Add(gap)
		}
	}
	for _, part := range spare {
		answer.Spans = append(answer.Spans, pb.SpanOf(part))
	}
	return answer
}

// served returns the keys of a shard that its leader serves from a sound copy. One that has missed a merge has fewer than its record.
// A shard that is asleep serves none by this test, as only an election shows that it can.
func (v *View) served(s *pb.Shard, a Availability) (_ keys.Span, ok bool) {
	span := s.Span()
	leader, report := v.Leader(s)
	if end := report.GetEnd(); end != nil {
		span = span.Intersect(keys.Span{Start: s.Start, End: end})
	}
	return span, a.Serves() && v.Sound(s, leader) && report.Leading
}

// AllServed reports whether all the keys of every published shard are served from a sound copy. The shards must be classified.
func (v *View) AllServed() bool { return v.Count(NeedsOldCopies) == 0 }

// MayNeedDisk reports whether a shard that is not served from a sound copy could be helped by a disk: as a member's,
// as one that witnesses a member's, or by a kept copy, which a lost shard may find on any node. The shards must be classified.
func (v *View) MayNeedDisk(disk uint64) bool {
	nodes := v.Nodes()
	i := slices.IndexFunc(nodes, func(n *pb.NodeRecord) bool { return n.Disk == disk })
	if i < 0 {
		return !v.AllServed()
	}
	needs := func(r *pb.Replica) bool {
		reliance := v.Status(r.Node).reliance
		return r.Node == nodes[i].Name || !v.DiskGone(r) && (!reliance.Known || slices.Contains(reliance.Witnesses, nodes[i].Name))
	}
	for s := range v.In(NeedsOldCopies) {
		if v.Lost(s) || slices.ContainsFunc(s.Members(), needs) {
			return true
		}
	}
	return false
}
