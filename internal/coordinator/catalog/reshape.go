package catalog

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/pb"
)

// Splits and merges are ordered here, carried out in the shards' own logs, and
// completed by settle. A merge has two steps: freeze the right shard, which
// can be undone, then let the left absorb it, which only the left can refuse.

func (c *Catalog) editResting(at *pb.ShardAt) (*pb.Shard, error) {
	s, err := c.editAt(at)
	if err == nil && (!s.Published || !s.Settled || s.HasLate()) {
		return nil, fmt.Errorf("shard %d is not at rest: %w", s.Id, ErrStale)
	}
	return s, err
}

func (c *Catalog) beginSplit(cmd *pb.BeginSplit) error {
	s, err := c.editResting(cmd.At)
	if err != nil {
		return err
	}
	if s.Halve = len(cmd.Key) == 0; s.Halve {
		c.putShard(s)
		return nil
	}
	if len(cmd.Key) < keys.PrefixLen || !s.Span().Contains(cmd.Key) || bytes.Equal(cmd.Key, s.Start) {
		return fmt.Errorf("split key outside shard %d: %w", s.Id, ErrStale)
	}
	c.header.LastShard++
	s.Split = &pb.Split{Key: cmd.Key, Right: c.header.LastShard, ForLoad: cmd.ForLoad}
	s.StoredBytes, s.LogicalBytes = cmd.StoredBytes, cmd.LogicalBytes
	c.order(s)
	c.putShard(s)
	return nil
}

func (c *Catalog) finishSplit(left *pb.Shard, cmd *pb.Settle) {
	split := left.Split
	left.Split = nil
	right := left.Clone()
	right.Id, right.Start, left.End = split.Right, split.Key, split.Key
	right.LoadEdge = split.ForLoad
	right.DoneGen = 0 // no replica of it is older than the split, which may have been made at an earlier gen
	for _, r := range right.Replicas {
		r.Incarnation, r.Joiner = 0, false
	}
	// The right one's leader corrects this guess. It errs on the large side, so that a half that
	// must split again is waited for even if its leader restarts before measuring it.
	right.StoredBytes = max(left.StoredBytes/2, left.StoredBytes-cmd.StoredBytes)
	right.LogicalBytes = left.LogicalBytes / 2
	left.StoredBytes, left.LogicalBytes = cmd.StoredBytes, cmd.LogicalBytes
	for _, half := range []*pb.Shard{left, right} {
		c.resetSplitSize(half, 0)
		c.putShard(half)
	}
}

// Adjacent reports whether nothing lies, or will ever lie, between two shards.
func (c *Catalog) Adjacent(left, right *pb.Shard) bool {
	for next := range c.ShardsFrom(left.End) {
		if next.Id != right.Id {
			return false
		}
		both := keys.Span{Start: left.Start, End: right.End}
		for _, job := range c.restores.unplanned {
			if !Planned(job) && JobSpan(job).Overlaps(both) {
				return false
			}
		}
		return true
	}
	return false
}

// SharedNodes counts the nodes that hold a replica of both shards.
func SharedNodes(a, b *pb.Shard) (count int) {
	for _, r := range a.Replicas {
		if slices.ContainsFunc(b.Replicas, func(o *pb.Replica) bool { return o.Node == r.Node && o.Disk == r.Disk }) {
			count++
		}
	}
	return count
}

func (c *Catalog) beginMerge(cmd *pb.BeginMerge) error {
	left, err := c.editResting(cmd.Left)
	if err != nil {
		return err
	}
	right, err := c.editResting(cmd.Right)
	if err != nil {
		return err
	}
	if !c.Adjacent(left, right) || SharedNodes(left, right) != Copies {
		return fmt.Errorf("merging shards %d and %d: %w", left.Id, right.Id, ErrStale)
	}
	right.Freeze, right.SplitSize = &pb.Freeze{Left: left.Id, LimitMs: cmd.LimitMs}, max(right.SplitSize, cmd.SplitSize)
	if c.Version() >= tableSizesVersion {
		right.Freeze.SplitSize = cmd.SplitSize
	}
	c.order(right)
	c.putShard(right)
	return nil
}

// editFrozen returns a shard that has been told to freeze and is not yet being absorbed.
func (c *Catalog) editFrozen(at *pb.ShardAt) (*pb.Shard, error) {
	right, err := c.editAt(at)
	if err == nil && (right.Freeze == nil || c.Absorbing(right)) {
		return nil, fmt.Errorf("shard %d is not waiting to merge: %w", right.Id, ErrStale)
	}
	return right, err
}

// Absorbing reports whether right's merge is past the point of no return.
func (c *Catalog) Absorbing(right *pb.Shard) bool {
	return c.shardByID.Get(right.Freeze.GetLeft()).GetAbsorb().GetRight() == right.Id
}

// CanAbsorb reports whether the left shard of right's merge is still as the merge needs it.
func (c *Catalog) CanAbsorb(right *pb.Shard) bool {
	left := c.shardByID.Get(right.Freeze.GetLeft())
	return left.GetSettled() && c.Adjacent(left, right) && SharedNodes(left, right) == Copies
}

func (c *Catalog) commitMerge(at *pb.ShardAt) error {
	right, err := c.editFrozen(at)
	if err != nil {
		return err
	}
	if !c.CanAbsorb(right) {
		return fmt.Errorf("merging shard %d: %w", right.Id, ErrStale)
	}
	left := c.shardByID.Get(right.Freeze.Left).Clone()
	left.Absorb = &pb.Absorb{Right: right.Id, FrozenGen: right.Gen, End: right.End}
	left.Fences = slices.Clone(right.Fences) // any are waived, and may be in no log yet
	c.order(left)
	c.putShard(left)
	return nil
}

func (c *Catalog) abortMerge(at *pb.ShardAt) error {
	right, err := c.editFrozen(at)
	if err != nil {
		return err
	}
	right.Freeze = nil
	c.order(right)
	c.putShard(right)
	return nil
}

// revokeMerge calls off a committed merge that the left shard has refused in its own log.
func (c *Catalog) revokeMerge(at *pb.ShardAt) error {
	left, err := c.editAt(at)
	if err != nil {
		return err
	}
	right := c.shardByID.Get(left.Absorb.GetRight())
	if left.Absorb == nil {
		return fmt.Errorf("shard %d is not merging: %w", left.Id, ErrStale)
	}
	left.Absorb = nil
	c.order(left)
	c.putShard(left)
	if right == nil { // its tables were dropped
		return nil
	}
	return c.abortMerge(At(right))
}

func (c *Catalog) finishMerge(left *pb.Shard, cmd *pb.Settle) {
	right := c.shardByID.Get(left.Absorb.Right)
	if right != nil {
		left.SplitSize = max(left.SplitSize, right.SplitSize)
		left.RecoveredGen = max(left.RecoveredGen, right.RecoveredGen)
		c.deleteShard(right.Id)
	}
	left.End, left.Absorb, left.Halve = left.Absorb.End, nil, false
	c.resetSplitSize(left, right.GetFreeze().GetSplitSize())
	left.StoredBytes, left.LogicalBytes = cmd.StoredBytes, cmd.LogicalBytes
	c.putShard(left)
}

// MayEndAt reports whether s can end at another key with no table losing its shard, and no shard its keys.
func (c *Catalog) MayEndAt(s *pb.Shard, end []byte) bool {
	if bytes.Compare(end, s.End) < 0 {
		for range c.TablesIn(keys.Span{Start: end, End: s.End}) {
			return false
		}
		return bytes.Compare(s.Start, end) < 0
	}
	for range c.ShardsIn(keys.Span{Start: s.End, End: end}) {
		return false
	}
	return true
}

func (c *Catalog) setEnd(cmd *pb.SetEnd) error {
	s, err := c.editResting(cmd.At)
	if err != nil {
		return err
	}
	if !c.MayEndAt(s, cmd.End) {
		return fmt.Errorf("the end of shard %d: %w", s.Id, ErrStale)
	}
	s.End = cmd.End
	c.putShard(s)
	return nil
}
