package coordinator

import (
	"fmt"
	"slices"
	"testing"

	"github.com/longshore-db/longshore/internal/catalog"
	"github.com/longshore-db/longshore/internal/keys"
	"github.com/longshore-db/longshore/internal/knownbug"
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

// The two tables are a group. Only the first one's nodes had heard that it was published.
func TestAnUnknownGroupComesBackWholeOrNotAtAll(t *testing.T) {
	knownbug.Open(t, "`recover --catalog` can bring back half of a group that was about to open")
	l := newTestLeader(t)
	first, second := l.stranger(50, keys.TableSpan(strangeTable)), l.stranger(51, keys.TableSpan(strangeTable+1))
	second.Published, second.Tables = false, []uint64{strangeTable + 1}
	known := leaderOf(l.shards()[0])
	l.beginSurvey(someRebuild, 0)
	if l.survey(known, first, second); (l.recovered(strangeTable) == nil) != (l.recovered(strangeTable+1) == nil) {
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
	found.Leading, found.Members = false, slices.Clone(found.Members)
	found.Members[1] = &pb.Replica{Id: 99, Node: found.Members[1].Node}
	l.beginSurvey(someRebuild, 0)
	l.survey(found)
	l.join(found.Members[1].Node, 2)
	if s := l.shards()[0]; s.ReplicaOn(found.Members[1].Node, 2).GetId() != 99 || l.view.Ruined(s, s.Member(99)) {
		t.Errorf("its record is %v", s)
	}
}
