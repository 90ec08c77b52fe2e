package coordinator

import (
	"context"
	"math"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/coordinator/jobs/restores"
	"github.com/longshore-db/longshore/internal/pb"
)

// reportTimeout is how long a description of jobs waits for a new leader to hear from the nodes.
const reportTimeout = 2 * time.Second

// describe returns a job's status. The caller holds the lock.
func (l *leader) describe(job *pb.JobRecord) *api.Job {
	describe := l.restores.Describe
	if job.Backup != nil {
		describe = l.backups.Describe
	}
	status := describe(l.view, job)
	status.Selection = selectionOf(job)
	if job.State == pb.JobRecord_RUNNING {
		if reason := l.panics.recent(job.Number).reason; reason != "" {
			status.State, status.Reason = api.JobPaused, reason
		}
		status.Warnings = append(l.networkWarnings(), l.storeWarnings()...)
		if held := l.view.SpaceHeldByBackups(); held != "" {
			status.Warnings = append(status.Warnings, held)
		}
	}
	if job.Backup == nil {
		for _, url := range job.Rot.GetUrls() {
			status.Warnings = append(status.Warnings, restores.RotWarning(url))
		}
	}
	if status.Ended() { // until then, Warnings has only what is so now
		for _, warning := range slices.Concat(job.Warnings, job.Unreadable) {
			status.Warnings = append(status.Warnings, "when the job began: "+warning)
		}
	}
	return status
}

// job returns the confirmed leader and one of its jobs.
func (c *coordinator) job(ctx context.Context, id string) (*leader, *pb.JobRecord, error) {
	l, err := c.confirmed(ctx)
	if err != nil {
		return nil, nil, err
	}
	job, err := l.jobNamed(id)
	return l, job, err
}

func (l *leader) jobNamed(id string) (*pb.JobRecord, error) {
	defer l.rlock()()
	job := l.view.JobNamed(id)
	if job == nil {
		return nil, api.Errorf(api.Reason_REASON_NO_SUCH_JOB, "no such job %q; `longshore jobs` lists them", id)
	}
	return job, nil
}

// GetJob implements api.AdminServer.
func (c *coordinator) GetJob(ctx context.Context, r *api.GetJobRequest) (*api.Job, error) {
	l, job, err := c.job(ctx, r.Id)
	if err != nil {
		return nil, err
	}
	wait, cancel := context.WithTimeout(ctx, time.Duration(r.WaitMs)*time.Millisecond)
	defer cancel()
	if err := l.await(wait, func() bool { return job.State != pb.JobRecord_RUNNING }); err != nil && wait.Err() == nil {
		return nil, err
	}
	if err := l.awaitProgress(ctx); err != nil {
		return nil, err
	}
	defer l.rlock()()
	return l.describe(job), nil
}

// awaitProgress gives a new leader a moment to hear what the nodes have loaded, so that no job seems to go back.
func (l *leader) awaitProgress(ctx context.Context) error {
	wait, cancel := context.WithTimeout(ctx, reportTimeout)
	defer cancel()
	unknown := func(job *pb.JobRecord) bool { return !l.view.KnowsProgress(job) }
	if err := l.await(wait, func() bool { return !slices.ContainsFunc(l.view.Running(), unknown) }); wait.Err() == nil {
		return err
	}
	return nil // a low figure is better than none
}

// ListJobs implements api.AdminServer.
func (c *coordinator) ListJobs(ctx context.Context, r *api.ListJobsRequest) (*api.ListJobsResponse, error) {
	l, err := c.confirmedUnless(ctx, r.AcceptUnconfirmed)
	if err != nil {
		return nil, err
	}
	if r.From != math.MaxUint64 { // with which a command asks for the revision alone
		if err := l.awaitProgress(ctx); err != nil {
			return nil, err
		}
	}
	return l.describeJobs(r.From), nil
}

// describeJobs returns a page of the jobs, beginning at a job's number.
func (l *leader) describeJobs(from uint64) *api.ListJobsResponse {
	defer l.rlock()()
	page, size := &api.ListJobsResponse{Revision: l.view.Revision()}, 0
	for _, job := range l.view.Jobs() {
		if size > messageBytes {
			page.Next = job.Number
			break
		}
		if job.Number >= from {
			described := l.describe(job)
			page.Jobs, size = append(page.Jobs, described), size+proto.Size(described)
		}
	}
	return page
}
