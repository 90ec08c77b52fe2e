// Package backups runs the leader's backups. It is the I/O shell around the pure package backupjob.
//
// A backup begins in submit.go. Then run.go takes it through cut.go, copy.go and commit.go, or sweep.go if an
// attempt is given up. point.go has what a repository adds to those steps, and standing.go how one point follows another.
// keys.go stores such a point from its changed keys, and hurry.go serves those who need one now. inherit.go and aside.go deal with its new tables.
// search.go finds a point's objects, and records damage. retention.go prunes.
package backups

import (
	"sync"
	"time"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/coordinator/backupjob"
	"github.com/longshore-db/longshore/internal/coordinator/health"
	"github.com/longshore-db/longshore/internal/coordinator/jobs"
	"github.com/longshore-db/longshore/internal/coordinator/problems"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/storage/repository"
)

// A Runner runs the backups of one leadership. It is safe for concurrent use.
type Runner struct {
	jobs.Host
	historyTerms repository.Terms
	noting       parallel.QueueLock // held while the list of locks is changed

	mu   sync.Mutex
	runs map[uint64]*run // by job
}

// NewRunner returns a Runner that has no jobs yet.
func NewRunner(host jobs.Host) *Runner { return &Runner{Host: host, runs: map[uint64]*run{}} }

// Inherit is Start for a new leader.
func (rn *Runner) Inherit(v *health.View) {
	rn.Start(v)
	rn.Go(jobs.NoJob, rn.keepLocks)
	rn.mu.Lock()
	defer rn.mu.Unlock()
	for _, r := range rn.runs {
		r.expectLate(r.record.Backup)
	}
}

// Start gives a run to each backup that has work and no run.
func (rn *Runner) Start(v *health.View) {
	rn.mu.Lock()
	defer rn.mu.Unlock()
	for _, job := range v.Backups() {
		if rn.runs[job.Number] == nil && rn.Context().Err() == nil {
			r := &run{Runner: rn, record: job}
			if job.Backup.Standing != nil {
				r.standing = &standing{}
			}
			rn.runs[job.Number] = r
			rn.Go(job.Number, r.run)
		}
	}
}

// Describe returns a backup's status.
func (rn *Runner) Describe(_ *health.View, job *pb.JobRecord) *api.Job {
	rn.mu.Lock()
	defer rn.mu.Unlock()
	var notes backupjob.Notes
	if r := rn.runs[job.Number]; r != nil {
		if notes = r.notes; r.aside != nil && notes.Bottleneck == "" {
			notes.Bottleneck = r.aside.describe()
		}
	}
	return jobs.Complete(backupjob.Progress(job, notes, time.Now()), job)
}

// Excuse tells progress which backups have not stalled, whatever their figures say: those that have got on since the
// last call, or wait for their next point.
func (rn *Runner) Excuse(_ *health.View, progress *problems.Progress) {
	rn.mu.Lock()
	defer rn.mu.Unlock()
	for _, r := range rn.runs {
		if r.active.Swap(false) || untilDue(r.record) > 0 {
			progress.Excuse(r.record.Id)
		}
	}
}
