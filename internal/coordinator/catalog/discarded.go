package catalog

import (
	"fmt"
	"time"

	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/base/units"
	"github.com/longshore-db/longshore/internal/pb"
)

// TableMark is a positive number that rises whenever the catalog gives out a table's id, and otherwise only at a forced recovery.
// A catalog whose mark is below one that a disk has seen lacks tables, however far elections have raised its revision.
func (c *Catalog) TableMark() uint64 { return 1 + c.header.LastTable + c.header.CreateNext }

// Discarded reports whether the catalog once gave out the keys of span, which no shard has now, and has since dropped,
// cancelled or failed all their tables. Only those commands remove a table's record, and no id is given out twice.
// For a copy that no client has used, tables that are still to be restored count as discarded too.
func (c *Catalog) Discarded(span keys.Span, unused bool) bool {
	for t := range c.TablesIn(span) {
		if t.State != pb.TableRecord_DROPPING && t.State != pb.TableRecord_FAILED && (!unused || !unpublished(t)) {
			return false
		}
	}
	_, last := span.Tables()
	return last <= c.header.LastTable
}

// HasLeft reports whether the catalog has given out a replica's id, and names it neither for its shard nor for any key of span.
func (c *Catalog) HasLeft(shard, replica uint64, span keys.Span) bool {
	for s := range c.ShardsIn(span) {
		if s.Member(replica) != nil {
			return false
		}
	}
	return replica <= c.header.LastReplica && c.Shard(shard).Member(replica) == nil
}

// DiscardedAt returns when a table's data was last given up: by a drop, by a cancel, or by a backup that had
// held on to it. Nodes free its space afterwards.
func (c *Catalog) DiscardedAt() time.Time { return time.UnixMilli(c.header.DiscardedMs) }

// SpaceHeldByBackups names the running backups whose snapshots keep nodes from freeing the space of
// discarded tables, and says what to do about them. It is empty if there are none. Every report of a lack of room includes it.
func (c *Catalog) SpaceHeldByBackups() string {
	var ids []string
	for _, job := range c.RunningBackups() {
		if c.holdsDiscarded(job) {
			ids = append(ids, job.Id)
		}
	}
	if len(ids) == 0 {
		return ""
	}
	return fmt.Sprintf("the space of tables that were dropped or cancelled during a backup (job %s) is freed only when that ends; "+
		"wait for it, or stop it with `longshore job cancel`", units.Some(ids))
}

func (c *Catalog) holdsDiscarded(job *pb.JobRecord) bool {
	return job.Backup.Phase == pb.BackupRecord_COPYING && job.PlannedMs <= c.header.DiscardedMs
}

// releaseSnapshot is called before a backup stops copying.
func (c *Catalog) releaseSnapshot(job *pb.JobRecord) {
	if c.holdsDiscarded(job) {
		c.header.DiscardedMs = c.now
	}
}
