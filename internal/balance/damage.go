package balance

import (
	"slices"

	"github.com/longshore-db/longshore/internal/health"
	"github.com/longshore-db/longshore/internal/pb"
)

// A replica with unreadable data keeps its vote, so a shard with two of them still serves from the
// third. A sound replica is made the leader, and then the others are replaced one at a time.

// leadFromSoundReplica returns the command that takes a shard's leadership from an unreadable
// replica, or nil if none is needed or possible.
func leadFromSoundReplica(v *health.View, s *pb.Shard) *pb.Command {
	leader, _ := v.Leader(s)
	planned := s.Member(s.Leader)
	if leader == nil || v.Sound(s, planned) || !v.Unreadable(s, leader) && !v.Unreadable(s, planned) {
		return nil
	}
	i := slices.IndexFunc(s.Replicas, func(r *pb.Replica) bool { return v.Sound(s, r) })
	if i < 0 {
		return nil
	}
	return &pb.Command{Kind: &pb.Command_Lead{Lead: &pb.Lead{Shard: s.Id, Replica: s.Replicas[i].Id}}}
}

// mayReplaceUnreadable reports whether a replica has unreadable data, and its shard can do without its vote.
func mayReplaceUnreadable(v *health.View, s *pb.Shard, replica *pb.Replica) bool {
	if !v.Unreadable(s, replica) {
		return false
	}
	leader, _ := v.Leader(s)
	return s.Settled && leader != nil && v.Sound(s, leader) &&
		!slices.ContainsFunc(s.Replicas, func(r *pb.Replica) bool { return r != replica && !v.Runs(s, r) })
}
