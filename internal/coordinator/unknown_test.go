package coordinator

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/base/knownbug"
	"github.com/longshore-db/longshore/internal/coordinator/balance"
	"github.com/longshore-db/longshore/internal/coordinator/catalog"
	"github.com/longshore-db/longshore/internal/coordinator/restore"
	"github.com/longshore-db/longshore/internal/pb"
)

// strangeTable is an id that only a lost catalog has given out.
const strangeTable = 1 << 30

// stranger returns the leader's copy of a restored shard that the catalog has never heard of, and that has had no order.
func (l testLeader) stranger(id uint64, span keys.Span) *pb.Copy {
	found := &pb.Copy{Shard: id, Start: span.Start, End: span.End, Leading: true, Published: true, Tables: []uint64{strangeTable}}
	for i := range uint64(catalog.Copies) {
		found.Members = append(found.Members, &pb.Replica{Id: 10*id + i, Node: fmt.Sprint("node-", i)})
	}
	return found
}

func (l testLeader) recovered(table uint64) *pb.TableRecord {
	return l.view.Named(fmt.Sprint(catalog.RecoveredPrefix, table))
}

func TestATableThatWasCreatedInAKnownShardComesBack(t *testing.T) {
	l := newTestLeader(t)
	found, made := leaderOf(l.shards()[0]), l.view.Named("first").Id+1
	stale := leaderOf(l.shards()[0])
	stale.Leading, stale.Tables = false, []uint64{made + 1} // it has missed that table's drop
	found.Tables, found.Fences = []uint64{made}, []*pb.Fence{{Table: made, Version: 2}, {Table: made + 1, Version: pb.Tombstone}}
	l.beginSurvey(someRebuild, 0)
	l.survey(found, stale)
	if l.recovered(made).GetVersion() != 2 || l.recovered(made+1) != nil {
		t.Fatalf("it has learnt of %v and %v", l.recovered(made), l.recovered(made+1))
	}
	for table, kept := range map[uint64]bool{made: true, made + 1: false, made + 2: false} {
		if slices.ContainsFunc(l.shards()[0].Fences, func(f *pb.Fence) bool { return f.Refuses(table, 2) }) == kept {
			t.Errorf("table %d is kept: %t; the order is %v", table, kept, l.shards()[0])
		}
	}
}

func TestAnUnknownTableIsServedOnlyWithAllItsShards(t *testing.T) {
	l := newTestLeader(t)
	whole, middle := keys.TableSpan(strangeTable), keys.Encode(strangeTable, []byte("m"))
	left, right := l.stranger(50, keys.Span{Start: whole.Start, End: middle}), l.stranger(51, keys.Span{Start: middle, End: whole.End})
	known := leaderOf(l.shards()[0])
	l.beginSurvey(someRebuild, 0)
	l.survey(known)

	abandoned := l.stranger(49, right.Span()) // an earlier load of the same piece
	abandoned.Published = false
	l.view.Take("node-0", &pb.Report{Inventory: &pb.Inventory{Leap: l.view.Leap(), Copies: []*pb.Copy{left, abandoned}}})
	if unneeded := l.view.Unneeded("node-0"); len(unneeded) > 0 {
		t.Fatalf("%v may be deleted before the catalog has looked at them", unneeded)
	}
	if l.survey(left, abandoned); l.recovered(strangeTable) == nil || !l.view.AwaitsSurvey(strangeTable) {
		t.Fatalf("with half of its keys, the table is %v in %v", l.recovered(strangeTable), l.shards())
	}
	if l.survey(right); l.catalog.Surveying() || len(l.shards()) != 3 || l.shards()[2].Id != right.Shard {
		t.Fatalf("the shards are %v", l.shards())
	}

	l.mustChange(drop, l.recovered(strangeTable).Name, "")
	l.settle()
	left.Leading = false
	if l.survey(left); l.recovered(strangeTable) != nil || len(l.view.Unneeded("node-0")) != 1 {
		t.Errorf("a copy that missed the drop has brought back %v", l.shards())
	}
}

// halfPublishedGroup returns copies of the two shards of a group that another catalog has published, of which only the
// first has heard, and one of an earlier load of the second. The leader's catalog is rebuilt, and has heard from its own shard.
func (l testLeader) halfPublishedGroup() (heard, unaware, abandoned *pb.Copy) {
	lost := newTestLeader(l.t)
	job, shards := lost.planGroup()
	lost.seal(shards[1])
	lost.apply(&pb.Command{Kind: &pb.Command_Rebuild{Rebuild: &pb.Rebuild{At: catalog.At(lost.view.Shard(shards[1].Id)), Nodes: []string{"node-0", "node-1", "node-2"}}}})
	again := slices.Collect(lost.view.ShardsIn(catalog.JobSpan(job)))[1]
	lost.seal(shards[0])
	lost.seal(again)
	lost.turn()

	copyOf := func(s *pb.Shard, table uint64) *pb.Copy {
		found := l.stranger(s.Id, keys.TableSpan(table))
		found.Published, found.AwaitsGroup, found.Tables = false, true, []uint64{table}
		return found
	}
	heard, unaware, abandoned = copyOf(shards[0], strangeTable), copyOf(again, strangeTable+1), copyOf(shards[1], strangeTable+1)
	heard.Published, heard.AwaitsGroup, heard.PublishedWith = true, false, lost.view.Shard(heard.Shard).Content.PublishedWith
	known := leaderOf(l.shards()[0])
	l.beginSurvey(someRebuild, 0)
	l.survey(known)
	return heard, unaware, abandoned
}

func (l testLeader) checkGroupCameBack(heard, unaware *pb.Copy) {
	l.t.Helper()
	if l.recovered(strangeTable) == nil || l.recovered(strangeTable+1) == nil || l.catalog.Surveying() || l.view.Shard(heard.Shard) == nil || l.view.Shard(unaware.Shard) == nil {
		l.t.Errorf("the tables are %v and %v, in %v", l.recovered(strangeTable), l.recovered(strangeTable+1), l.shards())
	}
}

func TestAnUnknownGroupComesBackWholeOrNotAtAll(t *testing.T) {
	t.Run("together", func(t *testing.T) {
		l := newTestLeader(t)
		heard, unaware, abandoned := l.halfPublishedGroup()
		ahead := l.stranger(heard.Shard, heard.Span()) // it leads, and has not heard either
		ahead.Published, heard.Leading = false, false
		l.survey(heard, ahead, unaware, abandoned)
		l.checkGroupCameBack(heard, unaware)
	})
	t.Run("the unaware shard comes last, after its abandoned load", func(t *testing.T) {
		l := newTestLeader(t)
		heard, unaware, abandoned := l.halfPublishedGroup()
		if l.survey(heard, abandoned); l.view.Shard(abandoned.Shard) != nil {
			t.Fatal("a load that was given up is adopted")
		}
		l.failOver()
		l.survey(unaware)
		l.checkGroupCameBack(heard, unaware)
	})
	t.Run("the unaware shard comes first", func(t *testing.T) {
		l := newTestLeader(t)
		heard, unaware, _ := l.halfPublishedGroup()
		l.survey(unaware)
		l.view.Disconnect("node-2")
		l.view.Now = l.view.Now.Add(time.Hour)
		if unneeded := l.view.Unneeded("node-0"); !l.view.Surveyed() || len(unneeded) > 0 {
			t.Fatalf("while a node is away, %v may be deleted (surveyed: %t)", unneeded, l.view.Surveyed())
		}
		l.join("node-2", 1)
		l.survey(unaware, heard)
		l.checkGroupCameBack(heard, unaware)
	})
	t.Run("no shard has heard", func(t *testing.T) {
		l := newTestLeader(t)
		_, unaware, _ := l.halfPublishedGroup()
		l.survey(unaware)
		l.view.Disconnect("node-2")
		l.apply(nodeStateCommand("node-2", pb.NodeRecord_GONE))
		if l.recovered(strangeTable+1) != nil || len(l.view.Unneeded("node-0")) != 1 {
			t.Errorf("the copy is kept; the shards are %v", l.shards())
		}
	})
}

// A replica that is absorbed is deleted, with what it has stored of its group.
func TestNoShardOfAGroupIsAbsorbedBeforeItsReport(t *testing.T) {
	l := newTestLeader(t)
	_, shards := l.publishGroup()
	merges := func() bool {
		round := balance.NewRound(l.view)
		balance.New().Even(round, nil)
		return slices.ContainsFunc(round.Commands, func(c *pb.Command) bool { return c.GetBeginMerge() != nil })
	}
	l.hearStored(l.shards()[0], catalog.Copies)
	l.hearStored(shards[0], catalog.Copies)
	if merges() {
		t.Error("a shard is absorbed while another of its group has yet to hear of the publishing")
	}
	l.hearStored(shards[1], catalog.Copies)
	l.apply(restore.Report(l.view)...)
	if !merges() {
		t.Error("the small shards do not merge after the report")
	}
}

// No node that the catalog knows is away, so it lets the unaware shard go before the other one's nodes start.
func TestAGroupIsWholeThoughOnlyNodesThatTheSurvivorNeverKnewHeardOfItsPublishing(t *testing.T) {
	knownbug.Open(t, "`recover --catalog` can bring back half of a group that was about to open")
	l := newTestLeader(t)
	heard, unaware, _ := l.halfPublishedGroup()
	copies := []*pb.Copy{heard}
	if l.survey(unaware); len(l.view.Unneeded("node-0")) == 0 {
		copies = append(copies, unaware)
	}
	if l.survey(copies...); (l.recovered(strangeTable) == nil) != (l.recovered(strangeTable+1) == nil) {
		t.Errorf("the tables are %v and %v", l.recovered(strangeTable), l.recovered(strangeTable+1))
	}
}

func TestTheShardsOfAnUnknownRestoreThatWasNotReportedAreLetGo(t *testing.T) {
	l := newTestLeader(t)
	loaded := l.stranger(50, keys.TableSpan(strangeTable))
	loaded.Published = false
	l.beginSurvey(someRebuild, 0)
	if l.survey(loaded); l.recovered(strangeTable) != nil || len(l.view.Unneeded("node-0")) != 1 {
		t.Errorf("the shards are %v", l.shards())
	}
}

// The lost catalog has replaced node-1's disk and made a replica on the new one, which starts late.
func TestAReplicaThatWasLearntFromAnotherCopyIsOnItsNodesNewDisk(t *testing.T) {
	l := newTestLeader(t)
	found := leaderOf(l.shards()[0])
	found.Leading, found.Members, found.MembersGen = false, slices.Clone(found.Members), found.Gen+1
	found.Members[1] = &pb.Replica{Id: 99, Node: found.Members[1].Node}
	l.beginSurvey(someRebuild, 0)
	l.survey(found)
	l.join(found.Members[1].Node, 2)
	if s := l.shards()[0]; s.ReplicaOn(found.Members[1].Node, 2).GetId() != 99 || l.view.Unrecoverable(s, s.Member(99)) {
		t.Errorf("its record is %v", s)
	}
}
