package catalog

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/pb"
)

const (
	// leapSize is more revisions and ids than a lost catalog can have used beyond its survivor's.
	leapSize = 1 << 36
	// A leap goes at least to the time of its rebuild, counted in ids from leapEpochMs (2025) on. No cluster
	// uses ids that fast, and they stay below 2^53, which JSON readers keep exactly, until 2042.
	leapEpochMs = 1_735_689_600_000
	idsPerMs    = 1 << 14
)

// Rebuilt reports whether the catalog was ever rebuilt from one survivor.
func (c *Catalog) Rebuilt() bool { return c.header.Leap > 0 }

// Predates reports whether a node shows that this catalog has been superseded: it was rebuilt without hearing of it,
// or it is an old copy of the one that the node has followed further. The catalog must be current as of the hello.
func (c *Catalog) Predates(node *pb.Hello) bool {
	ahead := node.SeenGen > c.header.Revision
	if !c.Rebuilt() {
		return ahead
	}
	return slices.Contains(node.EarlierRebuilds, c.header.LastRebuild) || ahead && node.Rebuild != 0 && node.Rebuild == c.header.LastRebuild
}

// Rebuilds identifies the rebuilds that the catalog has leapt for, oldest first.
func (c *Catalog) Rebuilds() []uint64 {
	if !c.Rebuilt() {
		return nil
	}
	return append(slices.Clip(c.header.EarlierRebuilds), c.header.LastRebuild)
}

// Leap returns a number above every id and gen from before the last rebuild, and below every later one.
func (c *Catalog) Leap() uint64 { return c.header.Leap }

// LeapTime returns the time, in Unix milliseconds, of a rebuild that would leap as far as the last one has.
func (c *Catalog) LeapTime() uint64 { return leapEpochMs + c.header.Leap/idsPerMs }

// LastRebuild identifies the rebuild that the catalog last leapt for.
func (c *Catalog) LastRebuild() uint64 { return c.header.LastRebuild }

// beginSurvey follows a rebuild from one survivor, which may lack changes that nodes have acted on.
// It moves past every id and revision that those could have used, starts each unreported table again,
// and leaves each shard with clients' data unconfirmed. survey.go goes on from there.
func (c *Catalog) beginSurvey(cmd *pb.BeginSurvey) {
	if cmd.Rebuild == c.header.LastRebuild && cmd.SeenGen <= c.header.Revision {
		return
	}
	c.leapPast(cmd.Rebuild, cmd.SeenGen)
	// No shard serves again before it has every fence, so these need wait for none.
	for _, t := range slices.Collect(c.TablesIn(keys.TablesSpan(0, c.header.LastTable))) {
		if t.State == pb.TableRecord_DROPPING || t.State == pb.TableRecord_RENAMING {
			c.finishChange(t)
		}
	}
	var restarted []*pb.TableRecord
	for _, job := range c.Jobs() {
		if job.Backup == nil && job.TablesDone == 0 && (job.State == pb.JobRecord_RUNNING || job.State == pb.JobRecord_FAILED) {
			restarted = slices.AppendSeq(restarted, c.TablesOf(job))
			job.FirstTable = c.renumber(JobSpan(job)) // its plan may be unfinished
		}
	}
	for _, s := range slices.Collect(c.ShardsFrom(nil)) {
		if s.Published {
			c.markUnconfirmed(s)
		} else if s.Id < c.header.Leap && c.shardByID[s.Id] != nil {
			c.renumber(s.UnitSpan())
		}
	}
	// A table that was retried and failed again is in neither its job's span nor a shard, and must not stay below FirstTable.
	for _, t := range restarted {
		if c.Table(t.Id) != nil {
			c.renumber(keys.TableSpan(t.Id))
		}
	}
}

// leapPast moves every counter past its own value and past seen. Where it lands depends on the time of
// the rebuild, so that two rebuilds from one saved copy do not give out the same ids.
func (c *Catalog) leapPast(rebuild, seen uint64) {
	h := c.header
	leap := (max(rebuild, leapEpochMs) - leapEpochMs) * idsPerMs
	if least := max(seen, h.Revision, h.LastTable, h.LastShard, h.LastReplica, h.LastJob) + leapSize; leap < least {
		leap = least + leap%leapSize
	}
	if h.CreateNext < h.CreateEnd {
		c.markUnknown(keys.TablesSpan(h.CreateNext, h.CreateEnd-h.CreateNext))
	}
	c.markUnknown(keys.TablesSpan(h.LastTable+1, leap-h.LastTable))
	if rebuild != h.LastRebuild {
		h.EarlierRebuilds = c.Rebuilds()
	}
	h.LastRebuild, h.Leap, h.Revision = rebuild, leap, h.Revision-h.Leap+leap
	h.LastTable, h.LastShard, h.LastReplica, h.LastJob = leap, leap, leap, leap
	h.CreateEnd = 0
}

// renumber gives the unreported tables of span new ids, and new, empty shards on the same nodes. It returns
// the first id. Under the old ids they may since have been reported, written to, merged or dropped.
func (c *Catalog) renumber(span keys.Span) uint64 {
	first, last := span.Tables()
	c.markUnknown(span)
	shift := c.header.LastTable + 1 - first
	c.header.LastTable = last + shift
	shifted := func(key []byte) []byte {
		table, rest := keys.Decode(key)
		return keys.Encode(table+shift, rest)
	}
	for _, t := range slices.Collect(c.TablesIn(span)) {
		c.deleteTable(t)
		t = proto.CloneOf(t)
		t.FirstId, t.Id = cmp.Or(t.FirstId, t.Id), t.Id+shift
		c.addTable(t)
	}
	for _, old := range slices.Collect(c.ShardsIn(span)) {
		if old.Published {
			continue // it has merged across tables that failed
		}
		c.unseal(c.jobs[old.Job], old)
		c.deleteShard(old.Id)
		spec := &pb.NewShard{
			Start: shifted(old.Start), End: shifted(old.End), Content: proto.CloneOf(old.Content),
			StoredBytes: old.StoredBytes, LogicalBytes: old.LogicalBytes,
		}
		if spec.Content.ReadBack = nil; spec.Content.Group != nil {
			spec.Content.Group.FirstTable += shift
		}
		for _, r := range old.Replicas {
			if r.Id == old.Leader {
				spec.Nodes = slices.Insert(spec.Nodes, 0, r.Node)
			} else {
				spec.Nodes = append(spec.Nodes, r.Node)
			}
		}
		if s := c.newShard(c.jobs[old.Job], spec); old.State == pb.Shard_DAMAGED {
			c.markDamaged(proto.CloneOf(s))
		}
	}
	return first + shift
}

// replayLeap applies the command with which earlier releases followed a rebuild. Their logs must replay as they did.
func (c *Catalog) replayLeap(rebuild uint64) {
	h := c.header
	if rebuild == h.LastRebuild {
		return
	}
	h.LastRebuild = rebuild
	for _, counter := range []*uint64{&h.Leap, &h.Revision, &h.LastTable, &h.LastShard, &h.LastReplica} {
		*counter += leapSize
	}
	h.CreateEnd = 0
	for _, s := range slices.Collect(c.ShardsFrom(nil)) {
		if s.State == pb.Shard_SEALED && !s.Reshaping() {
			s = proto.CloneOf(s)
			c.order(s)
			c.putShard(s)
		}
	}
}
