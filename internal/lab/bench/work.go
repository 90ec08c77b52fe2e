package bench

import (
	"context"
	"fmt"
	"time"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/base/parallel"
)

// Work is what a scenario times. For all but Restore and VerifyOnly, the data is first restored untimed, with no caps.
type Work int

const (
	// Restore restores the backup.
	Restore Work = iota
	// Backup backs the data up.
	Backup
	// Repair removes a node that has been destroyed.
	Repair
	// Verify recomputes the checksums on every replica.
	Verify
	// VerifyOnly has the nodes check one copy of the backup, and keep nothing.
	VerifyOnly
)

// A task does the timed work. If that is a job, it reports each state to each, and returns the last.
type task func(ctx context.Context, each func(*api.Job)) (*api.Job, error)

// task returns what does the scenario's work.
func (r *run) task(request *api.RestoreRequest) task {
	return func(ctx context.Context, each func(*api.Job)) (*api.Job, error) {
		switch r.scenario.Work {
		case Backup:
			return r.follow(ctx, r.submitBackup, each)
		case Repair:
			return nil, r.removeNode(ctx, r.victims[0])
		case Verify:
			return nil, r.VerifyReplicas(ctx, r.backup, "")
		default:
			return r.follow(ctx, r.submitRestore(request), each)
		}
	}
}

// prepare restores the clients' tables and any data that the work needs, and destroys the node to be repaired.
func (r *run) prepare(ctx context.Context, request *api.RestoreRequest) error {
	s := r.scenario
	if s.Clients > 0 {
		r.options.Logf("Restoring the live tables.")
		if err := r.restoreUntimed(&api.RestoreRequest{Id: "live", Url: r.Backups[1].URL, Prefix: livePrefix}); err != nil {
			return err
		}
	}
	if s.ColdGets {
		r.keepCold(ctx)
	}
	if request.VerifyOnly = s.Work == VerifyOnly; s.Work == Restore || s.Work == VerifyOnly {
		return nil
	}
	r.options.Logf("Restoring the tables, untimed.")
	if err := r.restoreUntimed(request); err != nil {
		return err
	}
	if len(r.Volumes) > 0 {
		evict(r.tableFiles())
	}
	if s.Work != Repair {
		return nil
	}
	if err := r.applyCaps(); err != nil {
		return err
	}
	return r.strike(ctx, DestroyNode)
}

// removeNode does what `node remove` does: it asks until the node holds no replica.
func (r *run) removeNode(ctx context.Context, name string) error {
	for {
		reply, err := r.Admin.ChangeNode(ctx, &api.ChangeNodeRequest{Action: api.ChangeNodeRequest_ACTION_REMOVE, Name: name})
		if err != nil {
			return fmt.Errorf("remove %s: %w", name, err)
		}
		if reply.ReplicasLeft == 0 {
			return nil
		}
		parallel.Sleep(ctx, pollInterval)
	}
}

// awaitBalance waits until P5 holds for every node that the scenario has left alone. At the limit, it returns why it does not.
func (r *run) awaitBalance(limit time.Duration) error {
	deadline := time.Now().Add(limit)
	for parallel.Sleep(r.ctx, sampleInterval) {
		ctx, cancel := context.WithTimeout(r.ctx, callTimeout)
		shape, err := r.Shape(ctx)
		if cancel(); err == nil {
			err = shape.CheckBalanced(r.exempt...)
		}
		if err == nil || time.Now().After(deadline) {
			return err
		}
	}
	return r.ctx.Err()
}

// checkVerified fails unless a job that only verifies has read back the backup's keys.
func (r *run) checkVerified() error {
	job, err := r.Admin.GetJob(r.ctx, &api.GetJobRequest{Id: jobID})
	if err == nil && (job.KeysVerified != r.backup.Keys || job.Checksum != r.backup.Checksum) {
		err = fmt.Errorf("the job verified %d keys with the checksum %016x, and the backup has %d and %016x",
			job.KeysVerified, job.Checksum, r.backup.Keys, r.backup.Checksum)
	}
	return err
}
