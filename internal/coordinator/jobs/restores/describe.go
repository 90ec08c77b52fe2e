package restores

import (
	"fmt"
	"strings"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/coordinator/health"
	"github.com/longshore-db/longshore/internal/coordinator/jobs"
	"github.com/longshore-db/longshore/internal/coordinator/restore"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/storage/objstore"
)

// Describe returns a restore's status.
func (rn *Runner) Describe(v *health.View, job *pb.JobRecord) *api.Job {
	if job.Following != nil {
		return rn.describeStandby(v, job)
	}
	var notes restore.Notes
	parallel.Locked(&rn.mu, func() {
		if r := rn.runs[job.Number]; r != nil {
			notes = r.notes
		}
	})
	status := restore.Progress(v, job, notes)
	status.Ranks, status.Locations = restore.Ranks(job), describeLocations(job)
	status.Standby = v.Job(job.Standby).GetId()
	if job.State == pb.JobRecord_FAILED && job.GroupsFailed > 0 {
		status.Reason = fmt.Sprintf("%d of %d groups stay hidden, so %s", job.GroupsFailed, job.Groups, status.Reason)
	}
	if job.State == pb.JobRecord_CANCELLED && job.TablesFailed > 0 {
		status.Reason = strings.TrimPrefix(fmt.Sprintf("%s; %d of %d tables had failed: %s; `longshore job tables %s --failed` lists them",
			status.Reason, job.TablesFailed, job.Tables, strings.Join(job.Damage, "; "), job.Id), "; ")
	}
	if job.State == pb.JobRecord_CANCELLED && restore.Outdated(job) {
		status.Reason = "an earlier release began its plan, which this one cannot finish; it restored nothing, so start the restore again"
	}
	return jobs.Complete(status, job)
}

// describeLocations returns a restore's locations as users type them, if it has several.
func describeLocations(job *pb.JobRecord) (typed []string) {
	if urls := job.URLs(); len(urls) > 1 {
		for _, url := range urls {
			typed = append(typed, objstore.Typed(url))
		}
	}
	return typed
}
