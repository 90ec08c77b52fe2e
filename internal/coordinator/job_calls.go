package coordinator

import (
	"context"
	"errors"
	"fmt"
	"time"

	"google.golang.org/grpc"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/coordinator/backupjob"
	"github.com/longshore-db/longshore/internal/coordinator/jobs"
	"github.com/longshore-db/longshore/internal/coordinator/jobs/backups"
	"github.com/longshore-db/longshore/internal/coordinator/jobs/restores"
	"github.com/longshore-db/longshore/internal/pb"
)

// Restore implements api.AdminServer.
func (c *coordinator) Restore(ctx context.Context, r *api.RestoreRequest) (*api.RestoreResponse, error) {
	submitted := time.Now()
	if err := restores.Check(r); err != nil {
		return nil, invalid(err)
	}
	l, err := c.confirmed(ctx)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(l.ctx, cancel)()
	submit := func() (*api.RestoreResponse, error) {
		job, response, err := l.restores.Submit(ctx, r, submitted)
		if err != nil {
			return nil, err
		}
		defer l.rlock()()
		if r.DryRun {
			response.Plan.Notes = append(response.Plan.Notes, l.networkWarnings()...)
		} else {
			response.Job = l.describe(job)
			response.Job.Repeated = response.Attached && response.Job.Ended()
		}
		return response, nil
	}
	if r.DryRun {
		response, err := submit()
		return response, l.explain(ctx, err)
	}
	return once(ctx, l, r, submit)
}

// Manifest implements pb.ControlServer.
func (c *coordinator) Manifest(r *pb.ManifestRequest, stream grpc.ServerStreamingServer[pb.ManifestPart]) error {
	l, err := c.leading()
	if err != nil {
		return err
	}
	return l.restores.SendFiles(r, stream)
}

// Backup implements api.AdminServer.
func (c *coordinator) Backup(ctx context.Context, r *api.BackupRequest) (*api.Job, error) {
	if err := backups.Check(r); err != nil {
		return nil, invalid(err)
	}
	l, err := c.confirmed(ctx)
	if err != nil {
		return nil, err
	}
	job, err := once(ctx, l, r, func() (*pb.JobRecord, error) {
		job, err := l.backups.Submit(ctx, r)
		if errors.Is(err, backupjob.ErrNothing) {
			err = l.denialUnlessDisputed(err)
		}
		return job, err
	})
	if err != nil {
		return nil, err
	}
	defer l.lock()()
	l.backups.Start(l.view)
	described := l.describe(job)
	described.Attached = job.Backup.Request.Token != r.Token
	described.Repeated = described.Attached && described.Ended()
	return described, nil
}

// ControlJob implements api.AdminServer.
func (c *coordinator) ControlJob(ctx context.Context, r *api.ControlJobRequest) (*api.Job, error) {
	l, err := c.confirmed(ctx)
	if err != nil {
		return nil, err
	}
	if _, err := backup.CompileGlobs(r.First); err != nil {
		return nil, invalid(err)
	}
	r.Token = jobs.TokenOrNew(r.Token)
	return once(ctx, l, r, func() (*api.Job, error) {
		job, err := l.jobNamed(r.Id)
		var warnings []string
		switch {
		case err != nil:
		case r.From != "" && (r.Action != api.ControlJobRequest_ACTION_RESUME || job.Request == nil || job.Following != nil):
			err = invalid(fmt.Errorf("--from is only for resuming a restore; job %s is unchanged", job.Id))
		case job.Following != nil:
			err = l.restores.ControlStandby(ctx, job, r)
		case r.Action == api.ControlJobRequest_ACTION_PROMOTE || r.Now || r.Force || r.Rehearsal || r.Discard && (job.Rewind == nil || r.Action != api.ControlJobRequest_ACTION_CANCEL):
			err = fmt.Errorf("job %s is no standby, so it has nothing to promote or discard", job.Id)
		case job.Backup != nil:
			err = l.backups.Control(ctx, job, r)
		default:
			warnings, err = l.restores.Control(ctx, job, r)
		}
		if err != nil {
			return nil, err
		}
		defer l.lock()()
		described := l.describe(job)
		described.Warnings = append(described.Warnings, warnings...)
		return described, nil
	})
}

// Diff implements api.AdminServer.
func (c *coordinator) Diff(r *api.DiffRequest, stream grpc.ServerStreamingServer[api.DiffResponse]) error {
	if err := restores.CheckDiff(r); err != nil {
		return invalid(err)
	}
	l, err := c.confirmed(stream.Context())
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(stream.Context())
	defer cancel()
	defer context.AfterFunc(l.ctx, cancel)()
	return l.explain(ctx, l.restores.Diff(ctx, r, stream.Send))
}
