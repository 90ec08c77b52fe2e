package restores

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/coordinator/catalog"
	"github.com/longshore-db/longshore/internal/coordinator/health"
	"github.com/longshore-db/longshore/internal/coordinator/jobs"
	"github.com/longshore-db/longshore/internal/coordinator/restore"
	"github.com/longshore-db/longshore/internal/pb"
)

const (
	// reportTimeout is how long a cancel waits for the tables that it has kept to be reported.
	reportTimeout = 2 * time.Second
	// planTimeout is how long a change of order waits for the job's plan.
	planTimeout = 15 * time.Second
)

// Control pauses, resumes, limits, reorders or cancels a restore. It returns what the operator should know.
func (rn *Runner) Control(ctx context.Context, job *pb.JobRecord, r *api.ControlJobRequest) (warnings []string, err error) {
	if warnings, err = rn.checkResumeFrom(ctx, job, r); err != nil {
		return nil, err
	}
	switch r.Action {
	case api.ControlJobRequest_ACTION_RESUME:
		err = rn.Informed(ctx)
	case api.ControlJobRequest_ACTION_FIRST, api.ControlJobRequest_ACTION_UNDO_FIRST:
		err = rn.awaitPlan(ctx, job)
	}
	if err == nil {
		err = rn.ChangeOnce(r, func() ([]*pb.Command, error) { return rn.control(job, r) })
	}
	if err == nil && r.Action == api.ControlJobRequest_ACTION_CANCEL {
		err = rn.Await(ctx, func(*health.View) bool { return cannotGoOn(job) }) // its last switch may end it first
		rn.awaitReports(ctx, job)
	}
	rn.Read(func(v *health.View) {
		if job.State == pb.JobRecord_RUNNING {
			rn.startRun(v, job.Number, nil)
		}
	})
	return warnings, err
}

// awaitReports gives the tables that a cancel has kept a moment to be reported, so that its answer counts them.
func (rn *Runner) awaitReports(ctx context.Context, job *pb.JobRecord) {
	ctx, cancel := context.WithTimeout(ctx, reportTimeout)
	defer cancel()
	_ = rn.Await(ctx, func(v *health.View) bool { return !v.Reporting(job) }) // the cancel stands either way
}

// awaitPlan waits until a job's shards exist, so that there is something to reorder.
func (rn *Runner) awaitPlan(ctx context.Context, job *pb.JobRecord) error {
	ctx, cancel := context.WithTimeout(ctx, planTimeout)
	defer cancel()
	err := rn.Await(ctx, func(*health.View) bool { return catalog.Planned(job) || job.State != pb.JobRecord_RUNNING })
	if errors.Is(err, context.DeadlineExceeded) {
		return fmt.Errorf("job %s has not finished its plan; `longshore job show %[1]s` says why", job.Id)
	}
	return err
}

func (rn *Runner) control(job *pb.JobRecord, r *api.ControlJobRequest) ([]*pb.Command, error) {
	if r.Discard && jobs.Get(rn, func(*health.View) bool { return catalog.Rewinding(job) }) {
		return []*pb.Command{{Kind: &pb.Command_StepRewind{StepRewind: &pb.StepRewind{Job: job.Number, Step: &pb.StepRewind_Discard{Discard: true}}}}}, nil
	}
	switch r.Action {
	case api.ControlJobRequest_ACTION_RESUME:
		return jobs.Try(rn, func(v *health.View) ([]*pb.Command, error) { return resume(v, job, r.From) })
	case api.ControlJobRequest_ACTION_FIRST:
		layout, job := rn.Snapshot(job)
		return rn.proposeAllButLast(restore.First(layout, job, r.First))
	case api.ControlJobRequest_ACTION_UNDO_FIRST:
		layout, job := rn.Snapshot(job)
		return rn.proposeAllButLast(restore.UndoFirst(layout, job, r.First))
	}
	return jobs.PlainControl(job, r)
}

// proposeAllButLast commits commands one by one, unless err is set, and returns the last for the caller to commit under its token.
func (rn *Runner) proposeAllButLast(commands []*pb.Command, err error) ([]*pb.Command, error) {
	for ; err == nil && len(commands) > 1; commands = commands[1:] {
		err = rn.Propose(commands[0])
	}
	return commands, err
}
