package workload

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"time"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/storage/objstore"
	"github.com/longshore-db/longshore/internal/storage/repository"
)

// AddPoints runs a standing backup until it has added a point after the healing, and cancels it. Meanwhile it records
// what each point holds, and prunes all but the newest two. It also starts a backup that is too slow to end, and cancels that.
// The backup may ask for a take-over only if allRebooted says that every coordinator has lost its power or its disk.
func (w *Workload) AddPoints(ctx context.Context, random *rand.Rand, allRebooted func() bool) error {
	const name = "points"
	tables := w.live.tables
	standing := &api.BackupRequest{Url: w.under(w.config.Store, name), Id: w.prefix + name, Tables: names(tables), Repository: true, EveryMs: w.slowed(time.Second).Milliseconds()}
	if err := w.submitBackup(ctx, standing); err != nil {
		return err
	}
	slowEnded := make(chan error, 1)
	go func() {
		slow := &api.BackupRequest{Url: w.under(w.config.Store, "slow"), Id: w.prefix + "slow", Tables: names(tables), RateLimit: 1000}
		err := w.submitBackup(ctx, slow)
		w.sometime(ctx, random, 0.7)
		slowEnded <- errors.Join(err, w.cancelBackup(ctx, slow.Id))
	}()
	err := w.withStore(ctx, name, func(store objstore.RetryingStore) error {
		return w.followPoints(ctx, store, standing, tables, allRebooted)
	})
	return errors.Join(err, w.cancelBackup(ctx, standing.Id), <-slowEnded)
}

func (w *Workload) followPoints(ctx context.Context, store repository.Store, standing *api.BackupRequest, tables []*table, allRebooted func() bool) error {
	seen := map[string]Written{}
	var faultyUntil time.Time
	for parallel.Sleep(ctx, w.slowed(500*time.Millisecond)) {
		if !w.healed.Load() {
			faultyUntil = time.Now()
		}
		if asked, err := w.takeOverIfAsked(ctx, standing, allRebooted); err != nil {
			return err
		} else if asked { // so that only a later point counts, which is the standing job's
			faultyUntil = time.Now()
		}
		if _, err := repository.Prune(ctx, store, nil, repository.PruneOptions{Retention: repository.Retention{Last: 2}}); err != nil && len(seen) > 0 {
			return fmt.Errorf("prune: %w", err)
		}
		ids, err := repository.IDs(ctx, store)
		if err != nil && len(seen) > 0 { // until its first point, the repository need not exist
			return err
		}
		for i, id := range ids {
			if _, ok := seen[id]; ok {
				continue
			}
			at := repository.TimeOf(id)
			point, err := w.recordBackup(ctx, repository.At(store, id), id, at.Sub(w.record.Began), tables)
			if err != nil {
				return err
			}
			point.URL, point.Point = standing.Url, id
			if seen[id] = point; w.healed.Load() && at.After(faultyUntil) {
				for _, id := range ids[:i+1] {
					w.keep(seen[id])
				}
				return nil
			}
		}
	}
	return fmt.Errorf("the standing backup has added %d points, and none since the healing", len(seen))
}

// takeOverIfAsked does as an operator does after a power cut of all the coordinators. It returns once its own point is stored.
func (w *Workload) takeOverIfAsked(ctx context.Context, standing *api.BackupRequest, allRebooted func() bool) (asked bool, _ error) {
	if !w.healed.Load() {
		return false, nil
	}
	job, _ := w.Admin.GetJob(ctx, &api.GetJobRequest{Id: standing.Id}) // the next round asks again
	if !strings.Contains(job.GetReason(), repository.ErrMayBeClone.Error()) {
		return false, nil
	} else if !allRebooted() {
		return true, fmt.Errorf("a coordinator has kept its boot and its disk, but job %s says: %s", job.Id, job.Reason)
	} else if job.State == api.JobFailed { // it had no point yet
		defer w.Admin.ControlJob(ctx, &api.ControlJobRequest{Id: job.Id, Action: api.ControlJobRequest_ACTION_RESUME}) //nolint:errcheck // likewise
	}
	once := &api.BackupRequest{Url: standing.Url, Id: standing.Id + "-take-over", Tables: standing.Tables, Repository: true, TakeOver: true}
	if _, err := w.Admin.GetJob(ctx, &api.GetJobRequest{Id: once.Id}); err != nil {
		if err := w.submitBackup(ctx, once); err != nil {
			return true, err
		}
	}
	return true, Retry(ctx, func() error {
		job, err := w.Admin.GetJob(ctx, &api.GetJobRequest{Id: once.Id})
		if err == nil && job.State != api.JobSucceeded {
			return fmt.Errorf("job %s is %s: %s", job.Id, job.State, job.Reason)
		}
		return err
	})
}

func (w *Workload) cancelBackup(ctx context.Context, id string) error {
	return Retry(ctx, func() error {
		_, refusal := w.Admin.ControlJob(ctx, &api.ControlJobRequest{Id: id, Action: api.ControlJobRequest_ACTION_CANCEL})
		if job, err := w.Admin.GetJob(ctx, &api.GetJobRequest{Id: id}); job.GetState() != "cancelled" {
			return errors.Join(fmt.Errorf("after a cancel, job %s is %q: %s", id, job.GetState(), job.GetReason()), refusal, err)
		}
		return nil
	})
}
