package balance

import (
	"slices"

	"github.com/longshore-db/longshore/internal/coordinator/health"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/storage/space"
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

// leaderProvenWhole reports whether the leader's copy has been read whole from its disk since an unreadable replica
// found its damage. Until then that replica may have the last good copy of some block, and must not be deleted.
func leaderProvenWhole(v *health.View, s *pb.Shard, unreadable *pb.Replica) bool {
	leader, _ := v.Leader(s)
	return slices.Contains(v.Report(s, unreadable).GetWholeCopies(), leader.GetNode())
}

// othersSuffice reports whether s can go on committing without one replica. A member that runs may still
// need a snapshot, have a full disk, or have been called safe to stop.
func othersSuffice(v *health.View, s *pb.Shard, replica *pb.Replica) bool {
	return !slices.ContainsFunc(s.Replicas, func(r *pb.Replica) bool {
		return r != replica && (r.Late || !v.CaughtUp(s, r) || !v.NodeVerdict(r.Node).Fit(health.ToVoteInRepair|health.ToStorePuts))
	})
}

// fitsInPlace reports whether t could take a new replica of s in place of its present one. It may fill its
// disk to space.Writes for that. The old one's space is not counted on there, since files that others share go later.
func (r *Round) fitsInPlace(s *pb.Shard, t *Target) bool {
	stored, _ := r.View.Sizes(s)
	return t.Room >= 0 || t.Room+r.View.Status(t.Name).Disk.Total*int64(space.Writes-space.Loads)/100 >= stored
}

// otherGoesFirst reports whether another of s's unreadable replicas is to be replaced before this one. Replicas that share
// a damaged block can only be refilled once all have gone, so two nodes must not begin with different shards.
func (r *Round) otherGoesFirst(s *pb.Shard, unreadable *pb.Replica) bool {
	return slices.ContainsFunc(r.Targets, func(t *Target) bool {
		other := s.ReplicaOn(t.Name, r.View.Node(t.Name).Disk)
		return t.Name < unreadable.Node && other != nil && r.View.Unreadable(s, other) && r.fitsInPlace(s, t)
	})
}
