package backupjob

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/longshore-db/longshore/internal/pb"
)

func knownBy(count int, nodes ...string) (held []*Held) {
	for i := range count {
		held = append(held, &Held{Piece: &pb.Piece{Number: int64(i), Shard: uint64(i + 1)}, Knowing: nodes})
	}
	return held
}

func TestEachNodeGetsOneBatchAndTheSameShardsAtEveryPoint(t *testing.T) {
	shares := func(nodes ...string) map[string][]int64 {
		byNode := map[string][]int64{}
		for _, batch := range NewBatches(knownBy(3000, nodes...)).Start(time.Now(), false) {
			if byNode[batch.Node] != nil || len(batch.Pieces) < 900 {
				t.Errorf("%s gets a second batch, or one of %d pieces", batch.Node, len(batch.Pieces))
			}
			byNode[batch.Node] = batch.Pieces
		}
		return byNode
	}
	if fmt.Sprint(shares("a", "b", "c")) != fmt.Sprint(shares("c", "a", "b")) {
		t.Error("the shares differ between two points")
	}
}

func TestOtherNodesTakeThePiecesOfOneThatFailsIsLateOrDoesNotKnow(t *testing.T) {
	now := time.Now()
	for name, hold := range map[string]func(*Batches, *Batch){
		"fails":         func(b *Batches, batch *Batch) { b.Fail(batch, Silent, now) },
		"is late":       func(*Batches, *Batch) {},
		"does not know": func(b *Batches, batch *Batch) { b.Finish(batch, batch.Pieces) },
	} {
		b, stored := NewBatches(knownBy(30, "a", "b", "c")), []int64{}
		for at := now; !b.Done() && at.Sub(now) <= lateBatch; at = at.Add(time.Second) {
			for _, batch := range b.Start(at, false) {
				if batch.Node == "a" {
					hold(b, batch)
				} else {
					stored = append(stored, b.Finish(batch, nil)...)
				}
			}
		}
		if slices.Sort(stored); len(stored) != 30 || len(slices.Compact(stored)) != 30 {
			t.Errorf("if a node %s, the others store %v", name, stored)
		}
	}
}

func TestAPieceIsLeftToAComparisonOnlyIfAnotherReplicaCouldMakeThat(t *testing.T) {
	for _, nodes := range [][]string{{"a", "b"}, {"a", "b", "c"}} {
		b, now := NewBatches(knownBy(5, nodes...)), time.Now()
		for at := now; at.Sub(now) < 3*pieceTimeout; at = at.Add(time.Second) {
			for _, batch := range b.Start(at, false) {
				b.Fail(batch, Troubled, at)
			}
			if b.Done() && at.Sub(now) < pieceTimeout {
				t.Fatalf("the pieces of %v are given up after %v", nodes, at.Sub(now))
			}
		}
		if b.Done() != (len(nodes) < 3) {
			t.Errorf("while %v cannot use the store, given up is %v", nodes, b.Done())
		}
	}
}
