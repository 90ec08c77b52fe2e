package catalog

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/longshore-db/longshore/internal/pb"
)

// A job's plan is written in two phases: openJob reserves its ids and names in one
// write, then addTables and addShards fill them in, batch by batch, in order.

func (c *Catalog) openJob(cmd *pb.OpenJob) error {
	if err := c.checkNoJobClaimsAll(); err != nil {
		return err
	}
	job, h := cmd.Job, c.header
	namesake := c.jobByID[job.Id]
	if cmd.NamesRevision != h.NamesRevision || namesake != nil && !Refused(namesake) {
		return fmt.Errorf("opening a job: %w", ErrStale)
	}
	if c.Frozen() && c.opensTables(job) {
		return ErrFrozen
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
	if job.TablesWritten != job.Tables || cmd.Position != job.ShardsWritten {
		return stale
	}
	span := JobSpan(job)
	next := span.Start
	c.shards.DescendRange(&pb.Shard{Start: span.End}, &pb.Shard{}, func(s *pb.Shard) bool {
		if s.Job == job.Number {
			next = s.End
		}
		return bytes.Equal(s.Start, span.End) // the next job's first shard
	})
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
	s := &pb.Shard{
		Id: c.header.LastShard, Start: spec.Start, End: spec.End, Gen: c.header.Revision,
		Content: spec.Content, StoredBytes: spec.StoredBytes, LogicalBytes: spec.LogicalBytes,
		Job: job.GetNumber(), KeepSmall: job.GetRequest().GetPolicy().GetAllowSmallShards(),
		SplitSize: splitSizeFor(job),
	}
	if s.KeepSmall {
		s.SplitSize = 0 // it is never split, so its leader need not measure it
	}
	for _, node := range spec.Nodes {
		s.Replicas = append(s.Replicas, c.newReplica(node))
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
		if s := c.shardByID[id]; s != nil && s.State == pb.Shard_LOADING {
			s = proto.CloneOf(s)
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
