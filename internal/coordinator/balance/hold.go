package balance

import (
	"slices"
	"time"

	"github.com/longshore-db/longshore/internal/coordinator/health"
	"github.com/longshore-db/longshore/internal/pb"
)

// holdPeriod is how long shards are kept still for a backup that waits for its cut. It may be
// waiting for something else, so they are then left free for as long, and so on in turn.
const holdPeriod = 20 * time.Second

// Holding reports whether splits, merges and spreading should wait for a backup's cut.
// Repair does not, nor the moves that a restore needs in order to end.
func (b *Balancer) Holding(v *health.View) bool {
	return !b.cutWanted.IsZero() && v.Now.Sub(b.cutWanted)%(2*holdPeriod) < holdPeriod
}

// tickHold notes whether a backup waits, and takes up the splits that have waited long enough.
func (b *Balancer) tickHold(v *health.View) {
	waits := func(job *pb.JobRecord) bool {
		if s := job.Backup.Standing; s != nil { // not between its points, nor while its store is away
			return !job.Held && job.Backup.Phase == pb.BackupRecord_CUTTING && v.Now.Sub(time.UnixMilli(s.TriedMs)) < holdPeriod
		}
		return !job.Held && job.Backup.Phase <= pb.BackupRecord_CUTTING
	}
	if !slices.ContainsFunc(v.RunningBackups(), waits) {
		b.cutWanted = time.Time{}
	} else if b.cutWanted.IsZero() {
		b.cutWanted = v.Now
	}
	for id := range b.postponed {
		if v.Shard(id) == nil || !b.Holding(v) && !v.Now.Before(b.splitsFrom) {
			delete(b.postponed, id)
			v.Touch(id)
		}
	}
}
