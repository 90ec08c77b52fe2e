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
	IsDoubledUp   Condition = iota // see DoubledUp
	IsNotServing                   // it is sealed; see Serves
	IsLost                         // see Lost
	HasStuckCopy                   // see StuckCopies
	AwaitsCatchUp                  // a majority runs, and still cannot commit
	IsHeldBack                     // see heldBack

	firstPublishedCondition
)

// These hold only for published shards.
const (
	IsUnhealthy      = firstPublishedCondition + iota // see Healthy
	IsUnheard                                         // it is unhealthy; see Heard
	IsStopped                                         // it is Unavailable, and not lost
	IsUnreadable                                      // it is Unavailable or AllUnreadable
	HasOneCopy                                        // it is lost, and can be recovered from its LastCopy, or is Reloading
	HasNoWholeCopy                                    // it is lost for good, or AllUnreadable
	NeedsOldCopies                                    // some of its keys are not served from a sound copy
	IsShortOfCopy                                     // it serves with too few sound replicas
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

// classify works out how a shard stands now.
func (v *View) classify(s *pb.Shard) Standing {
	st := Standing{Shard: s}
	set := &st.conditions
	set.add(IsDoubledUp, v.DoubledUp(s))
	set.add(IsHeldBack, v.heldBack(s))
	if s.State != pb.Shard_SEALED {
		v.noteService(s, true)
		return st
	}
	serves := v.Serves(s)
	set.add(IsNotServing, !serves)
	whole := v.whole(s)
	if v.noteService(s, serves || whole); !whole {
		v.addTrouble(set, s, serves)
	}
	if !s.Published {
		return st
	}
	served, sound := v.served(s)
	set.add(NeedsOldCopies, !sound || !bytes.Equal(served.End, s.End))
	leader, leading := v.Leader(s)
	stored, logical := v.Sizes(s)
	st.Stored, st.Leader, st.Lead, st.holders = stored, leader, leader, s.Replicas
	if len(s.Leaving) > 0 {
		st.holders = v.Holders(s)
	}
	if planned := s.Member(s.Leader); planned != nil && planned != leader && v.Status(planned.Node).present() && v.NodeVerdict(planned.Node).Fit(ToLead) {
		switch report := v.Report(s, planned); {
		case report.GetState() == pb.ReplicaReport_RUNNING && leader != nil:
			st.Lead = planned
		case report.GetState() == pb.ReplicaReport_RUNNING, report.GetState() == pb.ReplicaReport_RECOVERING, report == nil && !v.DiskGone(planned):
			st.Due = planned
		}
	}
	set.add(IsHandingOver, st.Lead != leader)
	set.add(IsUnsettled, !s.Settled && serves)
	set.add(IsUnannounced, leading.GetUnpublished())
	set.add(IsInOneZone, set.has(IsDoubledUp) && v.inOneZone(s.Replicas))
	set.add(IsUnmeasured, (leading.GetShrunk() || serves && slices.ContainsFunc(s.Fences, buries)) && !v.Unreadable(s, leader))
	set.add(IsSmall, plan.Small(stored, logical))
	set.add(IsMergeDue, set.has(IsSmall) && !s.KeepSmall)
	set.add(IsSplitDue, serves && splitDue(s, leading, stored))
	set.add(HasOtherEnd, v.OtherEnd(s) != nil)
	return st
}

func buries(f *pb.Fence) bool { return f.Version == pb.Tombstone }

// addTrouble adds the conditions of a sealed shard that is unhealthy, or has a member that lags.
func (v *View) addTrouble(set *conditions, s *pb.Shard, serves bool) {
	lost := v.Lost(s)
	set.add(IsLost, lost)
	set.add(AwaitsCatchUp, (!serves || v.Lags(s)) && v.awaitsCatchUp(s))
	set.add(HasStuckCopy, len(v.StuckCopies(s)) > 0)
	if !s.Published {
		return
	}
	unavailable, damaged := v.Unavailable(s), v.AllUnreadable(s)
	set.add(IsUnhealthy, !v.Healthy(s))
	set.add(IsUnheard, set.has(IsUnhealthy) && !v.Heard(s))
	set.add(IsStopped, unavailable && !lost)
	set.add(IsUnreadable, unavailable || damaged)
	set.add(HasOneCopy, lost && (v.LastCopy(s) != nil || v.Reloading(s) || v.KeptCopy(s) != "" || v.Parts(s) != nil))
	set.add(HasNoWholeCopy, lost && !set.has(HasOneCopy) || damaged && !v.keepsOldCopy(s))
	set.add(IsShortOfCopy, serves && !damaged && (v.soundCopies(s) < catalog.Copies && !v.endsMove(s) || len(v.absentVoters(s)) > 0))
	if unavailable {
		waiter, _ := v.AwaitedAbsentNode(s)
		set.add(AwaitsAbsentNode, waiter != "" && v.Down(s))
	}
}

// soundCopies counts the members that are Sound and CaughtUp.
func (v *View) soundCopies(s *pb.Shard) (count int) {
	_, leading := v.Leader(s)
	for _, r := range s.Members() {
		if v.Sound(s, r) && !slices.Contains(leading.GetLagging(), r.Node) {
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
