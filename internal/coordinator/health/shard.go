package health

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"strconv"

	"github.com/longshore-db/longshore/internal/coordinator/catalog"
	"github.com/longshore-db/longshore/internal/pb"
)

// Runs reports whether a replica is a working member of its Raft group.
func (v *View) Runs(s *pb.Shard, r *pb.Replica) bool {
	return v.Report(s, r).GetState() == pb.ReplicaReport_RUNNING
}

// Unrecoverable reports whether a replica can never work again.
func (v *View) Unrecoverable(s *pb.Shard, r *pb.Replica) bool {
	displaced := len(s.Leaving) > 0 && s.ReplicaOn(r.Node, r.Disk).GetId() > r.Id // its node deletes it to make way
	return v.DiskGone(r) || displaced || r.Abandoned && s.Settled || v.Report(s, r).GetState() == pb.ReplicaReport_BROKEN
}

// Leader returns the replica that leads in the latest term known, and its report, or nils. If the shard is Asleep, it is the one that would.
func (v *View) Leader(s *pb.Shard) (leader *pb.Replica, report *pb.ReplicaReport) {
	for _, r := range s.Members() {
		if got := v.Report(s, r); got.GetLeading() && got.Term >= report.GetTerm() {
			leader, report = r, got
		}
	}
	if leader == nil {
		if leader = v.sleeper(s); leader != nil {
			report = v.Report(s, leader)
		}
	}
	return leader, report
}

// Voters counts the members of a shard that could ever vote again, leaving out one node if it is named.
func (v *View) Voters(s *pb.Shard, without string) (count int) {
	for _, r := range s.Members() {
		if r.Node != without && !v.Unrecoverable(s, r) && v.Report(s, r).GetState() != pb.ReplicaReport_JOINING && !v.stranded(s, r) {
			count++
		}
	}
	return count
}

// stranded reports whether a replica waits for a split that its parent has lost the means to pass on, or has skipped.
func (v *View) stranded(s *pb.Shard, r *pb.Replica) bool {
	id := v.Report(s, r).GetParent()
	if id == 0 {
		return false
	}
	parent := v.Shard(id)
	return parent != nil && bytes.Compare(parent.Start, s.Start) < 0 && (parent.Survivor != nil || v.Lost(parent))
}

// Lost reports whether too few of a sealed shard's voters remain for it ever to commit again, or all lack a split or merge.
func (v *View) Lost(s *pb.Shard) bool {
	if v.missedReshaping(s) {
		return true
	}
	voters := v.Voters(s, "")
	for _, r := range s.Members() {
		// A voter may report as joining: it has no data yet, but votes for a member that has, or its report is old.
		if voters > 0 && v.Report(s, r).GetState() == pb.ReplicaReport_JOINING && !v.Unrecoverable(s, r) && v.knownVoter(s, r) {
			voters++
		}
	}
	few := voters <= catalog.Copies/2 || v.noQuorumLeft(s) || v.onlyLateLeft(s) && !v.awaitsBackup(s)
	return s.State == pb.Shard_SEALED && few && !v.ledAlone(s) && (awaitsSurvivor(s) || !v.mayBeAlone(s))
}

// knownVoter reports whether the record or any member's report shows that r has been given a vote.
func (v *View) knownVoter(s *pb.Shard, r *pb.Replica) bool {
	return !r.Joiner || hadVote(s, r) || slices.ContainsFunc(s.Members(), func(other *pb.Replica) bool {
		return slices.Contains(v.Report(s, other).GetVoters(), r.Id)
	})
}

// noQuorumLeft reports whether each member that is left has said who votes, and too few of those are left.
// While members change, two that are left need not be a majority: one may be the other's replacement.
// Only the latest word counts, since no member can commit under voters that the group has left behind.
func (v *View) noQuorumLeft(s *pb.Shard) (stuck bool) {
	if len(s.Leaving) == 0 {
		return false
	}
	majorityLeft := func(ids []uint64) bool {
		left := 0
		for _, id := range ids {
			if r := s.Member(id); r != nil && !v.Unrecoverable(s, r) {
				left++
			}
		}
		return len(ids) == 0 || left > len(ids)/2
	}
	outdated := func(report *pb.ReplicaReport) bool {
		return len(report.GetVoters()) > 0 && slices.ContainsFunc(s.Members(), func(r *pb.Replica) bool {
			other := v.Report(s, r)
			later := cmp.Or(cmp.Compare(other.GetMembersGen(), report.MembersGen), cmp.Compare(other.GetApplied(), report.Applied)) > 0
			return later && len(other.Voters) > 0 && !v.Unrecoverable(s, r)
		})
	}
	for _, r := range s.Members() {
		switch report := v.Report(s, r); {
		case v.Unrecoverable(s, r), report.GetState() == pb.ReplicaReport_JOINING && len(report.Voters) == 0, outdated(report):
		case majorityLeft(report.GetVoters()) && majorityLeft(report.GetOutgoingVoters()): // or it has not said
			return false
		default:
			stuck = true
		}
	}
	return stuck
}

// Released reports whether a replica that is leaving or abandoned can never vote again, although its shard's order is
// unfinished. Members change one step at a time, so a group that has stored the order promotes only those that it names.
func (v *View) Released(s *pb.Shard, r *pb.Replica) bool {
	_, report := v.Leader(s)
	return (r.Abandoned || slices.Contains(s.Leaving, r)) && report != nil && report.MembersGen == s.Gen &&
		!slices.Contains(report.Voters, r.Id) && !slices.Contains(report.OutgoingVoters, r.Id)
}

// covers reports whether a report shows a copy of all of its shard's keys.
func (v *View) covers(s *pb.Shard, report *pb.ReplicaReport) bool {
	return report.CoversSpan && !v.lacksTables(s, report)
}

func (v *View) lacksTables(s *pb.Shard, report *pb.ReplicaReport) bool {
	return len(v.lackedTables(s, report)) > 0
}

// lackedTables returns the quoted names of the tables that lie in the gaps of a copy.
func (v *View) lackedTables(s *pb.Shard, report *pb.ReplicaReport) (names []string) {
	for _, gap := range report.Gaps {
		if bytes.Compare(gap.Start, s.End) >= 0 { // the report is from before a recovery divided the shard
			break
		}
		for t := range v.TablesIn(gap.Span()) {
			names = append(names, strconv.Quote(t.Name))
		}
	}
	return slices.Compact(names)
}

// missedSplitNote explains a recovered shard whose last copy has other bounds than its record, or returns "".
func (v *View) missedSplitNote(s *pb.Shard) string {
	if s.Survivor == nil {
		return ""
	}
	_, report := v.Leader(s)
	if end := report.GetEnd(); !s.Reshaping() && end != nil || !s.Merging() && bytes.Compare(end, s.End) > 0 {
		return "its last copy has missed a split, and waits for the shards that came of it to serve or be recovered"
	}
	return ""
}

// Sizes returns a shard's latest known sizes.
func (v *View) Sizes(s *pb.Shard) (stored, logical int64) {
	if _, report := v.Leader(s); report.GetSizes() != nil {
		return report.Sizes.Stored, report.Sizes.Logical
	}
	return s.StoredBytes, s.LogicalBytes
}

// OtherEnd returns where a shard really ends, if that is not where its record does; or else nil.
// The first two releases left such records when they rebuilt a catalog that had missed a split or merge.
func (v *View) OtherEnd(s *pb.Shard) []byte {
	if !v.RebuiltByEarlierRelease() || s == nil || s.Split != nil || s.Absorb != nil {
		return nil
	}
	if _, report := v.Leader(s); !bytes.Equal(report.GetEnd(), s.End) {
		return report.GetEnd()
	}
	return nil
}

// StuckCopies says which of a shard's members its leader keeps failing to fill, and why. It leaves out
// nodes that are away.
func (v *View) StuckCopies(s *pb.Shard) (notes []string) {
	_, report := v.Leader(s)
	for _, r := range s.Replicas {
		if cause, ok := report.GetStuckCopies()[r.Node]; ok && v.Status(r.Node).present() {
			notes = append(notes, fmt.Sprintf("the copy to %s keeps failing: %s", r.Node, cause))
		}
	}
	return notes
}

// Holders returns a shard's replicas as they stand: until its replacement has
// taken over, a leaving replica that still works keeps its place.
func (v *View) Holders(s *pb.Shard) []*pb.Replica {
	holders := slices.Clone(s.Replicas)
	if len(s.Leaving) == 0 {
		return holders
	}
	leader, _ := v.Leader(s)
	// Each leaving replica has one successor, so only the newest replicas can be successors.
	newest := slices.SortedFunc(slices.Values(s.Replicas), func(a, b *pb.Replica) int { return cmp.Compare(b.Id, a.Id) })
	newest = newest[:min(len(newest), len(s.Leaving))]
	for _, old := range s.Leaving {
		if !v.Runs(s, old) {
			continue
		}
		// The group pairs it with a successor in its own zone if it can.
		successors := slices.DeleteFunc(slices.Clone(newest), func(r *pb.Replica) bool { return v.Node(r.Node).Zone != v.Node(old.Node).Zone })
		if len(successors) == 0 {
			successors = newest
		}
		i := slices.IndexFunc(holders, func(r *pb.Replica) bool { return r.Joiner && !v.Runs(s, r) && slices.Contains(successors, r) })
		if i < 0 && old == leader {
			i = slices.Index(s.Replicas, successors[0])
		}
		if i >= 0 {
			holders[i] = old
		}
	}
	return holders
}
