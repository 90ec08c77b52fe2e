package catalog

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/pb"
)

// salvage orders one replica of a shard that has lost its majority to go on alone.
//
// Every other member leaves the record at once, so that its node deletes it and it can never vote
// again. Abandoned replicas with new ids take the two other places, and ordinary repair replaces
// them once the shard serves. The survivor may have missed fences that the catalog has long counted.
func (c *Catalog) salvage(cmd *pb.Salvage) error {
	s, err := c.editAt(cmd.At)
	if err != nil {
		return err
	}
	survivor := s.Member(cmd.Replica)
	if c.nodes[cmd.Node] != nil {
		survivor = c.newJoiner(cmd.Node)
	}
	if survivor == nil || survivor.Late || !s.Published || c.DiskGone(survivor) || c.Absorbing(s) || len(cmd.End) > 0 && !c.mayDivide(s, cmd) {
		return fmt.Errorf("salvaging replica %d of shard %d: %w", cmd.Replica, s.Id, ErrStale)
	}
	if len(cmd.End) > 0 {
		c.divide(s, cmd)
	}
	c.goOnFrom(s, survivor, cmd.Fence)
	return nil
}

// mayDivide reports whether the parts in cmd lie in order within s, are on known nodes, and leave out no table's keys.
func (c *Catalog) mayDivide(s *pb.Shard, cmd *pb.Salvage) bool {
	end := cmd.End
	skipsTo := func(key []byte) bool {
		return bytes.Compare(end, key) <= 0 && c.FirstTableKey(keys.Span{Start: end, End: key}) == nil
	}
	for _, part := range cmd.Rest {
		n, span := c.nodes[part.Node], part.Keys.Span()
		if n == nil || n.State == pb.NodeRecord_GONE || !skipsTo(span.Start) || c.FirstTableKey(span) == nil {
			return false
		}
		end = span.End
	}
	return !s.Reshaping() && bytes.Compare(s.Start, cmd.End) < 0 && skipsTo(s.End)
}

// FirstTableKey returns the first key of span that belongs to a table, or nil.
func (c *Catalog) FirstTableKey(span keys.Span) []byte {
	if bytes.Compare(span.Start, span.End) < 0 {
		for t := range c.TablesIn(span) {
			return span.Intersect(keys.TableSpan(t.Id)).Start
		}
	}
	return nil
}

// divide undoes merges whose halves are left only on different nodes, so that no copy need travel. Each later part
// is recovered as a new shard. The fences that changes wait for stay with s, since a part serves only once it has them all.
func (c *Catalog) divide(s *pb.Shard, cmd *pb.Salvage) {
	if s.Span().Overlaps(keys.TableSpan(c.header.CreateNext)) {
		c.header.CreateEnd = 0 // as in deleteIfUnused, since the parts may leave gaps
	}
	parts := int64(len(cmd.Rest) + 1)
	s.End, s.StoredBytes, s.LogicalBytes = cmd.End, s.StoredBytes/parts, s.LogicalBytes/parts
	c.putShard(s.Clone()) // so that no two records ever overlap
	for _, kept := range cmd.Rest {
		c.header.LastShard++
		part := s.Clone()
		part.Id, part.Start, part.End, part.Fences = c.header.LastShard, kept.Keys.Start, kept.Keys.End, nil
		c.goOnFrom(part, c.newJoiner(kept.Node), true)
	}
}

// goOnFrom stores s with the order that survivor is to go on alone.
func (c *Catalog) goOnFrom(s *pb.Shard, survivor *pb.Replica, fence bool) {
	survivor.Abandoned = false
	replicas := []*pb.Replica{survivor}
	for _, old := range s.Replicas {
		if old.Node != survivor.Node && len(replicas) < Copies {
			replicas = append(replicas, c.vacantReplica(old.Node))
		}
	}
	s.Replicas, s.Leaving, s.Leader = replicas, nil, survivor.Id
	if c.Version() >= 5 { // earlier entries must replay as they did
		s.Lost = false
	}
	if fence {
		c.fenceAgain(s)
	}
	c.order(s)
	for _, job := range c.PromotedWithout(survivor.Node, s.Span()) {
		if c.Version() >= CopiesVersion { // a coordinator of the sixth release may apply this entry too
			job.Following.Doubt = fmt.Sprintf("shard %d was recovered from a copy on %s, which may have lacked the point", s.Id, survivor.Node)
		}
	}
	s.Survivor = &pb.Survivor{Replica: survivor.Id, Incarnation: c.nodes[survivor.Node].Incarnation, Gen: s.Gen}
	c.noteRecovery(s)
	c.putShard(s)
}

// noteRecovery records that s goes on from one copy at its present gen, so that nodes save every other one.
func (c *Catalog) noteRecovery(s *pb.Shard) {
	s.RecoveredGen, c.header.RecoveredGen = s.Gen, s.Gen
	c.doubtSwitches(s.Span())
	c.doubtIn(s.Span(), fmt.Sprintf("shard %d was recovered from a copy that may lack changes", s.Id))
}

// RecoveredGen returns the last gen at which any shard may have been recovered, or zero.
func (c *Catalog) RecoveredGen() uint64 { return c.header.RecoveredGen }

// LastRecovery is [Catalog.RecoveredGen], or zero if only the migration has set that.
func (c *Catalog) LastRecovery() uint64 {
	if c.header.RecoveredGen == c.header.DoneGensFrom {
		return 0
	}
	return c.header.RecoveredGen
}

// vacantReplica returns a replica that only keeps a place in a record until repair fills it.
func (c *Catalog) vacantReplica(node string) *pb.Replica {
	r := c.newJoiner(node)
	r.Abandoned = true
	return r
}

func (c *Catalog) newJoiner(node string) *pb.Replica {
	r := c.newReplica(node)
	r.Joiner, r.Incarnation = true, c.nodes[node].Incarnation
	return r
}

// fitSurvivor undoes the splits that a survivor has missed, where it holds the only copy of their right halves.
// It withdraws any split under way, which the survivor cannot have reached.
func (c *Catalog) fitSurvivor(cmd *pb.FitSurvivor) error {
	s, err := c.editAt(cmd.At)
	if err != nil {
		return err
	}
	stale := fmt.Errorf("fitting shard %d to its survivor: %w", s.Id, ErrStale)
	if s.Survivor == nil || s.Merging() || s.Unconfirmed != nil {
		return stale
	}
	for _, at := range cmd.Neighbours {
		next, err := c.editAt(at)
		if err != nil || !next.Published || next.Merging() || !c.Adjacent(s, next) {
			return stale
		}
		s.End, s.Fences = next.End, append(s.Fences, next.Fences...)
	}
	for _, at := range cmd.Neighbours {
		c.deleteShard(at.Shard)
	}
	c.header.LastShard++
	s.Survivor.Surplus, s.Split = c.header.LastShard, nil
	c.fenceAgain(s)
	if c.order(s); cmd.Gather {
		s.Survivor.Gen = s.Gen // a survivor gathers only before it applies the order of this gen
	}
	if len(cmd.Neighbours) > 0 {
		c.noteRecovery(s)
	}
	c.putShard(s)
	return nil
}

// repeatFences brings a shard up to date whose disks are old, but have the keys of its record.
func (c *Catalog) repeatFences(at *pb.ShardAt) error {
	s, err := c.editAt(at)
	if err != nil {
		return err
	}
	c.fenceAgain(s)
	c.order(s)
	c.putShard(s)
	return nil
}

// fenceAgain puts every fence of its keys in the order of s, beside those that a change is waiting for. So it relies on no earlier order.
func (c *Catalog) fenceAgain(s *pb.Shard) {
	s.DoneGen = 0
	s.Fences = append(slices.DeleteFunc(s.Fences, (*pb.Fence).GetWaived), c.impliedFences(reach(s))...)
}

// impliedFences returns the fences that the catalog's tables call for in a published shard: each table's
// version, and a tombstone for each id that has no table and never will. No change waits for them.
func (c *Catalog) impliedFences(span keys.Span) (fences []*pb.Fence) {
	tombstone := func(first, end uint64) {
		if first < end {
			fences = append(fences, &pb.Fence{Table: first, More: end - first - 1, Version: pb.Tombstone, Waived: true})
		}
	}
	tombstoneUsed := func(first, end uint64) {
		if h := c.header; h.CreateNext < h.CreateEnd {
			tombstone(first, min(end, h.CreateNext))
			first = max(first, h.CreateEnd)
		}
		tombstone(first, end)
	}
	next, last := span.Tables()
	for t := range c.TablesIn(span) {
		tombstoneUsed(next, t.Id)
		if next = t.Id + 1; !setAside(t) {
			fences = withFenceOf(fences, t)
		}
	}
	tombstoneUsed(next, last+1)
	return fences
}

// withFenceOf adds the waived fence of t's version to those of the tables before it.
func withFenceOf(fences []*pb.Fence, t *pb.TableRecord) []*pb.Fence {
	if n := len(fences); n > 0 && fences[n-1].Version == t.Version && fences[n-1].Switching == (t.Rewinding != 0) && fences[n-1].Table+fences[n-1].More+1 == t.Id {
		fences[n-1].More++
		return fences
	}
	return append(fences, &pb.Fence{Table: t.Id, Version: t.Version, Waived: true, Switching: t.Rewinding != 0})
}

// reach returns the keys that s has once it has absorbed the neighbour in its order, if any.
func reach(s *pb.Shard) keys.Span {
	if s.Absorb != nil {
		return keys.Span{Start: s.Start, End: s.Absorb.End}
	}
	return s.Span()
}
