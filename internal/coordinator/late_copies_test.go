package coordinator

import (
	"fmt"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/coordinator/balance"
	"github.com/longshore-db/longshore/internal/coordinator/catalog"
	"github.com/longshore-db/longshore/internal/node/shard"
	"github.com/longshore-db/longshore/internal/pb"
)

// mergeAcrossUnknownKeys rebuilds the catalog, and orders its shard to absorb one that is made afterwards.
func (l testLeader) mergeAcrossUnknownKeys() {
	known := leaderOf(l.shards()[0])
	l.beginSurvey(someRebuild, 0)
	l.survey(known)
	l.settle()
	l.open(l.create("new"))
	left, right := l.shards()[0], l.shards()[1]
	l.apply(&pb.Command{Kind: &pb.Command_BeginMerge{BeginMerge: &pb.BeginMerge{Left: catalog.At(left), Right: catalog.At(right)}}})
	l.apply(&pb.Command{Kind: &pb.Command_CommitMerge{CommitMerge: catalog.At(l.view.Shard(right.Id))}})
}

// settleReshaping finishes the splits and merges that have been ordered.
func (l testLeader) settleReshaping() {
	for _, s := range l.shards() {
		if s.Split != nil || s.Absorb != nil {
			l.apply(&pb.Command{Kind: &pb.Command_Settle{Settle: &pb.Settle{At: catalog.At(s)}}})
		}
	}
}

// moveToLateNodes starts three nodes that the catalog has never heard of, and makes them the members of a copy.
func (l testLeader) moveToLateNodes(found *pb.Copy) {
	found.Members = nil
	for i := range uint64(catalog.Copies) {
		found.Members = append(found.Members, &pb.Replica{Id: 900 + i, Node: fmt.Sprint("late-", i)})
		l.join(found.Members[i].Node, 1)
	}
}

func TestShardsGiveUpTheKeysOfACopyThatComesAfterTheyMergedAcrossIt(t *testing.T) {
	for _, merged := range []bool{false, true} {
		l := newTestLeader(t)
		if l.mergeAcrossUnknownKeys(); merged {
			l.settleReshaping()
		}
		found := l.stranger(50, keys.TableSpan(strangeTable))
		l.moveToLateNodes(found)
		for range 4 {
			if l.survey(found); l.recovered(strangeTable) == nil && (len(l.view.Unneeded("late-0")) > 0 || !l.view.AwaitsRecord(found.Span())) {
				t.Fatalf("the copy is given up beside %v", l.shards())
			}
			l.settleReshaping()
		}
		for _, table := range []*pb.TableRecord{l.view.Named("first"), l.recovered(strangeTable), l.view.Named("new")} {
			shards := slices.Collect(l.view.ShardsIn(keys.TableSpan(table.GetId())))
			if len(shards) != 1 || (shards[0].Id == found.Shard) != (table.GetId() == strangeTable) || len(l.shards()) != 3 {
				t.Fatalf("merged: %t; table %v is in %v of %v", merged, table, shards, l.shards())
			}
		}
	}
}

// mergedLeader returns the leader's copy of the shard that has merged across unknown keys.
func mergedLeader(t *testing.T, l testLeader) *pb.Copy {
	l.mergeAcrossUnknownKeys()
	left, right := l.shards()[0], l.shards()[1]
	state := shard.First(left.Span(), nil)
	order := state.Due(left)
	order.Unknown = l.view.Unknown()
	change, err := state.Apply(left.Id, order, &shard.State{Span: right.Span(), Gen: right.Gen, FrozenFor: left.Id})
	if err == nil {
		state, err = shard.Unmarshal(change.State.Marshal())
	}
	if err != nil {
		t.Fatal(err)
	}
	l.settleReshaping()
	merged := leaderOf(l.shards()[0])
	merged.Fences, merged.Unknown = state.Fences(), state.Unknown
	return merged
}

// awaitAdoption fails unless a copy is kept until its table is recovered.
func (l testLeader) awaitAdoption(found *pb.Copy) {
	l.t.Helper()
	for range 6 {
		if l.survey(found); l.recovered(found.Tables[0]) != nil {
			return
		} else if len(l.view.Unneeded("late-0")) > 0 {
			l.t.Fatal("the copy is given up")
		}
		for _, s := range l.shards() {
			if !s.Settled && s.Unconfirmed == nil {
				l.apply(&pb.Command{Kind: &pb.Command_Settle{Settle: &pb.Settle{At: catalog.At(s)}}})
			}
		}
	}
	l.t.Fatalf("the table has not come back; the shards are %v", l.shards())
}

func TestACopyThatComesAfterAMergeAndASecondRebuildIsKept(t *testing.T) {
	for _, missedFirst := range []bool{false, true} {
		l := newTestLeader(t)
		merged := mergedLeader(t, l)
		if missedFirst {
			l = newTestLeader(t)
		}
		l.beginSurvey(someRebuild+1<<30, 0)
		l.survey(merged)
		found := l.stranger(50, keys.TableSpan(strangeTable))
		l.moveToLateNodes(found)
		l.awaitAdoption(found)
	}
}

// knowingSurvivor has a table that the first survivor never knew. It returns a copy of that table's shard.
func knowingSurvivor(t *testing.T) (testLeader, *pb.Copy) {
	l := newTestLeader(t)
	l.apply(&pb.Command{Kind: &pb.Command_Leap{Leap: 1}}) // which gives the table a shard of its own
	l.settle()
	l.open(l.create("second"))
	found := leaderOf(l.shards()[1])
	found.Tables = []uint64{l.view.Named("second").Id}
	l.moveToLateNodes(found)
	l.beginSurvey(someRebuild+1<<30, 0)
	return l, found
}

// The second survivor knew the table, but not the first rebuild. Its nodes have not looked for it, as it was not unknown.
func TestATableThatAnotherRebuildMergedAcrossIsNotTakenForDropped(t *testing.T) {
	merged := mergedLeader(t, newTestLeader(t))
	l, found := knowingSurvivor(t)
	unsearched := proto.CloneOf(found)
	unsearched.Tables = nil
	if l.survey(merged, unsearched); l.view.Surveyed() || len(l.view.Unneeded("late-0")) > 0 {
		t.Fatal("the nodes need not search their copies again")
	}
	l.awaitAdoption(found)
}

func TestNoSnapshotGoesToANodeThatMayHoldUnknownTablesInItsKeys(t *testing.T) {
	l := newTestLeader(t)
	l.mergeAcrossUnknownKeys()
	l.settleReshaping()
	found, merged := l.stranger(50, keys.TableSpan(strangeTable)), l.shards()[0]
	l.moveToLateNodes(found)
	l.view.Take("late-0", &pb.Report{Inventory: &pb.Inventory{Leap: l.view.Leap(), Copies: []*pb.Copy{found}}})
	l.view.Take("late-1", &pb.Report{Inventory: &pb.Inventory{Leap: l.view.Leap()}})
	for node, fits := range map[string]bool{"late-0": false, "late-1": true, "late-2": false} {
		if balance.NewRound(l.view).Fits(merged, merged.Replicas[0], &balance.Target{Name: node, Room: 1 << 40}) != fits {
			t.Errorf("the shard should fit on %s: %t", node, fits)
		}
	}
}

// The shard has moved to nodes that start late, and seems to have no copy, or one that missed a drop.
func TestDroppingTheKnownTablesOfAMovedShardSparesItsUnknownOnes(t *testing.T) {
	for _, staleCopy := range []bool{false, true} {
		l := newTestLeader(t)
		s, made := l.shards()[0], l.view.Named("first").Id+1
		l.beginSurvey(someRebuild, 0)
		var copies []*pb.Copy
		for i := range s.Replicas {
			l.hear(s, i, &pb.ReplicaReport{State: pb.ReplicaReport_BROKEN, Note: pb.NoteAbsent})
		}
		if staleCopy {
			l.hear(s, 0, wholeCopy())
			copies = append(copies, leaderOf(s))
			copies[0].Leading, copies[0].Published = false, true
		}
		l.survey(copies...)
		commands, _, _ := l.nextChange(l.request(drop, "first", ""))
		l.apply(commands...)
		if l.survey(copies...); len(l.shards()) > 0 || len(l.view.Unneeded("node-0")) != len(copies) {
			t.Fatalf("stale copy: %t; after the drop the shards are %v", staleCopy, l.shards())
		}

		moved := leaderOf(s)
		moved.Published, moved.Tables = true, []uint64{made}
		l.moveToLateNodes(moved)
		if l.survey(moved); l.recovered(made) == nil || l.view.TableCount() != 1 {
			t.Errorf("stale copy: %t; of %d tables, the unknown one is %v", staleCopy, l.view.TableCount(), l.recovered(made))
		}
	}
}

// The shard has no known table. Its last copy is on a node that missed its move, which looks like a drop.
func TestAShardThatSeemsDroppedIsNotDeletedUnasked(t *testing.T) {
	l := newTestLeader(t)
	split := &pb.BeginSplit{At: catalog.At(l.shards()[0]), Key: keys.TableSpan(l.view.Named("first").Id).End}
	l.apply(&pb.Command{Kind: &pb.Command_BeginSplit{BeginSplit: split}})
	l.settle()
	half := l.shards()[1]
	stale := leaderOf(half)
	stale.Leading, stale.Published = false, true
	l.beginSurvey(someRebuild, 0)
	l.hear(half, 0, wholeCopy())
	for i := 1; i < catalog.Copies; i++ {
		l.hear(half, i, &pb.ReplicaReport{State: pb.ReplicaReport_BROKEN, Note: pb.NoteAbsent})
	}
	if l.survey(stale); l.view.Shard(half.Id) == nil || !l.view.SeemsDropped(l.view.Shard(half.Id)) || len(l.view.Unneeded("node-0")) > 0 {
		t.Errorf("the shards are %v", l.shards())
	}
}
