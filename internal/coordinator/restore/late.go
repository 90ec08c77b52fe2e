package restore

import (
	"slices"

	"github.com/longshore-db/longshore/internal/coordinator/health"
	"github.com/longshore-db/longshore/internal/pb"
)

// stepLate returns the commands that bring the records of a sealed shard's late replicas up to date.
func stepLate(v *health.View, s *pb.Shard) (commands []*pb.Command) {
	if s.State != pb.Shard_SEALED || !s.HasLate() {
		return nil
	}
	usual, rescuers := urgency(v, s), rescuersOf(v, s)
	for _, r := range s.Members() {
		update := &pb.UpdateLate{Shard: s.Id, Replica: r.Id, Urgency: usual}
		if v.Report(s, r).GetFilled() {
			update.Filled, update.Urgency = true, pb.Urgency_URGENCY_LATER
		} else if slices.Contains(rescuers, r) {
			update.Urgency = pb.Urgency_URGENCY_NOW
		} else if r.Joiner {
			update.Urgency = pb.Urgency_URGENCY_SOON // its shard is unsettled until it has loaded
		}
		// A new leader has yet to hear what made a replica urgent.
		if r.Late && (update.Filled || update.Urgency > r.Urgency || update.Urgency < r.Urgency && v.Informed() && v.Heard(s)) {
			commands = append(commands, &pb.Command{Kind: &pb.Command_UpdateLate{UpdateLate: update}})
		}
	}
	return commands
}

// urgency returns how soon a shard needs its late replicas: soon if it must split, cannot count on one of its copies, or has both in one zone.
func urgency(v *health.View, s *pb.Shard) pb.Urgency {
	atRisk := func(r *pb.Replica) bool {
		return v.Maintenance(r.Node) > 0 || !r.Late && (v.Away(r.Node) > 0 || v.Unrecoverable(s, r) || v.Unreadable(s, r) || !v.NodeVerdict(r.Node).Fit(health.ToLead))
	}
	_, leading := v.Leader(s)
	splitDue := leading.GetSizes().GetMiddle() != nil && s.WantsSplit(leading.Sizes.Stored)
	if splitDue || slices.ContainsFunc(s.Members(), atRisk) || len(s.Leaving) > 0 && v.DoubledUp(s) || v.CopiesShareZone(s) {
		return pb.Urgency_URGENCY_SOON
	}
	return pb.Urgency_URGENCY_LATER
}

// rescuersOf returns the late replicas that are to load at once because their shard has no data to serve. One is enough, until
// it has trouble. It stays chosen then, since only a node that tries can show that its trouble has ended.
// Shards choose differently, so that after the loss of a zone each of the others loads half.
func rescuersOf(v *health.View, s *pb.Shard) []*pb.Replica {
	if !v.LacksData(s) {
		return nil
	}
	var able, chosen, untroubled []*pb.Replica
	for _, r := range s.Members() {
		if !v.LoadsWithItsLog(s, r) || v.Away(r.Node) > 0 || v.Report(s, r).GetState() == pb.ReplicaReport_JOINING {
			continue
		}
		able = append(able, r)
		if r.Urgency == pb.Urgency_URGENCY_NOW {
			chosen = append(chosen, r)
		}
		if !health.Troubled(v.Status(r.Node).Jobs[s.Job]) {
			untroubled = append(untroubled, r)
		}
	}
	switch {
	case len(chosen) == 0 && len(untroubled) > 0:
		return []*pb.Replica{untroubled[s.Id%uint64(len(untroubled))]}
	case slices.ContainsFunc(chosen, func(r *pb.Replica) bool { return slices.Contains(untroubled, r) }):
		return chosen
	}
	return able
}
