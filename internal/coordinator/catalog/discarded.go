package catalog

import (
	"fmt"
	"time"

	"github.com/longshore-db/longshore/internal/base/units"
	"github.com/longshore-db/longshore/internal/pb"
)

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
