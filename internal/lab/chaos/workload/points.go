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
func (w *Workload) AddPoints(ctx context.Context, random *rand.Rand) error {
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
	err := w.withStore(ctx, name, func(store objstore.RetryingStore) error { return w.followPoints(ctx, store, standing, tables) })
	return errors.Join(err, w.cancelBackup(ctx, standing.Id), <-slowEnded)
}

func (w *Workload) followPoints(ctx context.Context, store repository.Store, standing *api.BackupRequest, tables []*table) error {
	seen := map[string]Written{}
	var faultyUntil time.Time
	for parallel.Sleep(ctx, w.slowed(500*time.Millisecond)) {
		if !w.healed.Load() {
			faultyUntil = time.Now()
		}
		if err := w.takeOverIfAsked(ctx, standing); err != nil {
			return err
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

// takeOverIfAsked does as an operator does after a power cut of all the coordinators.
func (w *Workload) takeOverIfAsked(ctx context.Context, standing *api.BackupRequest) error {
	if !w.healed.Load() {
		return nil
	}
	job, _ := w.Admin.GetJob(ctx, &api.GetJobRequest{Id: standing.Id}) // the next round asks again
	if !strings.Contains(job.GetReason(), repository.ErrMayBeClone.Error()) {
		return nil
	} else if job.State == api.JobFailed { // it had no point yet
		defer w.Admin.ControlJob(ctx, &api.ControlJobRequest{Id: job.Id, Action: api.ControlJobRequest_ACTION_RESUME}) //nolint:errcheck // likewise
	}
	once := &api.BackupRequest{Url: standing.Url, Id: standing.Id + "-take-over", Tables: standing.Tables, Repository: true, TakeOver: true}
	if _, err := w.Admin.GetJob(ctx, &api.GetJobRequest{Id: once.Id}); err == nil {
		return nil
	}
	return w.submitBackup(ctx, once)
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
