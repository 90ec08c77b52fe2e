package backups

import (
	"context"
	"errors"
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/coordinator/backupjob"
	"github.com/longshore-db/longshore/internal/coordinator/catalog"
	"github.com/longshore-db/longshore/internal/coordinator/health"
	"github.com/longshore-db/longshore/internal/coordinator/jobs"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/storage/objstore"
	"github.com/longshore-db/longshore/internal/storage/repository"
)

// A standing backup with rules for retention prunes beside its points, which never wait for that. A prune lists the whole
// repository, so one is due only once that has grown by a fixed share. Each point then bears a constant cost.

const (
	// A prune is due when the points have grown by one in pruneGrowth, or with the first point after longestUnpruned.
	pruneGrowth     = 16
	longestUnpruned = 24 * time.Hour
	// After a prune the job rests pruneRest times as long as that took, and after a failure at least failedPruneRest.
	pruneRest       = 4
	failedPruneRest = time.Minute
	// scanPatience is how long a prune gives way to an operator's.
	scanPatience = 20 * time.Second
	// pruneExit is how long the end of a run waits for a prune to release its holds.
	pruneExit = time.Second
)

// checkRetention refuses rules that are wrong in themselves.
func checkRetention(r *api.BackupRequest) error {
	switch keep := r.Keep; {
	case keep == nil:
		return nil
	case r.EveryMs == 0:
		return errors.New("only a standing backup prunes; add --every, or run `longshore backups prune`")
	case keep.WithinMs < 0 || rulesOf(keep).Within.Milliseconds() != keep.WithinMs || rulesOf(keep) == repository.Retention{}:
		return errors.New("the rules of a retention cannot be negative or all zero, nor last over 290 years")
	}
	return nil
}

func rulesOf(keep *api.Retention) repository.Retention {
	return repository.Retention{Last: int(keep.Last), Daily: int(keep.Daily), Monthly: int(keep.Monthly), Within: time.Duration(keep.WithinMs) * time.Millisecond}
}

// pruneDue leaves the leader and the store to a frozen cluster's last points, unless that lasts a day.
func pruneDue(s *pb.Standing, frozen bool, now time.Time) bool {
	last := s.LastPrune
	added := s.Points - last.GetAfterPoints()
	if added > 0 && last != nil && now.Sub(time.UnixMilli(last.EndedUnixMs)) > longestUnpruned {
		return true
	}
	return !frozen && added >= max(1, last.GetPointsKept()/pruneGrowth)
}

// startPrunes runs the job's prunes, if it has any, until stop is called.
func (r *run) startPrunes() (stop func()) {
	job := jobs.Get(r, func(*health.View) *pb.JobRecord { return proto.CloneOf(r.record) })
	if job.Backup.Request.Keep == nil {
		return func() {}
	}
	ctx, cancel := context.WithCancel(r.Context())
	done := make(chan struct{})
	r.Detach(func() {
		defer close(done)
		defer cancel()
		r.Supervise(job.Number, func() { r.keepPruning(ctx, job) })
	})
	return func() {
		cancel()
		select {
		case <-done:
		case <-time.After(pruneExit):
		}
	}
}

// keepPruning stops while the job is paused. It prunes only after a point of this run, which shows that the cluster still owns the repository and has its key.
func (r *run) keepPruning(ctx context.Context, job *pb.JobRecord) {
	request, points := job.Backup.Request, job.Backup.Standing.Points
	options := repository.PruneOptions{Retention: rulesOf(request.Keep), Standing: &repository.Standing{Patience: scanPatience}}
	options.LongestGap = max(time.Duration(request.EveryMs)*time.Millisecond, options.Within/pruneGrowth)
	due := func(v *health.View) bool {
		s := r.record.Backup.Standing
		if r.record.State != pb.JobRecord_RUNNING || r.record.Held || s.Points <= points || !pruneDue(s, v.Frozen(), time.Now()) {
			return false
		}
		points = s.Points
		return true
	}
	for r.Await(ctx, due) == nil && ctx.Err() == nil {
		began, report := time.Now(), &api.Prune{AfterPoints: points}
		options.Standing.Author = r.Author(request.Url)
		unpaused, cancel := context.WithCancel(ctx)
		r.Detach(func() {
			defer cancel()
			_ = r.Await(unpaused, func(*health.View) bool { return r.record.Held })
		})
		note := &pb.NotePrune{Job: job.Number, Prune: report}
		err := jobs.UseStore(unpaused, request.Url, objstore.Options{Dial: r.Dial, Existing: backupjob.MountProof(job.Backup)}, func(store objstore.RetryingStore) error {
			pruned, err := repository.Prune(unpaused, store, r.KeyFor(job.Backup.KeyId == ""), options)
			if r.Versions.InUse() >= catalog.DamageVersion {
				note.Damaged = pruned.Damaged
			}
			if err == nil {
				report.PointsDeleted, report.BytesDeleted = int64(len(pruned.Points)), pruned.Bytes
				report.PointsKept, report.PointsHeld = int64(pruned.Kept), int64(pruned.Held)
				if len(pruned.Future) > 0 {
					return fmt.Errorf("points from %s on are dated after the store's clock or the coordinator's, so none of them expire; set the clocks right", pruned.Future[0])
				}
			}
			return err
		})
		stopped := err != nil && unpaused.Err() != nil
		if cancel(); stopped {
			continue
		}
		rest := pruneRest * time.Since(began)
		if err != nil {
			report.Failure, rest = pb.Sendable(err.Error()), max(rest, failedPruneRest)
		}
		if report.EndedUnixMs = time.Now().UnixMilli(); ctx.Err() == nil && !errors.Is(err, repository.ErrNotOwner) { // the next point says that
			_ = r.Propose(&pb.Command{Kind: &pb.Command_NotePrune{NotePrune: note}}) // or else it prunes again
		}
		parallel.Sleep(ctx, rest)
	}
}
