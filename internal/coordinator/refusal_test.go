package coordinator

import (
	"testing"

	"github.com/longshore-db/longshore/internal/coordinator/balance"
	"github.com/longshore-db/longshore/internal/coordinator/catalog"
	"github.com/longshore-db/longshore/internal/pb"
)

func TestACommittedMergeIsCalledOffIfItsLeftShardHasRefusedIt(t *testing.T) {
	l := newTestLeader(t)
	left, right := l.halves()
	l.apply(&pb.Command{Kind: &pb.Command_BeginMerge{BeginMerge: &pb.BeginMerge{Left: catalog.At(left), Right: catalog.At(right)}}})
	l.apply(&pb.Command{Kind: &pb.Command_CommitMerge{CommitMerge: catalog.At(l.view.Shard(right.Id))}})
	left = l.view.Shard(left.Id)
	l.hear(left, 0, &pb.ReplicaReport{State: pb.ReplicaReport_RUNNING, Leading: true, RefusedGen: left.Gen - 1})
	if command := balance.New().Step(l.view, left); command != nil {
		t.Fatalf("the refusal of an earlier order gives %v", command)
	}
	l.hear(left, 0, &pb.ReplicaReport{State: pb.ReplicaReport_RUNNING, Leading: true, RefusedGen: left.Gen})
	l.apply(balance.New().Step(l.view, left))
	if all := l.shards(); len(all) != 2 || all[0].Reshaping() || all[1].Reshaping() || all[1].Gen <= left.Gen {
		t.Errorf("the shards are %v", all)
	}
}
