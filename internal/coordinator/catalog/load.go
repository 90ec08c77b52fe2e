package catalog

import (
	"fmt"
	"slices"

	"github.com/longshore-db/longshore/internal/pb"
)

// A restored shard goes from loading to sealed to published. damage.go has the other ways out.

const wrongSum = "the data read back does not add up to the table's checksum"

// editLoading returns a copy of a shard that is loading at the given epoch.
func (c *Catalog) editLoading(id, epoch uint64) (*pb.Shard, error) {
	s := c.shardByID.Get(id)
	if s == nil || s.State != pb.Shard_LOADING || s.Content.Epoch != epoch || c.jobs[s.Job].GetCancelling() != nil {
		return nil, fmt.Errorf("shard %d is not loading at epoch %d: %w", id, epoch, ErrStale)
	}
	return s.Clone(), nil
}

// Pending returns the tables whose data s is to hold.
func (c *Catalog) Pending(s *pb.Shard) (tables []*pb.TableRecord) {
	for t := range c.TablesIn(s.Span()) {
		if s.PartOfUnit() || !setAside(t) {
			tables = append(tables, t)
		}
	}
	return tables
}

// AllSealed reports whether every other shard of the unit of s, which is sealed, is sealed too.
func (c *Catalog) AllSealed(s *pb.Shard) bool { return c.unsealed[s.UnitID()] == 0 }

func totalsOf(tables ...*pb.TableRecord) *pb.Totals {
	sum := &pb.Totals{}
	for _, t := range tables {
		sum.Add(t.Totals())
	}
	return sum
}

func (c *Catalog) seal(cmd *pb.Seal) error {
	s, err := c.editLoading(cmd.Shard, cmd.Epoch)
	if err != nil {
		return err
	}
	for _, r := range s.Replicas {
		r.Incarnation = c.nodes[r.Node].Incarnation
		i := slices.IndexFunc(cmd.Replicas, func(o *pb.Replica) bool { return o.Id == r.Id && o.Incarnation == r.Incarnation })
		if i < 0 || c.DiskGone(r) || cmd.Replicas[i].Late && !r.Late {
			return fmt.Errorf("replica %d of shard %d has not reported: %w", r.Id, s.Id, ErrStale)
		}
		r.Late = cmd.Replicas[i].Late
	}
	if cmd.ReadBack == nil || !s.Content.Piece && !cmd.ReadBack.Equal(totalsOf(c.Pending(s)...)) {
		return fmt.Errorf("shard %d read back as %v, which is not its tables' sum", s.Id, cmd.ReadBack)
	}
	if job := c.jobs[s.Job]; job != nil {
		job.BytesSealed += s.StoredBytes
		job.ShardsSealed++
		if cmd.Traffic != nil {
			job.Traffic = cmd.Traffic
		}
		if Verifies(job) {
			c.finishVerifying(job, s, cmd.ReadBack)
			return nil
		}
	}
	s.State, s.Gen, s.Settled = pb.Shard_SEALED, c.header.Revision, true
	s.Content.FirstGen, s.Content.FirstLeader = s.Gen, s.Leader
	s.Content.ReadBack = cmd.ReadBack
	s.Content.RewrittenBytes = cmd.RewrittenBytes
	s.Content.Tables = nil
	for _, t := range c.Pending(s) {
		s.Content.Tables = withFenceOf(s.Content.Tables, t)
	}
	c.putShard(s)
	return nil
}

// unseal takes a shard that is about to be discarded out of its job's progress.
func (c *Catalog) unseal(job *pb.JobRecord, s *pb.Shard) {
	if job != nil && s.State == pb.Shard_SEALED {
		job.BytesSealed -= s.StoredBytes
		job.ShardsSealed = max(0, job.ShardsSealed-1)
	}
}

// Unit returns the shards that are published together with s: all those of
// its table or group, or s alone.
func (c *Catalog) Unit(s *pb.Shard) []*pb.Shard {
	if !s.PartOfUnit() {
		return []*pb.Shard{s}
	}
	return slices.Collect(c.ShardsIn(s.UnitSpan()))
}

// unitTables returns the tables that are published together with s.
func (c *Catalog) unitTables(s *pb.Shard) []*pb.TableRecord {
	if !s.PartOfUnit() {
		return c.Pending(s)
	}
	return slices.Collect(c.TablesIn(s.UnitSpan()))
}

// publish makes a unit's tables ready. report.go has the step that tells clients.
func (c *Catalog) publish(cmd *pb.Publish) error {
	first := c.shardByID.Get(cmd.Shards[0].GetShard())
	if first == nil {
		return fmt.Errorf("publishing shard %d: %w", cmd.Shards[0].GetShard(), ErrStale)
	}
	job, unit := c.jobs[first.Job], c.Unit(first)
	ready := slices.EqualFunc(unit, cmd.Shards, func(s *pb.Shard, at *pb.ShardAt) bool {
		return s.Id == at.Shard && s.Gen == at.Gen && s.State == pb.Shard_SEALED && s.Settled && !s.Published
	})
	if !ready || !c.MayPublish(first) || job.GetCancelling() != nil {
		return fmt.Errorf("publishing shard %d: %w", first.Id, ErrStale)
	}
	tables, readBack := c.unitTables(first), &pb.Totals{}
	for _, s := range unit {
		readBack.Add(s.Content.ReadBack)
	}
	if !readBack.Equal(totalsOf(tables...)) {
		reasons := map[uint64]string{}
		for _, t := range tables {
			reasons[t.Id] = wrongSum
		}
		c.failGroups(job, tables, reasons)
		for _, s := range unit {
			c.markDamaged(s.Clone())
		}
		return nil
	}
	unreported := cmd.ReportLater && job != nil && len(tables) > 0
	for _, t := range tables {
		c.editTable(t, func(t *pb.TableRecord) { t.State, t.OpenedMs, t.Unreported = pb.TableRecord_READY, c.now, unreported })
	}
	if unreported {
		c.addUnreported(&pb.Unreported{
			Job: job.Number, FirstTable: tables[0].Id, LastTable: tables[len(tables)-1].Id,
			Tables: int64(len(tables)), Groups: countGroups(job, tables), Verified: readBack,
		})
	}
	group := groupShards(unit)
	for _, s := range unit {
		s = s.Clone()
		s.Published, s.Content.PublishedWith = true, group
		c.putShard(s)
	}
	if job != nil {
		job.TablesDone += int64(len(tables))
		job.GroupsDone += countGroups(job, tables)
		job.Verified.Add(readBack)
		c.noteProgress(job)
	}
	return nil
}
