package health

import (
	"bytes"
	"slices"

	"github.com/longshore-db/longshore/internal/coordinator/catalog"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/plan"
)

// A Condition is something that holds for some shards. The view keeps the set of shards in each: see In and Count.
type Condition int

// These can hold for any shard.
const (
	IsDoubledUp      Condition = iota // see DoubledUp
	IsNotServing                      // it is sealed; see Availability.Serves
	IsLost                            // see Lost
	HasStuckCopy                      // see StuckCopies
	AwaitsCatchUp                     // a majority runs, and still cannot commit
	HasLaggingMember                  // see Lags
	IsHeldBack                        // see heldBack
	IsAsleep                          // it serves; see Asleep

	firstPublishedCondition
)

// These hold only for published shards.
const (
	IsUnhealthy      = firstPublishedCondition + iota // see Availability.Healthy
	IsUnheard                                         // it is unhealthy; see Heard
	IsStopped                                         // it is Unavailable, and neither lost nor unreported
	IsUnreported                                      // it is Leaderless, perhaps only because reports are on their way: see awaitsReport
	IsUnreadable                                      // it is Unavailable or AllUnreadable
	HasOneCopy                                        // it is lost, and can be recovered from its LastCopy, or is Reloading
	HasNoWholeCopy                                    // it is lost for good, or AllUnreadable
	NeedsOldCopies                                    // some of its keys are not served from a sound copy
	IsShortOfCopy                                     // it serves or is Electing, with too few sound replicas
	AwaitsAbsentNode                                  // it is Down; see AwaitedAbsentNode
	IsUnsettled                                       // it serves, and has an order under way
	IsHandingOver                                     // its planned leader could lead, and another does
	IsUnannounced                                     // its leader has yet to store that it is published
	IsInOneZone                                       // it is doubled up, and so are all its replicas
	IsUnmeasured                                      // a drop has voided its sizes, or is about to
	IsSmall                                           // see plan.Small
	IsMergeDue                                        // it is small, and is not to stay so
	IsSplitDue                                        // it serves; see splitDue
	HasOtherEnd                                       // see OtherEnd
	HasLoadEdge                                       // it began as the right half of a split for load

	conditionCount
)

// conditions is a set of conditions, a bit for each.
type conditions uint32

func (set conditions) has(c Condition) bool { return set&(1<<c) != 0 }

func (set *conditions) add(c Condition, holds bool) {
	if holds {
		*set |= 1 << c
	}
}

// classify works out a shard's verdict.
func (v *View) classify(s *pb.Shard) ShardVerdict {
	a := v.Availability(s)
	verdict := ShardVerdict{Shard: s, Availability: a}
	set := &verdict.conditions
	set.add(IsDoubledUp, v.DoubledUp(s))
	set.add(IsHeldBack, v.heldBack(s, a))
	if v.noteService(s, a); a == Unsealed {
		return verdict
	}
	serves := a.Serves()
	set.add(IsNotServing, !serves)
	set.add(IsAsleep, serves && v.Asleep(s))
	set.add(HasLaggingMember, v.Lags(s))
	if !a.Healthy() || set.has(HasLaggingMember) {
		v.addTrouble(set, s, a)
	}
	if !s.Published {
		return verdict
	}
	served, sound := v.served(s, a)
	set.add(NeedsOldCopies, !sound || !bytes.Equal(served.End, s.End))
	leader, leading := v.Leader(s)
	stored, logical := v.Sizes(s)
	verdict.Stored, verdict.Leader, verdict.Lead, verdict.holders = stored, leader, leader, s.Replicas
	if len(s.Leaving) > 0 {
		verdict.holders = v.Holders(s)
	}
	if planned := s.Member(s.Leader); planned != nil && planned != leader && v.Status(planned.Node).present() && v.NodeVerdict(planned.Node).Fit(ToLead) {
		switch report := v.Report(s, planned); {
		case report.GetState() == pb.ReplicaReport_RUNNING && leader != nil:
			verdict.Lead = planned
		case report.GetState() == pb.ReplicaReport_RUNNING, report.GetState() == pb.ReplicaReport_RECOVERING, report == nil && !v.DiskGone(planned):
			verdict.Due = planned
		}
	}
	set.add(IsHandingOver, verdict.Lead != leader)
	set.add(IsUnsettled, !s.Settled && serves)
	set.add(IsUnannounced, leading.GetUnpublished())
	set.add(IsInOneZone, set.has(IsDoubledUp) && v.inOneZone(s.Replicas))
	set.add(IsUnmeasured, (leading.GetShrunk() || serves && slices.ContainsFunc(s.Fences, buries)) && !v.Unreadable(s, leader))
	set.add(IsSmall, plan.Small(stored, logical))
	set.add(IsMergeDue, set.has(IsSmall) && !s.KeepSmall)
	set.add(IsSplitDue, serves && splitDue(s, leading, stored))
	set.add(HasLoadEdge, s.LoadEdge)
	set.add(HasOtherEnd, v.OtherEnd(s) != nil)
	return verdict
}

func buries(f *pb.Fence) bool { return f.Version == pb.Tombstone }

// addTrouble adds the conditions of a sealed shard that is unhealthy, or has a member that lags.
func (v *View) addTrouble(set *conditions, s *pb.Shard, a Availability) {
	lost, serves, unavailable := v.Lost(s), a.Serves(), a.Unavailable()
	set.add(IsLost, lost)
	if !serves || set.has(HasLaggingMember) {
		// A new leader does not report as one until it has committed an entry.
		set.add(AwaitsCatchUp, countMembers(s, v.Runs) > catalog.Copies/2 && (unavailable || countMembers(s, v.CaughtUp) <= catalog.Copies/2))
	}
	set.add(HasStuckCopy, len(v.StuckCopies(s)) > 0)
	if !s.Published {
		return
	}
	damaged := v.AllUnreadable(s)
	set.add(IsUnhealthy, !a.Healthy())
	set.add(IsUnheard, set.has(IsUnhealthy) && !v.Heard(s))
	set.add(IsUnreported, a == Leaderless && !lost && v.awaitsReport(s))
	set.add(IsStopped, unavailable && !lost && !set.has(IsUnreported))
	set.add(IsUnreadable, unavailable || damaged)
	set.add(HasOneCopy, lost && (v.LastCopy(s) != nil || v.Reloading(s) || v.KeptCopy(s) != "" || v.Parts(s) != nil))
	set.add(HasNoWholeCopy, lost && !set.has(HasOneCopy) || damaged && !v.keepsOldCopy(s))
	set.add(IsShortOfCopy, (serves || a == Electing && !lost) && !damaged && (v.soundCopies(s) < catalog.Copies && !v.endsMove(s) || len(v.absentVoters(s)) > 0))
	if a == Down {
		waiter, _ := v.AwaitedAbsentNode(s)
		set.add(AwaitsAbsentNode, waiter != "")
	}
}

// countMembers counts the members of s that pass a test.
func countMembers(s *pb.Shard, test func(*pb.Shard, *pb.Replica) bool) (count int) {
	for _, r := range s.Members() {
		if test(s, r) {
			count++
		}
	}
	return count
}

// soundCopies counts the members that are Sound and CaughtUp.
func (v *View) soundCopies(s *pb.Shard) (count int) {
	_, leading := v.Leader(s)
	for _, r := range s.Members() {
		if v.Sound(s, r) && !lags(leading, r) {
			count++
		}
	}
	return count
}

// absentVoters names the leaving members that cannot vote, and that the group may still count in its majority.
// Their successors run before that ends, and until then one more failure can stop the shard.
func (v *View) absentVoters(s *pb.Shard) (nodes []string) {
	for _, r := range s.Leaving {
		if !v.Status(r.Node).present() || v.Unrecoverable(s, r) {
			nodes = append(nodes, r.Node)
		}
	}
	return nodes
}

// endsMove reports whether s lacks nothing but a new voter's report of its promotion. The member that it replaced
// may report the loss of its vote first, and the leader the end of the move.
func (v *View) endsMove(s *pb.Shard) bool {
	voteless := func(r *pb.Replica) bool { return v.Report(s, r).GetState() == pb.ReplicaReport_JOINING }
	whole := func(r *pb.Replica) bool { return voteless(r) && v.Report(s, r).CoversSpan }
	missing := func(r *pb.Replica) bool { return r.Late || v.Unreadable(s, r) || !v.Runs(s, r) && !voteless(r) }
	replaced := len(s.Leaving) == 1 && whole(s.Leaving[0]) || s.Settled && slices.ContainsFunc(s.Replicas, whole)
	return replaced && !v.Lags(s) && !slices.ContainsFunc(s.Members(), missing)
}

// AwaitedAbsentNode names a node whose replica of s waits to hear from an absent node, and that node. Both are empty if none does.
func (v *View) AwaitedAbsentNode(s *pb.Shard) (waiter, absent string) {
	for _, r := range s.Members() {
		for _, node := range v.Report(s, r).GetWaitingFor() {
			if v.Node(node) != nil && v.Away(node) > 0 {
				return r.Node, node
			}
		}
	}
	return "", ""
}

// splitDue reports whether s is being split, or may be once its leader has measured it.
// One that is too large but has no fair middle is not due.
func splitDue(s *pb.Shard, leading *pb.ReplicaReport, stored int64) bool {
	sizes := leading.GetSizes()
	return s.Split != nil || s.Halve && !sizes.GetIndivisible() ||
		!s.KeepSmall && (leading.GetMeasuring() || stored > s.SplitSize && (sizes == nil || sizes.Middle != nil))
}
