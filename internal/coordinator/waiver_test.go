package coordinator

import (
	"slices"
	"testing"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/coordinator/catalog"
	"github.com/longshore-db/longshore/internal/pb"
)

// A lostShard is the shard of the table "first" and of the old tables of a replacement. Two of its disks were emptied.
type lostShard struct{ testLeader }

func newLeaderWithOldTables(t *testing.T) testLeader {
	l := newTestLeader(t)
	l.apply(&pb.Command{Kind: &pb.Command_UseVersion{UseVersion: 5}})
	for _, name := range groupTables {
		l.create(name)
	}
	l.settle()
	return l
}

func newLostShard(t *testing.T) lostShard {
	l := lostShard{newLeaderWithOldTables(t)}
	for _, r := range l.shard().Replicas[1:] {
		l.join(r.Node, 2)
	}
	l.hear(l.shard(), 0, wholeCopy())
	return l
}

func (l lostShard) shard() *pb.Shard { return l.shards()[0] }

// addJoiners replaces the second and third replicas.
func (l lostShard) addJoiners() {
	for i, r := range l.shard().Replicas[1:] {
		l.move(r, r.Node)
		l.hear(l.shard(), i+1, &pb.ReplicaReport{State: pb.ReplicaReport_JOINING})
	}
}

// passedOver reports whether a rename ends although the shard commits nothing.
func (l lostShard) passedOver(from, to string) bool {
	for range 2 {
		commands, _, _ := l.nextChange(l.request(rename, from, to))
		_ = l.try(commands...) // the second try may find the first under way, or done
	}
	return l.view.Named(from) == nil
}

func TestARecoveredShardWhoseNodeIsAwayIsNotPassedOver(t *testing.T) {
	for _, waivedBefore := range []bool{false, true} {
		for name, steps := range map[string][]func(lostShard){
			"ordered":             nil,
			"settled":             {lostShard.settle},
			"copying":             {lostShard.addJoiners},
			"settled and copying": {lostShard.settle, lostShard.addJoiners},
		} {
			l := newLostShard(t)
			if waivedBefore && !l.passedOver("first", "second") {
				t.Fatal("a rename waits for a lost shard")
			}
			l.salvageAll()
			for _, step := range steps {
				step(l)
			}
			l.view.Disconnect(l.shard().Replicas[0].Node)
			lost := l.view.Lost(l.shard()) && steps != nil
			if passed := l.passedOver(groupTables[0], "other"); passed || lost {
				t.Errorf("waived before: %v, %s: passed over: %v, lost: %v", waivedBefore, name, passed, lost)
			}
		}
	}
}

func TestAReplacementWaitsForARecoveredShardThatDoesNotReport(t *testing.T) {
	l := newLostShard(t)
	l.salvageAll()
	l.addJoiners()
	l.hear(l.shard(), 0, &pb.ReplicaReport{State: pb.ReplicaReport_RECOVERING})
	_, shards := l.publishGroup()
	for _, s := range shards {
		l.hearStored(s, catalog.Copies)
	}
	for range 2 {
		l.turn()
	}
	if l.view.Named(groupTables[0]).Job != 0 {
		t.Error("the table was replaced")
	}
}

func TestAMissingReportWaivesNoFenceWhereTwoMembersAreLeft(t *testing.T) {
	l := newLostShard(t)
	l.addJoiners()
	if !l.passedOver("first", "second") {
		t.Fatal("a rename waits for a lost shard whose members have all reported")
	}
	if l.view.Disconnect(l.shard().Replicas[0].Node); l.passedOver("second", "third") {
		t.Error("the shard is passed over without its voter's report")
	}
}

func TestARebuiltShardIsNotLostAgainWhileItsNewVotersReportsAreLate(t *testing.T) {
	l := newLostShard(t)
	l.salvageAll()
	l.addJoiners()
	l.settle()
	s := l.shard()
	l.hear(s, 0, &pb.ReplicaReport{State: pb.ReplicaReport_RUNNING, Leading: true, CoversSpan: true})
	if v := l.view; v.Lost(s) || v.Availability(s).Unavailable() || !v.Availability(s).Serves() {
		t.Errorf("lost: %v, unavailable: %v, serves: %v", v.Lost(s), v.Availability(s).Unavailable(), v.Availability(s).Serves())
	}
}

func TestATableThatIsBeingReplacedShowsOnceItsOldTableHasGone(t *testing.T) {
	for _, action := range []api.ChangeTableRequest_Action{drop, rename} {
		l, name := newLeaderWithOldTables(t), groupTables[0]
		job, shards := l.publishGroup()
		l.hearStored(l.shards()[0], catalog.Copies)
		l.mustChange(action, name, "aside")
		l.settle()
		if _, err := l.locate(&api.LocateRequest{Table: name}); api.ReasonOf(err) != api.Reason_REASON_BEING_RESTORED {
			t.Errorf("%v: a look-up gives %v", action, err)
		}
		for _, s := range shards {
			l.hearStored(s, catalog.Copies)
		}
		l.turn()
		l.settle()
		for _, name := range groupTables {
			if table := l.view.Named(name); table.GetJob() != job.Number || table.Shown() != pb.TableRecord_READY {
				t.Errorf("%v: in the end, %s is %v", action, name, table)
			}
		}
	}
}

func TestACancelInMidSwapOpensOldTablesThatHaveAShardDown(t *testing.T) {
	l := newLeaderWithOldTables(t)
	job, _ := l.publishGroup()
	for _, s := range l.shards() {
		l.hearStored(s, catalog.Copies)
	}
	l.turn()
	name := groupTables[0]
	if l.view.Named(name).Swap == nil {
		t.Fatal("the swap has not begun")
	}
	l.cancelJob(job)
	if _, err := l.locate(&api.LocateRequest{Table: name}); err != nil {
		t.Fatal(err)
	}
	if slices.ContainsFunc(l.shards()[0].Fences, func(f *pb.Fence) bool { return !f.Waived }) {
		t.Error("the swap's fence would count for the table's next change")
	}
}
