package health

import (
	"github.com/longshore-db/longshore/internal/coordinator/catalog"
	"github.com/longshore-db/longshore/internal/pb"
)

// MaxActive is how many jobs load at once. Later ones wait their turn.
const MaxActive = 8

// Queued reports whether a running job is waiting for one of the active ones to finish.
func (v *View) Queued(job *pb.JobRecord) bool { return v.LoadingBefore(job) >= MaxActive }

// OnlyQueued reports whether a restore is Queued, and no operator has paused or cancelled it. job may be nil.
func (v *View) OnlyQueued(job *pb.JobRecord) bool {
	return job != nil && job.Backup == nil && job.Following == nil && !job.Held && job.Cancelling == nil && v.Queued(job)
}

// Active reports whether nodes should be loading a job now.
func (v *View) Active(job *pb.JobRecord) bool {
	return job != nil && job.State == pb.JobRecord_RUNNING && catalog.Begun(job) && !job.Held && !v.Queued(job)
}
