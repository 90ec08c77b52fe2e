package catalog

import (
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/pb"
)

// keptDamage is how many damaged files a job names. Each failed table has its own reason.
const keptDamage = 10

// setAside reports whether t has failed or is deferred. Both take the same way out of a shard, and the same way back.
func setAside(t *pb.TableRecord) bool {
	return t.GetState() == pb.TableRecord_FAILED || t.GetDeferred()
}

// exclude fails or defers tables of a loading shard, and their groups. A shared shard
// goes on without them; one that is part of a larger unit waits to be rebuilt.
func (c *Catalog) exclude(cmd *pb.Exclude) error {
	s, err := c.editLoading(cmd.Shard, cmd.Epoch)
	if err != nil {
		return err
	}
	pending := c.Pending(s)
	if s.Job == 0 || !slices.ContainsFunc(pending, func(t *pb.TableRecord) bool { return cmd.Reasons[t.Id] != "" }) {
		return fmt.Errorf("shard %d has none of the damaged tables: %w", s.Id, ErrStale)
	}
	takeOut := c.failGroups
	if cmd.Defer {
		takeOut = c.deferGroups
	}
	excluded := takeOut(c.jobs[s.Job], c.unitTables(s), cmd.Reasons)
	if s.PartOfUnit() {
		c.markDamaged(s)
		return nil
	}
	for _, t := range excluded {
		s.StoredBytes -= t.StoredBytes
		s.LogicalBytes -= int64(t.Bytes)
		s.Content.Files -= t.Files
	}
	if len(excluded) == len(pending) {
		c.deleteShard(s.Id)
		return nil
	}
	s.Content.Epoch++
	c.putShard(s)
	return nil
}

func (c *Catalog) markDamaged(s *pb.Shard) {
	c.unseal(c.jobs[s.Job], s)
	s.State = pb.Shard_DAMAGED
	c.putShard(s)
}

func noteDamage(job *pb.JobRecord, t *pb.TableRecord, reason string) {
	if text := fmt.Sprintf("table %q: %s", t.Name, reason); len(job.Damage) < keptDamage && !slices.Contains(job.Damage, text) {
		job.Damage = append(job.Damage, text)
	}
}

// revive makes a failed or deferred table, which the caller may change, one to restore again.
func (c *Catalog) revive(t *pb.TableRecord) {
	job := c.jobs[t.Job]
	if t.Deferred {
		job.TablesDeferred--
	} else if job.TablesFailed--; job.TablesFailed == 0 {
		job.Damage = nil
	}
	t.State, t.Reason, t.Deferred = pb.TableRecord_RESTORING, "", false
	c.noteProgress(job)
}

// rebuild replaces an unpublished shard with a new one for the same content.
// The old replicas may run on for a while, so the tables remember from which
// revision on a node can be trusted to have dropped them.
func (c *Catalog) rebuild(cmd *pb.Rebuild) error {
	s, err := c.editAt(cmd.At)
	if err != nil {
		return err
	}
	job := c.unfinished[s.Job]
	if s.Published || s.Job != 0 && job == nil {
		return fmt.Errorf("rebuilding shard %d: %w", s.Id, ErrStale)
	}
	if err := c.checkNodes(job, cmd.Nodes); err != nil {
		return err
	}
	c.unseal(job, s)
	c.deleteShard(s.Id)
	s.Content.ReadBack = nil
	c.newShard(job, &pb.NewShard{
		Start: s.Start, End: s.End, Content: s.Content,
		StoredBytes: s.StoredBytes, LogicalBytes: s.LogicalBytes, Nodes: cmd.Nodes,
	})
	for _, t := range c.Pending(s) {
		c.editTable(t, func(t *pb.TableRecord) { t.MinRevision = c.header.Revision })
	}
	if s.State == pb.Shard_DAMAGED && !c.unitIsDamaged(s) {
		tables := c.unitTables(s)
		job.GroupsFailed -= countFailedGroups(job, tables)
		for _, t := range tables {
			c.editTable(t, c.revive)
		}
	}
	return nil
}

// unitIsDamaged looks to the right of s first, since a unit's shards are rebuilt from left to right.
func (c *Catalog) unitIsDamaged(s *pb.Shard) bool {
	whole := s.UnitSpan()
	for _, span := range []keys.Span{{Start: s.End, End: whole.End}, {Start: whole.Start, End: s.Start}} {
		for other := range c.ShardsIn(span) {
			if other.State == pb.Shard_DAMAGED && other.Span().Overlaps(whole) {
				return true
			}
		}
	}
	return false
}

// LeftOut reports whether t has failed or is deferred, and was left out of a shared shard.
func (c *Catalog) LeftOut(t *pb.TableRecord) bool {
	for s := range c.ShardsIn(keys.TableSpan(t.GetId())) {
		if s.PartOfUnit() {
			return false
		}
		break
	}
	return setAside(t)
}

// retry gives tables that were left out new ids, and a shard of their own.
func (c *Catalog) retry(cmd *pb.Retry) error {
	job, err := c.running(cmd.Job)
	if err != nil {
		return err
	}
	if err := c.checkNodes(job, cmd.Nodes); err != nil {
		return err
	}
	for i, id := range cmd.Tables {
		if t := c.Table(id); !c.LeftOut(t) || t.Job != job.Number || i > 0 && id <= cmd.Tables[i-1] {
			return fmt.Errorf("retrying table %d: %w", id, ErrStale)
		}
	}
	span := keys.TablesSpan(c.header.LastTable+1, uint64(len(cmd.Tables)))
	spec := &pb.NewShard{Start: span.Start, End: span.End, Content: &pb.Content{}, Nodes: cmd.Nodes}
	var tables []*pb.TableRecord
	for _, id := range cmd.Tables {
		tables = append(tables, c.Table(id))
		t := proto.CloneOf(c.Table(id))
		c.deleteTable(t)
		if t.Deferred && t.FirstId == 0 {
			t.FirstId = t.Id
		}
		c.header.LastTable++
		t.Id = c.header.LastTable
		c.revive(t)
		c.addTable(t)
		spec.StoredBytes += t.StoredBytes
		spec.LogicalBytes += int64(t.Bytes)
		spec.Content.Files += t.Files
	}
	job.GroupsFailed -= countFailedGroups(job, tables)
	c.newShard(job, spec)
	return nil
}
