package coordinator

import (
	"errors"
	"testing"

	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/coordinator/catalog"
	"github.com/longshore-db/longshore/internal/pb"
)

// The end of its sessions marks every shard to be classified, and the next leader then merges one away.
func TestAFormerLeaderLooksForLostShardsAfterOneIsDeleted(t *testing.T) {
	l := newTestLeader(t)
	id := l.create("second").Id
	settle := func(id uint64) {
		l.apply(&pb.Command{Kind: &pb.Command_Settle{Settle: &pb.Settle{At: catalog.At(l.catalog.Shard(id))}}})
	}
	split := &pb.BeginSplit{At: catalog.At(l.catalog.Shard(id)), Key: keys.Encode(l.catalog.Named("second").Id, nil)}
	l.apply(&pb.Command{Kind: &pb.Command_BeginSplit{BeginSplit: split}})
	right := l.catalog.Shard(id).Split.Right
	settle(id)

	l.resign()
	l.view.Disconnect("node-0")
	l.catalog.Watch(nil)
	merge := &pb.BeginMerge{Left: catalog.At(l.catalog.Shard(id)), Right: catalog.At(l.catalog.Shard(right))}
	l.apply(&pb.Command{Kind: &pb.Command_BeginMerge{BeginMerge: merge}})
	l.apply(&pb.Command{Kind: &pb.Command_CommitMerge{CommitMerge: catalog.At(l.catalog.Shard(right))}})
	if settle(id); l.catalog.Shard(right) != nil {
		t.Fatal("the shards have not merged")
	}
	if reported, waivers := l.lastCopiesReported(); !reported || len(waivers) > 0 {
		t.Errorf("got %v and the waivers %v, though no shard is lost", reported, waivers)
	}
}

// Its log stays open until its tasks have ended, and by then every node seems to be away.
func TestALeaderThatHasResignedProposesNothing(t *testing.T) {
	l := newTestLeader(t)
	l.resign()
	if err := l.setNodeState("node-0", pb.NodeRecord_GONE); !errors.Is(err, errDeposed) {
		t.Errorf("giving up a node gave %v", err)
	}
}
