package coordinator

import (
	"slices"
	"testing"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/coordinator/balance"
	"github.com/longshore-db/longshore/internal/coordinator/catalog"
	"github.com/longshore-db/longshore/internal/pb"
)

// hear takes a report from the i-th replica of s.
func (l testLeader) hear(s *pb.Shard, i int, report *pb.ReplicaReport) {
	report.Shard, report.Replica = s.Id, s.Replicas[i].Id
	l.view.Take(s.Replicas[i].Node, &pb.Report{Replicas: []*pb.ReplicaReport{report}})
}

// salvageAll does as `recover --shard all` does, and returns the shards that it rebuilds.
func (l testLeader) salvageAll() []uint64 {
	l.t.Helper()
	response, commands, err := planSalvage(l.view, &api.RecoverRequest{AllShards: true})
	if err != nil {
		l.t.Fatal(err)
	}
	l.apply(commands...)
	return response.Shards
}

func wholeCopy() *pb.ReplicaReport {
	return &pb.ReplicaReport{State: pb.ReplicaReport_RUNNING, CoversSpan: true}
}

func insideOf(parent *pb.Shard) *pb.ReplicaReport {
	return &pb.ReplicaReport{State: pb.ReplicaReport_RECOVERING, Parent: parent.Id}
}

// fitToSurvivor has the survivor of left lead with all the keys of right, and expects one shard to come of it.
func (l testLeader) fitToSurvivor(left, right *pb.Shard) {
	l.t.Helper()
	l.hear(left, 0, &pb.ReplicaReport{State: pb.ReplicaReport_RUNNING, Leading: true, OnlyVoter: true, End: right.End})
	fit := balance.New().Step(l.view, l.view.Shard(left.Id))
	if fit == nil {
		l.t.Fatalf("nothing follows for %v", l.shards())
	}
	l.apply(fit)
	if all := l.shards(); len(all) != 1 || string(all[0].End) != string(right.End) || all[0].Reshaping() {
		l.t.Errorf("the shards are %v", all)
	}
}

func TestASplitIsWithdrawnFromASurvivorThatMissedAnEarlierOne(t *testing.T) {
	l := newTestLeader(t)
	left, right := l.halves()
	split := &pb.BeginSplit{At: catalog.At(left), Key: keys.Encode(l.view.Named("first").Id, []byte("m"))}
	l.apply(&pb.Command{Kind: &pb.Command_BeginSplit{BeginSplit: split}})
	for _, r := range left.Replicas[1:] {
		l.join(r.Node, 2)
	}
	l.hear(left, 0, wholeCopy())
	l.hear(right, 0, insideOf(left))
	l.salvageAll()
	l.fitToSurvivor(left, right)
}

// The left half is left only on the node that missed the split, and the right half has one current copy.
func TestAHalfDoesNotCountOnTheSplitOfALostParent(t *testing.T) {
	l := newTestLeader(t)
	left, right := l.halves()
	l.join(left.Replicas[1].Node, 2)
	l.hear(left, 0, wholeCopy())
	l.hear(left, 2, &pb.ReplicaReport{State: pb.ReplicaReport_BROKEN})
	l.hear(right, 0, insideOf(left))
	l.hear(right, 2, wholeCopy())
	if rebuilt := l.salvageAll(); !slices.Equal(rebuilt, []uint64{left.Id, right.Id}) {
		t.Fatalf("rebuilt %v of %v", rebuilt, l.shards())
	}
	if survivor := l.view.Shard(right.Id).Survivor; survivor.Replica != right.Replicas[2].Id {
		t.Errorf("the right half goes on from %v, which is not its current copy", survivor)
	}
}

// The survivor has missed two merges, and its copy of the first neighbour is gone.
func TestACopyWithAGapInATableIsNotWhole(t *testing.T) {
	l := newTestLeader(t)
	s, table := l.shards()[0], l.view.Named("first").Id
	for gapIn, whole := range map[uint64]bool{table: false, table + 1: true} {
		report := wholeCopy()
		report.Gaps = []*pb.KeySpan{{Start: keys.Encode(gapIn, []byte("f")), End: keys.Encode(gapIn, []byte("m"))}}
		l.hear(s, 0, report)
		if last := l.view.LastCopy(s); (last == s.Replicas[0]) != whole {
			t.Errorf("with a gap in table %d, the last copy is %v", gapIn, last)
		}
	}
}

// The right half has since absorbed a shard with another table, which the survivor's node may lack.
func TestAHalfThatHasGrownIsTakenBackOnlyWithAllItsTables(t *testing.T) {
	for _, whole := range []bool{true, false} {
		l := newTestLeader(t)
		left, right := l.halves()
		l.create("third")
		absorbed := keys.TableSpan(l.view.Named("third").Id)
		for _, r := range left.Replicas[1:] {
			l.join(r.Node, 2)
		}
		half := insideOf(left)
		if !whole {
			half.Gaps = []*pb.KeySpan{{Start: absorbed.Start, End: right.End}}
		}
		l.hear(left, 0, wholeCopy())
		l.hear(right, 0, half)
		if rebuilt := l.salvageAll(); slices.Contains(rebuilt, right.Id) != whole {
			t.Errorf("whole: %t; rebuilt %v", whole, rebuilt)
		}
		l.hear(left, 0, &pb.ReplicaReport{State: pb.ReplicaReport_RUNNING, Leading: true, OnlyVoter: true, End: absorbed.Start})
		if fit := balance.New().Step(l.view, l.view.Shard(left.Id)).GetFitSurvivor(); fit.GetGather() != whole {
			t.Errorf("whole: %t; the survivor gets %v", whole, fit)
		}
	}
}

func TestARebuiltShardIsNotLostAgainWhenItsLeaderReportsANewVoterFirst(t *testing.T) {
	l := newTestLeader(t)
	s := l.create("t")
	for _, r := range s.Replicas[1:] {
		l.join(r.Node, 2)
	}
	l.hear(s, 0, wholeCopy())
	l.salvageAll()
	s = l.view.Shard(s.Id)
	l.apply(&pb.Command{Kind: &pb.Command_Move{Move: &pb.Move{At: catalog.At(s), Replica: s.Replicas[1].Id, To: s.Replicas[1].Node}}})
	s = l.view.Shard(s.Id)
	l.hear(s, 1, &pb.ReplicaReport{State: pb.ReplicaReport_JOINING})
	l.hear(s, 0, &pb.ReplicaReport{State: pb.ReplicaReport_RUNNING, Leading: true, CoversSpan: true, Voters: []uint64{s.Replicas[0].Id, s.Replicas[1].Id}})
	l.hear(s, 2, &pb.ReplicaReport{State: pb.ReplicaReport_JOINING})
	if v := l.view; v.Lost(s) || v.Availability(s).Unavailable() || !v.Availability(s).Serves() {
		t.Errorf("lost: %v, unavailable: %v, serves: %v", v.Lost(s), v.Availability(s).Unavailable(), v.Availability(s).Serves())
	}
	if l.join(s.Replicas[1].Node, 3); !l.view.Lost(s) {
		t.Error("the shard is not lost with the new voter's disk")
	}
}

func TestAnAppointedLeaderThatCannotStartIsReplaced(t *testing.T) {
	l := newTestLeader(t)
	_, shards := l.planTables(false)
	s := shards[0]
	l.seal(s)
	l.hear(s, 0, &pb.ReplicaReport{State: pb.ReplicaReport_BROKEN})
	l.turn()
	if s = l.view.Shard(s.Id); s.Leader == s.Replicas[0].Id {
		t.Error("nothing wakes the other replicas")
	}
}

func TestShardsThatCannotBeRebuiltAreListed(t *testing.T) {
	l := newTestLeader(t)
	left, right := l.halves()
	for _, r := range left.Replicas[1:] {
		l.join(r.Node, 2)
	}
	l.hear(left, 0, wholeCopy())
	l.hear(right, 0, &pb.ReplicaReport{State: pb.ReplicaReport_BROKEN})
	plan, _, err := planSalvage(l.view, &api.RecoverRequest{AllShards: true})
	if err != nil || !slices.Equal(plan.Shards, []uint64{left.Id}) || !slices.Equal(plan.ShardsLeft, []uint64{right.Id}) {
		t.Errorf("the plan is %v, with error %v", plan, err)
	}
}

func TestASurvivorTakesNoLostHalfThatNobodyHasRecovered(t *testing.T) {
	l := newTestLeader(t)
	left, right := l.halves()
	l.apply(&pb.Command{Kind: &pb.Command_Salvage{Salvage: &pb.Salvage{At: catalog.At(left), Replica: left.Replicas[0].Id}}})
	for _, r := range right.Replicas[1:] {
		l.join(r.Node, 2)
	}
	l.hear(right, 0, insideOf(left))
	l.hear(left, 0, &pb.ReplicaReport{State: pb.ReplicaReport_RUNNING, Leading: true, OnlyVoter: true, End: right.End})
	if fit := balance.New().Step(l.view, l.view.Shard(left.Id)); fit != nil {
		t.Errorf("unasked, it orders %v", fit)
	}
}
