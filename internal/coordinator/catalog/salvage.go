package catalog

import (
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
	if n := c.nodes[cmd.Node]; n != nil {
		survivor = c.newReplica(n.Name)
		survivor.Joiner, survivor.Incarnation = true, n.Incarnation
	}
	if survivor == nil || survivor.Late || !s.Published || c.DiskGone(survivor) || c.Absorbing(s) {
		return fmt.Errorf("salvaging replica %d of shard %d: %w", cmd.Replica, s.Id, ErrStale)
	}
	survivor.Abandoned = false
	replicas := []*pb.Replica{survivor}
	for _, old := range s.Replicas {
		if old.Node != survivor.Node && len(replicas) < Copies {
			replicas = append(replicas, c.vacantReplica(old.Node))
		}
	}
	s.Replicas, s.Leaving, s.Leader = replicas, nil, survivor.Id
	if c.CanEndWaivers() {
		s.Lost = false
	}
	if cmd.Fence {
		c.fenceAgain(s)
	}
	c.order(s)
	s.Survivor = &pb.Survivor{Replica: survivor.Id, Incarnation: c.nodes[survivor.Node].Incarnation, Gen: s.Gen}
	c.noteRecovery(s)
	c.putShard(s)
	return nil
}

// noteRecovery records that s goes on from one copy at its present gen, so that nodes save every other one.
// It needs no cluster version, since no command depends on it and Capture hides it from earlier releases.
func (c *Catalog) noteRecovery(s *pb.Shard) {
	s.RecoveredGen, c.header.RecoveredGen = s.Gen, s.Gen
}

// RecoveredGen returns the gen of the last recovery of any shard, or zero.
func (c *Catalog) RecoveredGen() uint64 { return c.header.RecoveredGen }

// CanRecoverKept reports whether the cluster version has Salvage.node.
func (c *Catalog) CanRecoverKept() bool { return c.Version() >= 5 }

// vacantReplica returns a replica that only keeps a place in a record until repair fills it.
func (c *Catalog) vacantReplica(node string) *pb.Replica {
	r := c.newReplica(node)
	r.Joiner, r.Abandoned, r.Incarnation = true, true, c.nodes[node].Incarnation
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
	if n := len(fences); n > 0 && fences[n-1].Version == t.Version && fences[n-1].Table+fences[n-1].More+1 == t.Id {
		fences[n-1].More++
		return fences
	}
	return append(fences, &pb.Fence{Table: t.Id, Version: t.Version, Waived: true})
}

// reach returns the keys that s has once it has absorbed the neighbour in its order, if any.
func reach(s *pb.Shard) keys.Span {
	if s.Absorb != nil {
		return keys.Span{Start: s.Start, End: s.Absorb.End}
	}
	return s.Span()
}
