package catalog

import (
	"bytes"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/pb"
)

// Changes lists the shards and tables whose records have been added, changed or removed.
type Changes struct {
	Shards map[uint64]ShardChange
	Tables map[uint64]struct{}
}

// ShardChange covers all that a shard's record has said meanwhile.
type ShardChange struct {
	Span  keys.Span
	Nodes []string
	// onlyMoved says that each change was a step in moving a replica, which changes no pair.
	onlyMoved bool
}

// MayHideWrites reports whether the shard's pairs may have changed in a way that no node which vouches has noted.
func (c ShardChange) MayHideWrites(vouches func(node string) bool) bool {
	return !c.onlyMoved || slices.ContainsFunc(c.Nodes, func(node string) bool { return !vouches(node) })
}

func (c *Changes) addShard(id uint64, more ShardChange) {
	change, found := c.Shards[id]
	if !found || bytes.Compare(more.Span.Start, change.Span.Start) < 0 {
		change.Span.Start = more.Span.Start
	}
	if bytes.Compare(more.Span.End, change.Span.End) > 0 {
		change.Span.End = more.Span.End
	}
	for _, node := range more.Nodes {
		if !slices.Contains(change.Nodes, node) {
			change.Nodes = append(change.Nodes, node)
		}
	}
	change.onlyMoved = more.onlyMoved && (change.onlyMoved || !found)
	c.Shards[id] = change
}

// noteEdit takes a shard's old and new records, of which either may be nil. Another planned leader alone is no change.
func (c *Changes) noteEdit(before, after *pb.Shard) {
	if before != nil && after != nil && before.Leader != after.Leader {
		led := proto.CloneOf(before)
		if led.Leader = after.Leader; proto.Equal(led, after) {
			return
		}
	}
	moved := onlyMoves(before, after)
	c.noteShard(before, moved)
	c.noteShard(after, moved)
}

// onlyMoves reports whether two records differ only in what a move through the shard's Raft group changes.
func onlyMoves(before, after *pb.Shard) bool {
	if !before.GetPublished() || after == nil || before.Survivor != nil || before.Unconfirmed != nil || before.Lost || before.Reshaping() {
		return false
	}
	moved := proto.CloneOf(before)
	moved.Replicas, moved.Leaving, moved.Leader = after.Replicas, after.Leaving, after.Leader
	moved.Gen, moved.Settled = after.Gen, after.Settled
	moved.StoredBytes, moved.LogicalBytes = after.StoredBytes, after.LogicalBytes
	return proto.Equal(moved, after)
}

// noteShard takes a record that is added or removed, or nil.
func (c *Changes) noteShard(s *pb.Shard, onlyMoved bool) {
	if s == nil {
		return
	}
	change := ShardChange{Span: s.Span(), onlyMoved: onlyMoved}
	for _, r := range s.Members() {
		change.Nodes = append(change.Nodes, r.Node)
	}
	c.addShard(s.Id, change)
}
