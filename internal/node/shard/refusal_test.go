package shard

import (
	"testing"

	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/pb"
)

// A deposed leader's order to absorb may get into the log after the refusal, and a late thaw after a new freeze.
func TestARefusalAndItsThawBearOnlyOnTheirOwnFreeze(t *testing.T) {
	left, err := Unmarshal((&State{Span: keys.TableSpan(1)}).Refusing(5).Marshal())
	if err != nil {
		t.Fatal(err)
	}
	for frozenGen, refused := range map[uint64]bool{5: true, 6: false} {
		right := (&State{Span: keys.TableSpan(2), Gen: frozenGen, FrozenFor: 1}).Thawed(5)
		change, err := left.Apply(1, &pb.ShardOrder{Gen: 7, Absorb: &pb.Absorb{Right: 2, FrozenGen: frozenGen, End: right.Span.End}}, right)
		if err != nil || change.Absorbed == refused || (right.FrozenFor == 0) != refused {
			t.Errorf("frozen at gen %d, %+v gives %+v, %v", frozenGen, right, change, err)
		}
	}
}

func TestARefusalIsInTimeUnlessAMergeCameFirst(t *testing.T) {
	const frozenGen = 5
	right := &State{Span: keys.TableSpan(2), Gen: frozenGen, FrozenFor: 1}
	absorb := &pb.ShardOrder{Gen: 6, Absorb: &pb.Absorb{Right: 2, FrozenGen: frozenGen, End: right.Span.End}}
	split, idle := &pb.ShardOrder{Gen: 7, Split: &pb.Split{Key: right.Span.Start, Right: 3}}, &pb.ShardOrder{Gen: 8}
	var refusal *pb.ShardOrder
	for name, c := range map[string]struct {
		log    []*pb.ShardOrder
		inTime bool
	}{
		"no refusal":                {[]*pb.ShardOrder{idle}, false},
		"before another order":      {[]*pb.ShardOrder{refusal, idle}, true},
		"after another order":       {[]*pb.ShardOrder{idle, refusal}, true},
		"before the merge":          {[]*pb.ShardOrder{refusal, absorb, idle}, true},
		"after the merge":           {[]*pb.ShardOrder{absorb, refusal}, false},
		"after a merge and a split": {[]*pb.ShardOrder{absorb, split, idle, refusal}, false},
	} {
		left := &State{Span: keys.TableSpan(1), Gen: 2}
		for _, order := range c.log {
			if order == refusal {
				left = left.Refusing(frozenGen)
			} else if change, err := left.Apply(1, order, right); err != nil {
				t.Fatal(err)
			} else if left, err = Unmarshal(change.State.Marshal()); err != nil {
				t.Fatal(err)
			}
		}
		if left.RefusedInTime(frozenGen) != c.inTime {
			t.Errorf("%s: %+v, want in time: %t", name, left, c.inTime)
		}
	}
	if old := (&State{Span: keys.TableSpan(1), Gen: 7}).Refusing(frozenGen); old.RefusedInTime(frozenGen) {
		t.Error("a state that an earlier release stored may hide a merge")
	}
}
