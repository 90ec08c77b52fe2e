package health

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/longshore-db/longshore/internal/base/units"
	"github.com/longshore-db/longshore/internal/pb"
)

// Unreadable reports whether a replica has found damage in its data. Such a replica still votes.
func (v *View) Unreadable(s *pb.Shard, r *pb.Replica) bool {
	return v.Report(s, r).GetUnreadable() != ""
}

// Sound reports whether a replica runs, has the data and knows of no damage, and so can lead and fill others.
func (v *View) Sound(s *pb.Shard, r *pb.Replica) bool {
	return v.Runs(s, r) && !r.Late && !v.Unreadable(s, r)
}

// CaughtUp reports whether a replica runs, and its leader does not say that it is too far behind to help a commit.
func (v *View) CaughtUp(s *pb.Shard, r *pb.Replica) bool {
	_, leading := v.Leader(s)
	return v.Runs(s, r) && !lags(leading, r)
}

// lags reports whether a leader's report, which may be nil, says that a member is too far behind to help a commit.
func lags(leading *pb.ReplicaReport, r *pb.Replica) bool {
	return slices.Contains(leading.GetLagging(), r.Node)
}

// RepairLimitFor returns the operator's limit on what a node receives in snapshots. There is none while one of its shards
// has a majority running and still cannot commit, since it then waits for a member to catch up.
func (v *View) RepairLimitFor(node string) int64 {
	if v.RepairLimit() == 0 {
		return 0
	}
	// It goes through the shorter of two lists.
	held := v.Holding(node).Shards
	ids := maps.Keys(held)
	if count := v.Count(AwaitsCatchUp); count < len(held) {
		ids = slices.Values(v.index.next(AwaitsCatchUp, 0, count))
	}
	for id := range ids {
		if _, holds := held[id]; holds && v.ShardVerdict(v.Shard(id)).Has(AwaitsCatchUp) {
			return 0
		}
	}
	return v.RepairLimit()
}

// Lags reports whether a shard's leader says that some member is too far behind to help a commit.
func (v *View) Lags(s *pb.Shard) bool {
	_, leading := v.Leader(s)
	return len(leading.GetLagging()) > 0
}

// LagNote names the members of a shard that its leader says are too far behind to help a commit, or is empty.
func (v *View) LagNote(s *pb.Shard) string {
	if _, leading := v.Leader(s); len(leading.GetLagging()) > 0 {
		return "behind on " + units.Some(leading.Lagging)
	}
	return ""
}

// AllUnreadable reports whether every copy of a shard that is left has damage, so that none can fill a new one.
func (v *View) AllUnreadable(s *pb.Shard) bool { return v.UnreadableWithout(s, "") }

// UnreadableWithout reports whether a shard would be AllUnreadable without its copies on a node.
func (v *View) UnreadableWithout(s *pb.Shard, node string) bool {
	damaged := false
	for _, r := range s.Members() {
		if r.Node == node {
			continue
		}
		if v.Unreadable(s, r) {
			damaged = true
		} else if v.mayHaveData(s, r) || r.Late && v.awaitsBackup(s) {
			return false
		}
	}
	return damaged
}

// SurvivorIsHeldUp reports whether a recovery waits for its survivor's disk. Either the survivor holds only the log, and has no
// room to apply that, or it is empty, and cannot save a snapshot before it goes back to its earlier copy.
func (v *View) SurvivorIsHeldUp(s *pb.Shard) bool {
	r := s.Member(s.Survivor.GetReplica())
	if r == nil {
		return false
	}
	report := v.Report(s, r)
	return report.GetNote() != "" && (report.Dataless || report.Remnant && (report.State == pb.ReplicaReport_JOINING || report.State == pb.ReplicaReport_RECOVERING))
}

// keepsOldCopy reports whether a member that holds only the log also has a whole earlier copy, from which the shard can be recovered.
func (v *View) keepsOldCopy(s *pb.Shard) bool {
	return v.Lost(s) && slices.ContainsFunc(s.Members(), func(r *pb.Replica) bool {
		report := v.Report(s, r)
		return report.GetDataless() && report.Remnant
	})
}

// ledAlone reports whether a shard's leader can commit though no other member is known to run. It is the only voter,
// or the others have just been promoted, which it reports before they do.
func (v *View) ledAlone(s *pb.Shard) bool {
	leader, report := v.Leader(s)
	if leader == nil || report.OnlyVoter && len(report.Voters) < 2 {
		return leader != nil
	}
	other := func(r *pb.Replica) bool {
		joining := r.GetJoiner() && !r.Abandoned && !v.Unrecoverable(s, r) && v.Report(s, r).GetState() == pb.ReplicaReport_JOINING
		return r != leader && (!joining || lags(report, r))
	}
	if len(report.Voters) < 2 { // it names them only while members change
		return len(s.Leaving) == 0 && !slices.ContainsFunc(s.Replicas, other)
	}
	return !slices.ContainsFunc(slices.Concat(report.Voters, report.OutgoingVoters), func(id uint64) bool { return other(s.Member(id)) })
}

// LastCopy returns the member of a lost shard that has its data, or nil. Of several it is the one with the latest log. One that has not
// reported is taken to have it. One that has missed the shard's birth has it in its parent's replica or a remnant of that, which is older than any other.
func (v *View) LastCopy(s *pb.Shard) (last *pb.Replica) {
	if last = v.bestOfOldGroup(s); last != nil {
		return last
	}
	const none, inherited, unheard, own = 0, 1, 2, 3
	rank := func(r *pb.Replica) []uint64 {
		switch report := v.Report(s, r); {
		case v.Unrecoverable(s, r) || r.Abandoned || r.Late:
		case report == nil:
			return []uint64{unheard}
		case v.covers(s, report) && report.State != pb.ReplicaReport_JOINING:
			return []uint64{own, report.LogTerm, report.LogIndex}
		case report.Parent != 0 && !v.lacksTables(s, report) || report.Remnant:
			if parent := v.Shard(report.Parent); parent != nil {
				if leader, _ := v.missedOrder(parent); leader.GetNode() == r.Node {
					return []uint64{unheard, 1} // it has all that the parent's group has committed
				}
			}
			return []uint64{inherited}
		}
		return []uint64{none}
	}
	best := []uint64{none}
	for _, r := range s.Members() {
		if got := rank(r); slices.Compare(got, best) > 0 {
			last, best = r, got
		}
	}
	return last
}

// keepingTheRest says how to restore a table that has lost a shard. A drop would also delete the later writes in its other shards.
const keepingTheRest = "with `--replace --keep-old old/`, copy back the later writes that other shards hold of the old tables, and only then drop those"

// lostNote says what can be done about a shard that has lost its majority.
func (v *View) lostNote(s *pb.Shard) string {
	lost := "has lost its majority"
	if v.missedReshaping(s) {
		lost = "has only disks from before a split or merge"
	}
	partial, lacked := v.partialCopy(s)
	switch last, parts := v.LastCopy(s), v.Parts(s); {
	case !s.Published:
		return lost + ", and is loaded again from the backup"
	case v.Reloading(s):
		return fmt.Sprintf("%s; its last replica has the log, and job %s loads the rest from the backup; then run `longshore recover --shard %d`", lost, v.Job(s.Job).Id, s.Id)
	case v.KeptCopy(s) != "":
		return fmt.Sprintf("%s; with %s running, run `longshore recover --shard %d` to rebuild it from an earlier copy that %[2]s has kept", lost, v.KeptCopy(s), s.Id)
	case parts != nil:
		return fmt.Sprintf("%s; with %s running, run `longshore recover --shard %d` to rebuild it from earlier copies of its parts", lost, units.Some(NodesOf(parts)), s.Id)
	case last == nil && partial != nil:
		const maxNamed = 10
		if len(lacked) > maxNamed {
			lacked = append(lacked[:maxNamed], fmt.Sprintf("the %d that this note will then name", len(lacked)-maxNamed))
		}
		return fmt.Sprintf("%s, and the copy on %s lacks some tables; if no other node can be started, restore only %s "+keepingTheRest+"; after that, run `longshore recover --shard %d`",
			lost, partial.Node, strings.Join(lacked, ", "), s.Id)
	case last == nil:
		return lost + ", and no whole copy is left; " + v.stepsBeforeDrop(s) + "restore its tables " + keepingTheRest
	case !v.Status(last.Node).Live:
		return fmt.Sprintf("%s; start %s, which has its last copy, and run `longshore recover --shard %d`", lost, last.Node, s.Id)
	case v.SurvivorIsHeldUp(s):
		report := v.Report(s, s.Member(s.Survivor.Replica))
		if report.Dataless {
			return fmt.Sprintf("%s, and is recovered once you free space on %s, which must %s", lost, last.Node, report.Note)
		}
		return fmt.Sprintf("%s, and is recovered once you free space on %s or mend its disk; %s", lost, last.Node, report.Note)
	case v.AwaitsComparison(s):
		return fmt.Sprintf("%s; run `longshore recover --shard %d` to rebuild it from its copy on %s, unless a node has kept a later one", lost, s.Id, last.Node)
	default:
		return fmt.Sprintf("%s; run `longshore recover --shard %d` to rebuild it from its last copy, on %s", lost, s.Id, last.Node)
	}
}

// stepsBeforeDrop says where the data of a shard with no copy may still be. It is empty, or ends in words that lead to the last step.
func (v *View) stepsBeforeDrop(s *pb.Shard) (steps string) {
	if nodes := v.onOtherDisks(s); len(nodes) > 0 {
		steps = fmt.Sprintf("the data volumes of %s may only be unmounted, and if so, stop those nodes, mount the volumes and start them again; otherwise ", units.Some(nodes))
	}
	if nodes := v.givenUp(s); len(nodes) > 0 {
		steps += fmt.Sprintf("if the disks of %s can still be read, save the tables from them with `longshore export --from-disk --allow-partial`, and then ", units.Some(nodes))
	}
	if nodes := v.mayKeepPartOf(s); len(nodes) > 0 {
		steps += fmt.Sprintf("save what is kept on %s with `longshore export --from-disk`, and then ", units.Some(nodes))
	}
	return steps
}

// partialCopy returns the member that would be a shard's last copy if the fewest tables were dropped, and their quoted names; or nils.
func (v *View) partialCopy(s *pb.Shard) (best *pb.Replica, lacked []string) {
	for _, r := range s.Members() {
		report := v.Report(s, r)
		if v.Unrecoverable(s, r) || r.Abandoned || report.GetParent() == 0 && (!report.GetCoversSpan() || report.State == pb.ReplicaReport_JOINING) {
			continue
		}
		if names := v.lackedTables(s, report); len(names) > 0 && (best == nil || len(names) < len(lacked)) {
			best, lacked = r, names
		}
	}
	return best, lacked
}

// StoredBytes returns the bytes of a node's replicas, without what a restore has yet to load.
func (v *View) StoredBytes(node string) int64 {
	return max(0, v.Holding(node).Bytes-v.Status(node).Backlog())
}
