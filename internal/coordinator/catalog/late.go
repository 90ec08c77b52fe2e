package catalog

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"github.com/google/btree"

	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/pb"
)

// A restore may seal a shard before its late replicas have loaded. Invariants:
//  1. Once its shard is sealed, a replica never becomes late. A joiner may begin so.
//  2. The planned leader is not late.
//  3. A shard with a late member keeps its Content, and neither splits nor merges.

func (c *Catalog) updateLate(cmd *pb.UpdateLate) error {
	s := c.shardByID.Get(cmd.Shard).Clone()
	r := s.Member(cmd.Replica)
	if !r.GetLate() || s.State != pb.Shard_SEALED {
		return fmt.Errorf("replica %d of shard %d is not late: %w", cmd.Replica, cmd.Shard, ErrStale)
	}
	r.Late, r.Urgency = !cmd.Filled, cmd.Urgency
	c.putShard(s)
	if job := c.unfinished[s.Job]; job != nil && cmd.Filled {
		job.FilledMs = c.now
	}
	return nil
}

func (c *Catalog) exchangeLate(cmd *pb.ExchangeLate) error {
	s, err := c.editAt(cmd.At)
	if err != nil {
		return err
	}
	postponed, advanced := s.Member(cmd.Postponed), s.Member(cmd.Advanced)
	if cmd.Absent && s.State == pb.Shard_LOADING && postponed != nil {
		c.postponeAbsent(s, postponed)
		return nil
	}
	if s.State != pb.Shard_LOADING || postponed == nil || postponed.Late || postponed.Id == s.Leader || !advanced.GetLate() {
		return fmt.Errorf("exchanging replicas %d and %d of shard %d: %w", cmd.Postponed, cmd.Advanced, s.Id, ErrStale)
	}
	postponed.Late, advanced.Late = true, false
	c.spreadFirstPass(s)
	c.putShard(s)
	return nil
}

// postponeAbsent makes a replica of a loading shard its only late one, whatever the zones of the others.
func (c *Catalog) postponeAbsent(s *pb.Shard, absent *pb.Replica) {
	for i, r := range s.Replicas {
		if r.Late = r == absent; r.Late && s.Leader == r.Id {
			s.Leader = s.Replicas[(i+1)%len(s.Replicas)].Id
		}
	}
	c.putShard(s)
}

// canRefill reports whether a replica on a node, in place of old, could begin as the founders of s did: its job runs, and its record
// still has its content and all those founders. Another replica must be left to plan as the leader.
func (c *Catalog) canRefill(s *pb.Shard, old *pb.Replica, node string) bool {
	founders := slices.DeleteFunc(slices.Clone(s.Members()), (*pb.Replica).GetJoiner)
	return s.State == pb.Shard_SEALED && c.unfinished[s.Job] != nil && (s.Content.GetReadBack() != nil || c.asSealed(s)) && len(founders) == Copies &&
		!slices.ContainsFunc(s.Members(), func(r *pb.Replica) bool { return r.Node == node }) &&
		slices.ContainsFunc(s.Replicas, func(r *pb.Replica) bool { return r != old && !r.Late })
}

// spreadFirstPass has the seal of a loading shard wait for its third replica too, if the other two share a zone that it is not in.
func (c *Catalog) spreadFirstPass(s *pb.Shard) {
	if c.CopiesShareZone(s) {
		for _, r := range s.Replicas {
			r.Late = false
		}
	}
}

// CopiesShareZone reports whether a shard has one late replica, and the other two share a zone that it is not in.
func (c *Catalog) CopiesShareZone(s *pb.Shard) bool {
	i := slices.IndexFunc(s.Replicas, (*pb.Replica).GetLate)
	if i < 0 {
		return false
	}
	late, a, b := s.Replicas[i], s.Replicas[(i+1)%Copies], s.Replicas[(i+2)%Copies]
	zone := c.nodes[a.Node].GetZone()
	return !a.Late && !b.Late && c.nodes[b.Node].GetZone() == zone && c.nodes[late.Node].GetZone() != zone
}

// asSealed reports whether a shard's job runs, and the shard has had no order since its seal: no move, fence, split, merge or recovery.
// Its writes do not count, since they are in its log.
func (c *Catalog) asSealed(s *pb.Shard) bool {
	return c.Version() >= 7 && c.unfinished[s.Job] != nil && s.Content.GetFirstGen() == s.Gen && s.Gen != 0
}

// forgetContent drops the description of what a shard was made of, once no replica needs it. One that is asSealed keeps what a lost
// replica's successor would need. Taking that away when the job ends would change every record, so it goes at the shard's next change.
func (c *Catalog) forgetContent(s *pb.Shard) {
	was := s.Content
	if !s.Published || s.HasLate() || was.GetReadBack() == nil && (c.Version() < 7 || was.GetFirstGen() == 0) {
		return
	}
	old := c.shardByID.Get(s.Id)
	if old == nil && was.ReadBack == nil { // it comes from a checkpoint, which must read back as it was
		return
	}
	keeps := c.asSealed(s) && was.RewrittenBytes == 0 && bytes.Equal(s.End, old.GetEnd())
	s.StoredBytes = cmp.Or(was.RewrittenBytes, s.StoredBytes)
	s.Content = &pb.Content{Epoch: was.Epoch, PublishedWith: was.PublishedWith}
	if kept := s.Content; keeps {
		kept.Piece, kept.FirstFile, kept.Files = was.Piece, was.FirstFile, was.Files
		kept.Tables, kept.FirstGen, kept.FirstLeader = was.Tables, was.FirstGen, was.FirstLeader
	}
}

// lateIndex holds by their ends the shards that have one late founder, and those that have two.
type lateIndex [Copies - 1]*btree.BTreeG[keys.Span]

func newLateIndex() (x lateIndex) {
	for i := range x {
		x[i] = btree.NewG(32, func(a, b keys.Span) bool { return bytes.Compare(a.End, b.End) < 0 })
	}
	return x
}

func (x lateIndex) clone() lateIndex { return lateIndex{x[0].Clone(), x[1].Clone()} }

// indexLate follows a change to a shard's record. One of the two may be nil.
func (c *Catalog) indexLate(before, after *pb.Shard) {
	if more := after.CountLate() - before.CountLate(); more != 0 {
		count(c.lateMembers, cmp.Or(after, before).Job, more)
	}
	was, now := lateFounders(before), lateFounders(after)
	if was == now {
		return
	}
	if was > 0 {
		c.late[was-1].Delete(before.Span())
	}
	if now > 0 {
		c.late[now-1].ReplaceOrInsert(after.Span())
	}
	if after.GetPublished() && c.tableWatcher != nil {
		for t := range c.TablesIn(after.Span()) {
			c.tableWatcher(t.Name)
		}
	}
}

func lateFounders(s *pb.Shard) (count int) {
	for _, r := range s.Members() {
		if r.Late && !r.Joiner {
			count++
		}
	}
	return count
}

// FewerCopies returns how many copies all of a table has if it has late replicas, and otherwise zero.
func (c *Catalog) FewerCopies(table uint64) (copies uint32) {
	span := keys.TableSpan(table)
	for i, shards := range c.late {
		shards.AscendGreaterOrEqual(keys.Span{End: append(slices.Clip(span.Start), 0)}, func(first keys.Span) bool {
			if first.Overlaps(span) {
				copies = uint32(Copies - 1 - i)
			}
			return false
		})
	}
	return copies
}
