package coordinator

import (
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/coordinator/catalog"
	"github.com/longshore-db/longshore/internal/node/shard"
	"github.com/longshore-db/longshore/internal/pb"
)

// surveyStraddling plays the nodes of a copy, whose last table is unknown: they split as they are ordered to, and
// a piece has a leader once it has a record. It returns the pieces when no more is ordered.
func (l testLeader) surveyStraddling(first *pb.Copy, last uint64) (pieces []*pb.Copy) {
	l.t.Helper()
	states := map[uint64]*shard.State{first.Shard: {Span: first.Span(), Gen: first.Gen, Unknown: first.Unknown}}
	for range 8 {
		pieces = nil
		for id, state := range states {
			piece, record := proto.CloneOf(first), l.view.Shard(id)
			piece.Shard, piece.Start, piece.End, piece.Gen, piece.Leading = id, state.Span.Start, state.Span.End, state.Gen, record != nil
			piece.Fences = slices.DeleteFunc(piece.Fences, func(f *pb.Fence) bool { return !f.Span().Overlaps(state.Span) })
			for _, f := range piece.Fences {
				from, to := f.Span().Intersect(state.Span).Tables()
				f.Table, f.More = from, to-from
			}
			if state.Span.Overlaps(keys.TableSpan(last)) {
				piece.Tables = []uint64{last}
			}
			pieces = append(pieces, piece)
		}
		l.view.Take("node-0", &pb.Report{Inventory: &pb.Inventory{Leap: l.view.Leap(), UnknownGrowths: l.view.UnknownGrowths(), Copies: pieces}})
		for id := range l.view.Unneeded("node-0") {
			if states[id].Span.Overlaps(keys.TableSpan(last)) && l.recovered(last) == nil {
				l.t.Fatalf("shard %d is given up beside %v", id, l.shards())
			}
		}
		l.survey(pieces...)
		for _, s := range l.shards() {
			if state := states[s.Id]; state != nil {
				if order := state.DueUnconfirmed(s); order != nil {
					if max(order.Gen, order.Split.Right) >= l.view.Leap() {
						l.t.Fatalf("nodes would not keep the right half of %v", order)
					}
					right := *state
					state.Span.End, right.Span.Start = order.Split.Key, order.Split.Key
					state.Gen, right.Gen, states[order.Split.Right] = order.Gen, order.Gen, &right
				}
			}
		}
	}
	return pieces
}

func TestAMergedShardThatComesAfterTheTableItMergedAcrossIsConfirmed(t *testing.T) {
	for _, recorded := range []bool{true, false} {
		lost := newTestLeader(t)
		merged := mergedLeader(t, lost)
		last := lost.view.Named("new").Id
		l, found := knowingSurvivor(t)
		if !recorded {
			merged.Shard = 77 // as if the lost catalog had split it off
		}
		l.survey(found)
		pieces := l.surveyStraddling(merged, last)
		if l.catalog.Surveying() || len(pieces) != 3 {
			t.Fatalf("recorded: %t; the shards are %v", recorded, l.shards())
		}
		for _, table := range []*pb.TableRecord{l.view.Named("first"), l.view.Named("second"), l.recovered(last)} {
			shards := slices.Collect(l.view.ShardsIn(keys.TableSpan(table.GetId())))
			if len(shards) != 1 || (shards[0].Id == found.Shard) != (table.GetName() == "second") {
				t.Errorf("recorded: %t; table %v is in %v of %v", recorded, table, shards, l.shards())
			}
		}
	}
}

// Only the table's second shard has been heard from.
func TestAMergedShardKeepsNoKeyOfAConfirmedTable(t *testing.T) {
	merged := mergedLeader(t, newTestLeader(t))
	l := newTestLeader(t)
	l.beginSurvey(someRebuild+1<<30, 0)
	whole := keys.TableSpan(strangeTable)
	right := l.stranger(51, keys.Span{Start: keys.Encode(strangeTable, []byte("m")), End: whole.End})
	l.moveToLateNodes(right)
	l.survey(right)
	_, last := merged.Span().Tables()
	l.surveyStraddling(merged, last)
	if s := l.view.Shard(merged.Shard); l.recovered(strangeTable) == nil || s.Unconfirmed != nil || s.Span().Overlaps(whole) || len(s.Replicas) != catalog.Copies {
		t.Errorf("the table is %v in %v", l.recovered(strangeTable), l.shards())
	}
}
