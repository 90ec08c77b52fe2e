package health

import (
	"github.com/longshore-db/longshore/internal/pb"
)

// A group whose disks have all gone back to before Shard.done_gen neither serves nor reports a leader. If it has the keys of its
// record, its fences are ordered again. Otherwise it counts as lost, and `recover --shard` makes up for the split or merge.

// missedOrder returns the member that has found its group to lack an order which it once carried out, and its report; or nils.
func (v *View) missedOrder(s *pb.Shard) (*pb.Replica, *pb.ReplicaReport) {
	if !s.Published {
		return nil, nil
	}
	for _, r := range s.Members() {
		if report := v.Report(s, r); s.DoneGen != 0 && report.GetMissedGen() == s.DoneGen || report.GetMissedReshaping() && s.Survivor == nil {
			return r, report
		}
	}
	return nil, nil
}

// MissedOnlyFences reports whether a shard's group lacks an order, and ordering its fences again can make up for that.
func (v *View) MissedOnlyFences(s *pb.Shard) bool {
	_, report := v.missedOrder(s)
	return report != nil && report.End == nil
}

// missedReshaping reports whether a shard's group lacks a split or merge, for which only a recovery can make up.
func (v *View) missedReshaping(s *pb.Shard) bool {
	_, report := v.missedOrder(s)
	return report.GetEnd() != nil
}

// bestOfOldGroup returns the member to recover a shard from whose group lacks an order, or nil. Those that keep up with the leader
// have the same log. They differ in what their nodes keep of the shards that it has yet to absorb.
func (v *View) bestOfOldGroup(s *pb.Shard) (best *pb.Replica) {
	leader, leading := v.missedOrder(s)
	if leader == nil {
		return nil
	}
	for _, r := range append([]*pb.Replica{leader}, s.Members()...) {
		if !v.Runs(s, r) || r.Abandoned || r.Late || !v.covers(s, v.Report(s, r)) || lags(leading, r) {
			continue
		}
		if best == nil || compareParts(v.keptIn(r.Disk, s.Span()), v.keptIn(best.Disk, s.Span())) > 0 {
			best = r
		}
	}
	return best
}
