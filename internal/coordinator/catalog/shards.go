package catalog

import (
	"bytes"
	"fmt"
	"iter"
	"slices"
	"strings"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/pb"
)

// Shard returns a shard's record, or nil.
func (c *Catalog) Shard(id uint64) *pb.Shard {
	c.shardReads.Add(1)
	return c.shardByID.Get(id)
}

// PeekShard is Shard, and does not count as a read. Counting keeps the processor from overlapping look-ups.
func (c *Catalog) PeekShard(id uint64) *pb.Shard { return c.shardByID.Get(id) }

// ShardReads counts the shard records that have been looked up or yielded. It measures a leader's work in steps.
func (c *Catalog) ShardReads() int64 { return c.shardReads.Load() }

// ShardCount returns the number of shards.
func (c *Catalog) ShardCount() int { return c.shardByID.Len() }

// ShardsFrom yields, in key order, the shards that end after key. A nil key gives all.
func (c *Catalog) ShardsFrom(key []byte) iter.Seq[*pb.Shard] {
	return func(yield func(*pb.Shard) bool) {
		from := key
		c.shards.backFrom(key)(func(s *pb.Shard) bool {
			if bytes.Compare(s.End, key) > 0 {
				from = s.Start
			}
			return false
		})
		c.shards.from(from)(func(s *pb.Shard) bool {
			c.shardReads.Add(1)
			return yield(s)
		})
	}
}

// ShardsInPieces is ShardsFrom, but calls between after every size shards. The catalog may
// change during that call.
func (c *Catalog) ShardsInPieces(key []byte, size int, between func()) iter.Seq[*pb.Shard] {
	return func(yield func(*pb.Shard) bool) {
		for from, count := key, size; count == size; between() {
			count = 0
			for s := range c.ShardsFrom(from) {
				if !yield(s) {
					return
				}
				if from, count = s.End, count+1; count == size {
					break
				}
			}
		}
	}
}

// ShardsIn yields, in key order, the shards that overlap span.
func (c *Catalog) ShardsIn(span keys.Span) iter.Seq[*pb.Shard] {
	return func(yield func(*pb.Shard) bool) {
		for s := range c.ShardsFrom(span.Start) {
			if bytes.Compare(s.Start, span.End) >= 0 || !yield(s) {
				return
			}
		}
	}
}

// ShardBefore returns the last shard that starts before s, or nil.
func (c *Catalog) ShardBefore(s *pb.Shard) (before *pb.Shard) {
	c.shards.backFrom(s.Start)(func(o *pb.Shard) bool {
		if !bytes.Equal(o.Start, s.Start) {
			before = o
		}
		return before == nil
	})
	return before
}

// ShardAfter returns the first shard that ends after s, or nil.
func (c *Catalog) ShardAfter(s *pb.Shard) *pb.Shard {
	for after := range c.ShardsFrom(s.End) {
		return after
	}
	return nil
}

// At returns the reference to s that commands carry.
func At(s *pb.Shard) *pb.ShardAt { return &pb.ShardAt{Shard: s.Id, Gen: s.Gen} }

// editAt returns a copy of the shard, to change and put back.
func (c *Catalog) editAt(at *pb.ShardAt) (*pb.Shard, error) {
	s := c.shardByID.Get(at.GetShard())
	if s == nil || s.Gen != at.Gen {
		return nil, fmt.Errorf("shard %d at gen %d: %w", at.GetShard(), at.GetGen(), ErrStale)
	}
	return s.Clone(), nil
}

// order marks s as having new work for its Raft group.
func (c *Catalog) order(s *pb.Shard) {
	s.Gen, s.Settled = c.header.Revision, false
}

// putShard stores s, whose start key must not have changed.
func (c *Catalog) putShard(s *pb.Shard) {
	c.forgetContent(s)
	old := c.shards.put(s)
	c.shardByID.Set(s.Id, s)
	c.shardChanged(old, s)
}

func (c *Catalog) deleteShard(id uint64) {
	old := c.shardByID.Get(id)
	c.shards.delete(old)
	c.shardByID.Set(id, nil)
	c.shardChanged(old, nil)
}

func (c *Catalog) shardChanged(before, after *pb.Shard) {
	sameMembers := before.SameMembers(after)
	if !sameMembers {
		c.list(before, -1)
		c.list(after, 1)
	}
	if !sameMembers || before.Leader != after.Leader || before.StoredBytes != after.StoredBytes {
		c.hold(before, -1)
		c.hold(after, 1)
	}
	if before != nil {
		c.index(before, -1)
		c.shardRewrites++
	}
	if after != nil {
		c.index(after, 1)
	}
	c.indexLate(before, after)
	for _, b := range c.baselines {
		b.Changed.noteEdit(before, after)
	}
	if c.watcher != nil {
		c.watcher.ShardChanged(before, after)
	}
}

func (c *Catalog) index(s *pb.Shard, sign int) {
	if s.Unconfirmed != nil {
		c.unconfirmed += sign
	}
	if !s.Published && s.State != pb.Shard_DAMAGED {
		count(c.open, s.Job, sign)
	}
	if s.PartOfUnit() && s.State != pb.Shard_SEALED {
		count(c.unsealed, s.UnitID(), sign)
	}
}

func count(counts map[uint64]int, key uint64, delta int) {
	if counts[key] += delta; counts[key] == 0 {
		delete(counts, key)
	}
}

// move replaces one replica. While the shard loads, that is all: the other two
// replicas' work stays valid. Once it is sealed, the Raft group must follow.
func (c *Catalog) move(cmd *pb.Move) error {
	s, err := c.editAt(cmd.At)
	if err != nil {
		return err
	}
	i := slices.IndexFunc(s.Replicas, func(r *pb.Replica) bool { return r.Id == cmd.Replica })
	taken := slices.ContainsFunc(s.Replicas, func(r *pb.Replica) bool { return r.Node == cmd.To && r.Id != cmd.Replica })
	if i < 0 || taken || s.Reshaping() || s.Unconfirmed != nil || c.nodes[cmd.To] == nil {
		return fmt.Errorf("moving replica %d of shard %d to %s: %w", cmd.Replica, s.Id, cmd.To, ErrStale)
	}
	old, replica := s.Replicas[i], c.newReplica(cmd.To)
	if cmd.FromBackup && c.canRefill(s, old, cmd.To) {
		replica.Late, replica.Urgency = true, pb.Urgency_URGENCY_SOON
	}
	s.Replicas[i] = replica
	if s.State == pb.Shard_SEALED {
		replica.Joiner, replica.Incarnation = true, c.nodes[cmd.To].Incarnation
		s.Leaving = append(s.Leaving, old)
		c.order(s)
	} else {
		replica.Late = old.Late
		c.spreadFirstPass(s)
	}
	if cmd.Leads && !replica.Late {
		s.Leader = replica.Id
	} else if s.Leader == old.Id {
		// Others may be copying from the leader, so one with a head start is preferred.
		survivors := slices.DeleteFunc(slices.Clone(s.Replicas), func(r *pb.Replica) bool { return r == replica || r.Late })
		if len(survivors) == 0 {
			survivors = append(survivors, replica)
		}
		s.Leader = slices.MinFunc(survivors, func(a, b *pb.Replica) int {
			return c.Holding(a.Node).Leaders - c.Holding(b.Node).Leaders
		}).Id
	}
	if job := c.unfinished[s.Job]; job != nil {
		countMove(job, cmd, s.State == pb.Shard_SEALED)
	}
	c.putShard(s)
	return nil
}

func countMove(job *pb.JobRecord, cmd *pb.Move, sealed bool) {
	cause := strings.ToLower(cmd.Cause.String())
	i := slices.IndexFunc(job.Moves, func(m *api.Moves) bool { return m.Cause == cause })
	if i < 0 {
		i, job.Moves = len(job.Moves), append(job.Moves, &api.Moves{Cause: cause})
	}
	job.Moved++
	job.Moves[i].RepeatedBytes += cmd.Loaded
	switch {
	case sealed:
		job.Moves[i].Sealed++
	case cmd.Loaded > 0:
		job.Moves[i].Abandoned++
	default:
		job.Moves[i].Reassigned++
	}
}

// abandon orders a shard's group down to two of its replicas, or back to one that was leaving.
func (c *Catalog) abandon(cmd *pb.Abandon) error {
	s, err := c.editAt(cmd.At)
	if err != nil {
		return err
	}
	i := slices.IndexFunc(s.Replicas, func(r *pb.Replica) bool { return r.Id == cmd.Replica })
	if i < 0 || len(s.Leaving) == 0 || s.Reshaping() || slices.ContainsFunc(s.Replicas, (*pb.Replica).GetAbandoned) {
		return fmt.Errorf("abandoning replica %d of shard %d: %w", cmd.Replica, s.Id, ErrStale)
	}
	switch j := slices.IndexFunc(s.Leaving, func(r *pb.Replica) bool { return r.Id == cmd.TakeBack }); {
	case cmd.TakeBack == 0:
		s.Replicas[i].Abandoned = true
	case j < 0:
		return fmt.Errorf("taking back replica %d of shard %d: %w", cmd.TakeBack, s.Id, ErrStale)
	default:
		s.Replicas[i], s.Leaving[j] = s.Leaving[j], s.Replicas[i]
		if s.Leader == cmd.Replica {
			s.Leader = cmd.TakeBack
		}
	}
	c.order(s)
	c.putShard(s)
	return nil
}

func (c *Catalog) lead(cmd *pb.Lead) error {
	s := c.shardByID.Get(cmd.Shard)
	if !slices.ContainsFunc(s.GetReplicas(), func(r *pb.Replica) bool { return r.Id == cmd.Replica && !r.Late }) {
		return fmt.Errorf("leader %d of shard %d: %w", cmd.Replica, cmd.Shard, ErrStale)
	}
	s = s.Clone()
	s.Leader = cmd.Replica
	c.putShard(s)
	return nil
}

// settle completes a shard's order: its leaving replicas may go, its fences
// count, and its split or merge shows in the catalog.
func (c *Catalog) settle(cmd *pb.Settle) error {
	s, err := c.editAt(cmd.At)
	if err != nil {
		return err
	}
	// Two orders of one batch share a gen, so a report from before it cannot settle them.
	if s.State != pb.Shard_SEALED || s.Settled || s.Freeze != nil || s.Gen == c.header.Revision {
		return fmt.Errorf("settling shard %d: %w", s.Id, ErrStale)
	}
	fences := s.Fences
	c.noteDone(s)
	s.Settled, s.Lost, s.Leaving, s.Fences = true, false, nil, nil
	s.Survivor = nil
	if s.Reshaping() && len(fences) > 0 { // they were waived, and may have come too late for the order
		s.Fences, fences = fences, nil
		c.order(s)
	}
	switch {
	case s.Split != nil:
		c.finishSplit(s, cmd)
	case s.Absorb != nil:
		c.finishMerge(s, cmd)
	default:
		if s.Content != nil && cmd.StoredBytes != s.StoredBytes {
			s.Content.RewrittenBytes = 0 // it has been measured since
		}
		s.StoredBytes, s.LogicalBytes = cmd.StoredBytes, cmd.LogicalBytes
		c.putShard(s)
	}
	if len(fences) > 0 {
		c.deleteIfUnused(s)
		c.countFences(fences)
	}
	return nil
}

// noteDone comes before a record forgets the fences, split or merge that its shard has carried out.
// It leaves out the logs of releases without versions, which could rebuild a catalog.
func (c *Catalog) noteDone(s *pb.Shard) {
	if (len(s.Fences) > 0 || s.Reshaping()) && s.Published && c.Version() != 0 {
		s.DoneGen = s.Gen
	}
}

// settleFences counts a shard's committed fences while its members are still changing. A drop must
// not wait for a copy, which may be waiting for the space that the drop would free.
func (c *Catalog) settleFences(at *pb.ShardAt) error {
	s, err := c.editAt(at)
	if err != nil {
		return err
	}
	if len(s.Fences) == 0 || s.Lost || s.Reshaping() || s.Gen == c.header.Revision { // as in settle
		return fmt.Errorf("settling the fences of shard %d: %w", s.Id, ErrStale)
	}
	fences := s.Fences
	c.noteDone(s)
	s.Fences = nil
	c.putShard(s)
	c.deleteIfUnused(s)
	c.countFences(fences)
	return nil
}

// waive stops drops from waiting for a shard that can never commit again.
func (c *Catalog) waive(at *pb.ShardAt) error {
	old := c.shardByID.Get(at.Shard)
	s, err := c.editAt(at)
	if err != nil {
		return err
	}
	if s.Lost = true; s.Settled {
		c.order(s) // if its disks return after all, settling takes the mark away
	}
	for _, f := range s.Fences {
		f.Waived = true
	}
	c.putShard(s)
	c.deleteIfUnused(s)
	c.countFences(old.Fences)
	return nil
}

// endWaiver makes later fences wait for a shard again.
func (c *Catalog) endWaiver(at *pb.ShardAt) error {
	s, err := c.editAt(at)
	if err != nil {
		return err
	}
	s.Lost = false
	c.putShard(s)
	return nil
}

// deleteIfUnused deletes s if all its tables are being dropped. Their
// tombstones in s must be committed or waived.
func (c *Catalog) deleteIfUnused(s *pb.Shard) {
	for t := range c.TablesIn(s.Span()) {
		if t.State != pb.TableRecord_DROPPING {
			return
		}
	}
	c.deleteShard(s.Id)
	c.dismiss(s)
	// A merge across the gap gives its ids tombstones, so no table may be created there.
	if s.Span().Overlaps(keys.TableSpan(c.header.CreateNext)) {
		c.header.CreateEnd = 0
	}
}
