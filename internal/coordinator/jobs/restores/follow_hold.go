package restores

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/coordinator/health"
	"github.com/longshore-db/longshore/internal/coordinator/jobs"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/storage/objstore"
	"github.com/longshore-db/longshore/internal/storage/repository"
)

// A standby holds the oldest point that it builds on, and with that the later ones. A prune could otherwise make it compare, but never
// go wrong, since it stages all of a point before it writes any. So nothing waits for the hold.

// holdEvery is how often a standby moves its hold.
const holdEvery = 10 * time.Second

// followHold returns a standby's hold for an attempt. Each follower's is the revision at which it began.
func followHold(job *pb.JobRecord, attempt uint64) repository.Hold {
	return repository.Hold{Kind: repository.FollowHold, Owner: fmt.Sprintf("%016x", ^job.Request.Token), Attempt: attempt}
}

// needs notes the oldest point that the standby builds on.
func (f *follower) needs(point string) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.needed = point
}

// keepHold moves the standby's hold along, at each of its locations, until ctx ends.
func (f *follower) keepHold(ctx context.Context, job *pb.JobRecord, attempt uint64) {
	for _, url := range job.URLs() {
		f.Go(job.Number, func() {
			var bookmarks repository.Bookmarks
			for hold := followHold(job, attempt); ; {
				var point string
				parallel.Locked(&f.mu, func() { point = f.needed })
				if point != hold.Point {
					_ = f.atEach(ctx, []string{url}, neededHoldTimeout, func(ctx context.Context, store objstore.RetryingStore) error { // or else the next round does
						key := f.KeyFor(job.Request.Plaintext)
						b, err := repository.Open(ctx, store, key, point)
						if errors.Is(err, repository.ErrNoPoint) { // as in a copy that lags, whose prunes must not wait for it to catch up
							b, err = openBetween(ctx, bookmarks.On(store), key, hold.Point, point)
						}
						first := hold.Point == ""
						if err == nil {
							hold, err = hold.MoveTo(ctx, store, b)
						}
						if err == nil && first {
							err = followHold(job, attempt-1).Release(ctx, store) // those of earlier followers
						}
						return err
					})
				}
				if !parallel.Sleep(ctx, holdEvery) {
					return
				}
			}
		})
	}
}

// openBetween opens the last point that lies between two others, of which the first may be "".
func openBetween(ctx context.Context, store repository.Store, key *backup.Key, after, before string) (*backup.Backup, error) {
	ids, err := repository.IDs(ctx, store)
	if count, _ := slices.BinarySearch(ids, before); err == nil && count > 0 && ids[count-1] > after {
		return repository.Open(ctx, store, key, ids[count-1])
	}
	return nil, cmp.Or(err, repository.ErrNoPoint)
}

// releaseFollowHold releases the holds of a standby that has stopped, up to an attempt. The catalog does not record that, so each new leader does it again.
func (rn *Runner) releaseFollowHold(job *pb.JobRecord, attempt uint64) {
	rn.Go(job.Number, func() {
		urls := jobs.Get(rn, func(*health.View) []string { return job.URLs() })
		for tries := 0; rn.release(followHold(job, attempt), urls, tries) && parallel.Sleep(rn.Context(), releaseBackoff.After(tries)); {
			tries++
		}
	})
}
