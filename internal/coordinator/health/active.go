package health

import (
	"github.com/longshore-db/longshore/internal/coordinator/catalog"
	"github.com/longshore-db/longshore/internal/pb"
)

// MaxActive is how many jobs load at once. Later ones wait their turn.
const MaxActive = 8

// Queued reports whether a running job is waiting for one of the active ones to finish.
func (v *View) Queued(job *pb.JobRecord) bool {
	ahead := 0
	for _, o := range v.Running() {
		if o.Number < job.Number && !o.Held && catalog.Planned(o) && !catalog.Loaded(o) {
			ahead++
		}
	}
	return ahead >= MaxActive
}

// Active reports whether nodes should be loading a job now.
func (v *View) Active(job *pb.JobRecord) bool {
	return job != nil && job.State == pb.JobRecord_RUNNING && catalog.Planned(job) && !job.Held && !v.Queued(job)
}
