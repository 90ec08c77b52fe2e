package restore

import (
	"slices"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/coordinator/catalog"
	"github.com/longshore-db/longshore/internal/coordinator/health"
	"github.com/longshore-db/longshore/internal/pb"
)

// A standby must go on when one of three nodes is away, although repair has nowhere to move that node's replicas. So they become late
// ones, and tables open on the other two. That is the state in which the node's death just after their opening would have left them.

// absentLateVersion is the cluster version from which the catalog makes an absent node's replicas late.
const absentLateVersion = 7

// passedOver returns the absent node that a standby's load does without, or nil if the request or the cluster allows none.
func passedOver(v *health.View, r *api.RestoreRequest) (absent *pb.NodeRecord) {
	if r.ReadyCopies >= catalog.Copies || v.Version() < absentLateVersion {
		return nil
	}
	usable := 0
	for _, n := range v.Nodes() {
		if v.NodeVerdict(n.Name).Fit(health.ToTakeReplicas) {
			usable++
		} else if absent == nil && n.State == pb.NodeRecord_ACTIVE {
			absent = n
		}
		if usable == catalog.Copies {
			return nil
		}
	}
	if usable < catalog.Copies-1 || !v.Informed() {
		return nil
	}
	return absent
}

// Takers returns the nodes that a request's shards may be placed on. For a standby, one of them may be absent.
func Takers(v *health.View, r *api.RestoreRequest) []*pb.NodeRecord {
	if r.GetFollow() {
		if absent := passedOver(v, r); absent != nil {
			return append(v.Usable(), absent)
		}
	}
	return v.Usable()
}

// goesOnWithout returns the absent node that a job's tables do not wait for, or nil. job may be nil.
func goesOnWithout(v *health.View, job *pb.JobRecord) *pb.NodeRecord {
	if job.GetStandby() == 0 || job.TablesDone == job.Tables {
		return nil
	}
	return passedOver(v, job.Request)
}

// absentReplica returns the replica of an unpublished shard that its tables do not wait for, or nil.
func absentReplica(v *health.View, s *pb.Shard) *pb.Replica {
	if goesOnWithout(v, v.Job(s.Job)) == nil {
		return nil
	}
	i := slices.IndexFunc(s.Replicas, func(r *pb.Replica) bool {
		return v.Node(r.Node).State == pb.NodeRecord_ACTIVE && !v.NodeVerdict(r.Node).Fit(health.ToTakeReplicas) && !v.DiskGone(r)
	})
	if i < 0 {
		return nil
	}
	return s.Replicas[i]
}

// postponeAbsent returns the command that makes a loading shard's absent replica its only late one, or nil if that is not needed.
func postponeAbsent(v *health.View, s *pb.Shard) *pb.Command {
	absent := absentReplica(v, s)
	if absent == nil || absent.Late && s.CountLate() == 1 {
		return nil
	}
	return &pb.Command{Kind: &pb.Command_ExchangeLate{ExchangeLate: &pb.ExchangeLate{At: catalog.At(s), Postponed: absent.Id, Absent: true}}}
}

// mayOpen reports whether a sealed shard is ready for its tables to open: it serves with all its replicas and has its copies apart,
// or with two sound ones if it does without the third.
func mayOpen(v *health.View, s *pb.Shard) bool {
	availability := v.Availability(s)
	if availability.Healthy() && !v.CopiesShareZone(s) {
		return true
	}
	absent := absentReplica(v, s)
	return absent != nil && s.Settled && availability.Serves() &&
		!slices.ContainsFunc(s.Replicas, func(r *pb.Replica) bool { return r != absent && !v.Sound(s, r) })
}
