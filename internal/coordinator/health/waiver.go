package health

import (
	"slices"

	"github.com/longshore-db/longshore/internal/coordinator/catalog"
	"github.com/longshore-db/longshore/internal/pb"
)

// A drop, rename or replacement waits until each of the table's shards has committed a fence. It passes over a shard that
// the catalog has marked with a waiver. If that shard serves after all, it acknowledges writes into a table that is gone.
// So a waiver needs proof, both when it is given and whenever it is used, and a missing report proves nothing.

// Waived reports whether a fence need not wait for a shard.
func (v *View) Waived(s *pb.Shard) bool { return s.Lost && v.cannotServe(s) }

// ReviewWaiver returns the command that gives a shard the waiver that it lacks, or ends one that is no longer proven; or nil.
func (v *View) ReviewWaiver(s *pb.Shard) *pb.Command {
	switch proven := v.cannotServe(s); {
	case proven && !s.Lost:
		return &pb.Command{Kind: &pb.Command_Waive{Waive: catalog.At(s)}}
	case !proven && s.Lost:
		return &pb.Command{Kind: &pb.Command_EndWaiver{EndWaiver: catalog.At(s)}}
	}
	return nil
}

// cannotServe reports whether a published shard is known to be lost, or to depend on the backup of a job that was cancelled.
func (v *View) cannotServe(s *pb.Shard) bool {
	lacksBackup := v.onlyLateLeft(s) && v.Job(s.Job).GetState() == pb.JobRecord_CANCELLED
	if !s.Published || !v.Lost(s) && !lacksBackup || v.mayBeAlone(s) {
		return false
	}
	// Any other group needs two members. Where two are left, only their own reports can show that they are no majority.
	left, unheard := 0, false
	for _, r := range s.Members() {
		if !v.Unrecoverable(s, r) {
			left, unheard = left+1, unheard || v.Report(s, r) == nil
		}
	}
	return left < 2 || !unheard
}

// mayBeAlone reports whether a member of a recovered shard may be its group's only voter. The record has two
// abandoned members from the recovery until another member has been added and the shard has settled.
func (v *View) mayBeAlone(s *pb.Shard) bool {
	members, abandoned := s.Members(), 0
	for _, r := range members {
		if r.Abandoned {
			abandoned++
		}
	}
	return abandoned >= catalog.Copies-1 && slices.ContainsFunc(members, func(r *pb.Replica) bool {
		report := v.Report(s, r)
		denies := report.GetState() == pb.ReplicaReport_JOINING || len(report.GetVoters()) > 1
		return hadVote(s, r) && !v.Unrecoverable(s, r) && (!denies || awaitsSurvivor(s)) // the report may precede the order
	})
}

// awaitsSurvivor reports whether a recovery has been ordered, and the record does not show that it was carried out.
func awaitsSurvivor(s *pb.Shard) bool { return s.Survivor != nil && len(s.Leaving) == 0 }

// hadVote reports whether a member was a voter when its shard last settled or was recovered, and has not been abandoned.
// Each move since then has added one leaving member, and one with a higher id than all others.
func hadVote(s *pb.Shard, r *pb.Replica) bool {
	newer := 0
	for _, other := range s.Members() {
		if other.Id > r.Id {
			newer++
		}
	}
	return !r.Abandoned && newer >= len(s.Leaving)
}
