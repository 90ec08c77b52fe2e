package catalog

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/pb"
)

// A job's plan is written in two phases: openJob reserves its ids and names in one
// write, then addTables and addShards fill them in, batch by batch, in order. A shard comes after its tables.
//
// Shards load while later ones are written. addShards checks each against the end of the one before, so until the job
// is planned none of its shards is deleted, and the last is not published: see MaySeal and MayPublish.

// overlapsVersion is the cluster version from which a plan's shards need not wait for all its tables, nor its tables for all its shards.
const overlapsVersion = 6

// OverlapsPlans reports whether a job's shards may be written before its later tables.
func (c *Catalog) OverlapsPlans() bool { return c.Version() >= overlapsVersion }

// MaySeal reports whether a job's plan lets its shards be sealed. The job may be nil.
func MaySeal(job *pb.JobRecord) bool { return job == nil || Planned(job) || !Verifies(job) }

// MayPublish reports whether the plan of its job lets the unit of s be published. A job that takes the place of other
// tables must be planned. For any other it is enough that a shard beyond the unit has been written.
func (c *Catalog) MayPublish(s *pb.Shard) bool {
	job := c.jobs[s.Job]
	if job == nil || Planned(job) {
		return true
	}
	end := s.End
	if s.PartOfUnit() {
		end = s.UnitSpan().End
	}
	return c.OverlapsPlans() && !Replaces(job) && job.Standby == 0 && bytes.Compare(end, c.plannedEnd(job)) < 0
}

// plannedEnd returns the key at which a job's next shard is to start.
func (c *Catalog) plannedEnd(job *pb.JobRecord) []byte {
	span := JobSpan(job)
	for s := range c.shards.backFrom(span.End) {
		if bytes.Equal(s.Start, span.End) {
			continue // the next job's first shard
		} else if s.Job == job.Number {
			return s.End
		}
		break
	}
	return span.Start
}

func (c *Catalog) openJob(cmd *pb.OpenJob) error {
	if err := c.checkNoJobClaimsAll(); err != nil {
		return err
	}
	job, h := cmd.Job, c.header
	namesake := c.jobByID[job.Id]
	if cmd.NamesRevision != h.NamesRevision || namesake != nil && !Refused(namesake) {
		return fmt.Errorf("opening a job: %w", ErrStale)
	}
	if err := c.CheckMayRun(job); err != nil {
		return err
	}
	if err := c.takeStagedClaims(cmd); err != nil {
		return err
	}
	if job.Standby != 0 {
		if err := c.admitLoad(job); err != nil {
			return err
		}
	}
	if namesake != nil {
		c.forget(namesake)
	}
	c.number(job)
	h.LastTable += uint64(job.Tables)
	h.NamesRevision = h.Revision
	c.putJob(job)
	c.noteProgress(job)
	return nil
}

// number gives a new restore or standby its number, its first table's id and, unless it has one, an id of its own.
func (c *Catalog) number(job *pb.JobRecord) {
	c.header.LastJob++
	job.Number, job.FirstTable, job.OpenedMs = c.header.LastJob, c.header.LastTable+1, c.now
	job.Verified = &pb.Totals{}
	for n := job.Number; job.Id == "" || c.jobByID[job.Id] != nil; n++ {
		job.Id = fmt.Sprintf("%s-%d", KindOf(job), n)
	}
}

// addTables claims names. They are free: the job checked them, and nothing
// else may take one of them until it has written them all.
func (c *Catalog) addTables(cmd *pb.AddTables) error {
	job, err := c.running(cmd.Job)
	if err != nil {
		return err
	}
	if cmd.Position != job.TablesWritten || cmd.Position+int64(len(cmd.Tables)) > job.Tables {
		return fmt.Errorf("tables from %d of job %s: %w", cmd.Position, job.Id, ErrStale)
	}
	for _, t := range cmd.Tables {
		t.Id, t.Job = job.FirstTable+uint64(job.TablesWritten), job.Number
		t.VerifyOnly, t.Standby = Verifies(job), job.Standby
		if job.Standby != 0 {
			t.LoadedPoint = job.Point
		}
		if t.Staged = t.VerifyOnly || (Replaces(job) || job.Standby != 0) && c.Named(t.Name) != nil; t.Staged && job.Request.KeepOld != "" {
			t.KeepOldAs = job.Request.KeepOld + t.Name
		}
		c.addTable(t)
		job.TablesWritten++
	}
	if job.TablesWritten == job.Tables {
		job.Claims = nil
	}
	c.header.NamesRevision = c.header.Revision
	return nil
}

func (c *Catalog) addShards(cmd *pb.AddShards) error {
	job, err := c.running(cmd.Job)
	if err != nil {
		return err
	}
	stale := fmt.Errorf("shards from %d of job %s: %w", cmd.Position, job.Id, ErrStale)
	if job.TablesWritten != job.Tables && !c.OverlapsPlans() || cmd.Position != job.ShardsWritten {
		return stale
	}
	span, next := JobSpan(job), c.plannedEnd(job)
	for _, s := range cmd.Shards {
		if !bytes.Equal(s.Start, next) || bytes.Compare(s.Start, s.End) >= 0 {
			return stale
		}
		if err := c.checkNodes(job, s.Nodes); err != nil {
			return err
		}
		next = s.End
	}
	// The last shard, and no other, ends where the job's ids do.
	written := job.ShardsWritten + int64(len(cmd.Shards))
	if cmp.Compare(written, job.Shards) != bytes.Compare(next, span.End) || written > job.Shards {
		return stale
	}
	if bytes.Compare(next, keys.Encode(job.FirstTable+uint64(job.TablesWritten), nil)) > 0 {
		return stale
	}
	for _, s := range cmd.Shards {
		c.newShard(job, s)
	}
	job.ShardsWritten = written
	c.noteProgress(job)
	return nil
}

// newShard places an empty shard, for a job or, with none, for created tables.
func (c *Catalog) newShard(job *pb.JobRecord, spec *pb.NewShard) *pb.Shard {
	c.header.LastShard++
	s := pb.BlankShard(len(spec.Nodes))
	s.Id, s.Start, s.End, s.Gen = c.header.LastShard, spec.Start, spec.End, c.header.Revision
	s.Content, s.StoredBytes, s.LogicalBytes = spec.Content, spec.StoredBytes, spec.LogicalBytes
	s.Job, s.KeepSmall, s.SplitSize = job.GetNumber(), job.GetRequest().GetPolicy().GetAllowSmallShards(), splitSizeFor(job)
	if s.KeepSmall {
		s.SplitSize = 0 // it is never split, so its leader need not measure it
	}
	for i, node := range spec.Nodes {
		c.place(s.Replicas[i], node)
	}
	for _, i := range spec.Late {
		s.Replicas[i].Late = true
	}
	c.spreadFirstPass(s)
	s.Leader = s.Replicas[0].Id
	c.putShard(s)
	return s
}

func (c *Catalog) prioritize(cmd *pb.Prioritize) error {
	ranks := cmd.ShardRanks
	if cmd.Job == 0 {
		ranks = slices.Repeat([]uint32{1}, len(cmd.Shards))
	} else if job := c.jobs[cmd.Job]; job == nil || job.Rerankings != cmd.Rerankings {
		return fmt.Errorf("ranking the tables of job %d: %w", cmd.Job, ErrStale)
	} else {
		job.Ranks, job.Rerankings = cmd.Ranks, job.Rerankings+1
	}
	for i, id := range cmd.Shards {
		if s := c.shardByID.Get(id); s != nil && s.State == pb.Shard_LOADING {
			s = s.Clone()
			s.Content.SetRank(ranks[i])
			c.putShard(s)
		}
	}
	return nil
}

// noteProgress stamps the end of the job's phases.
func (c *Catalog) noteProgress(job *pb.JobRecord) {
	if Planned(job) && job.PlannedMs == 0 {
		job.PlannedMs = c.now
	}
	job.LoadedMs = 0
	if Loaded(job) {
		job.LoadedMs = c.now
	}
}
