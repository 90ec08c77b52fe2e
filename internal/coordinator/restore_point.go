package coordinator

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/coordinator/catalog"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/storage/objstore"
	"github.com/longshore-db/longshore/internal/storage/repository"
)

// A restore of a recovery point holds it against pruning until the job has succeeded or been cancelled.
// A prune cannot see a job that has no hold, so that takes the operator's consent, and opens no table early.

const (
	// holdTimeout bounds a try at taking or releasing a restore's holds.
	holdTimeout = 5 * time.Second
	// neededHoldTimeout bounds the try after which a restore is refused.
	neededHoldTimeout = time.Minute
	// lastingTries is how often a release is tried despite an error that takes an operator, such as an unmounted share. It makes about a day.
	lastingTries = 36
)

var (
	holdBackoff    = parallel.Backoff{First: 2 * time.Second, Most: 10 * time.Second}
	releaseBackoff = parallel.Backoff{First: time.Second, Most: time.Hour}
)

// backupKey returns the key for a request that does or does not ask for plain text. It may be nil.
func (l *leader) backupKey(plaintext bool) *backup.Key {
	if plaintext {
		return nil
	}
	return l.BackupKey
}

// choosePoint returns which point a request means. One that repeats a job's choice means the job's point, though
// newer ones may have been added since.
func (l *leader) choosePoint(r *api.RestoreRequest) repository.Choice {
	defer l.rlock()()
	if job, _ := l.findJob(r, nil); job.GetPoint() != "" && sameChoice(job.Request, r) {
		return repository.Choice{ID: job.Point}
	}
	choice := repository.Choice{ID: r.Point}
	if r.AsOfUnixMs != 0 {
		choice.AsOf = time.UnixMilli(r.AsOfUnixMs)
	}
	return choice
}

func restoreHold(r *api.RestoreRequest) repository.Hold {
	return repository.Hold{Kind: repository.RestoreHold, Owner: fmt.Sprintf("%016x", r.Token)}
}

// atEach calls use for all the stores at once, and returns their errors.
func (l *leader) atEach(ctx context.Context, urls []string, timeout time.Duration, use func(context.Context, objstore.RetryingStore) error) []error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	errs := make([]error, len(urls))
	var calls sync.WaitGroup
	for i, url := range urls {
		calls.Go(func() {
			options := objstore.Options{Dial: l.Dial, Existing: ".", Waiting: func(error) {}}
			errs[i] = useStore(ctx, url, options, func(store objstore.RetryingStore) error { return use(ctx, store) })
		})
	}
	calls.Wait()
	return errs
}

// holdPoint holds b at each of urls, if it is a recovery point, and returns what the operator should know about it.
// It reports whether the point is held at none, and fails only if it has been pruned at all of them.
func (l *leader) holdPoint(ctx context.Context, r *api.RestoreRequest, b *backup.Backup, urls []string) (warnings []string, unheld bool, _ error) {
	if len(urls) == 0 || b.Point == nil {
		return nil, false, nil
	}
	errs := l.takeHolds(ctx, r, b, urls, holdTimeout)
	if !slices.ContainsFunc(errs, func(err error) bool { return !errors.Is(err, repository.ErrNoPoint) }) {
		return nil, true, errs[0]
	}
	return pointWarnings(b.Point, urls, errs), !slices.Contains(errs, nil), nil
}

// mustHoldPoint is holdPoint for a job that may not begin without a hold. It waits longer for a slow store.
func (l *leader) mustHoldPoint(ctx context.Context, r *api.RestoreRequest, b *backup.Backup, urls []string) (warnings []string, _ error) {
	errs := l.takeHolds(ctx, r, b, urls, neededHoldTimeout)
	if !slices.Contains(errs, nil) {
		return nil, fmt.Errorf("the restore cannot hold its point, so a prune could delete it; let the coordinators write under holds/, "+
			"or stop all prunes until the job has ended and pass --without-hold: at %s: %w", objstore.Typed(urls[0]), errs[0])
	}
	return pointWarnings(b.Point, urls, errs), nil
}

// holdAtAdded holds the point of a job that has begun at the URLs that a command adds or puts first. Its earlier ones may be lost,
// so without consent it needs a hold at one of those that the command names.
func (l *leader) holdAtAdded(ctx context.Context, r *api.RestoreRequest, b *backup.Backup, added, named []string, consent bool) ([]string, error) {
	warnings, unheld, err := l.holdPoint(ctx, r, b, added)
	switch {
	case err != nil || !unheld || r.VerifyOnly:
	case !consent:
		return l.mustHoldPoint(ctx, r, b, named)
	case r.ReadyCopies > 0 && r.ReadyCopies < catalog.Copies:
		warnings = append(warnings, "the job still opens tables before they have three copies, so a prune there could leave them short of copies")
	}
	return warnings, err
}

func (l *leader) takeHolds(ctx context.Context, r *api.RestoreRequest, b *backup.Backup, urls []string, timeout time.Duration) []error {
	return l.atEach(ctx, urls, timeout, func(ctx context.Context, store objstore.RetryingStore) error {
		return restoreHold(r).Take(ctx, store, b)
	})
}

// pointWarnings takes the result of holding a point at each of urls.
func pointWarnings(point *backup.Point, urls []string, errs []error) (warnings []string) {
	if scope := point.Scope(); scope != "" {
		warnings = append(warnings, scope)
	}
	for i, err := range errs {
		if err != nil {
			warnings = append(warnings, sendable(fmt.Sprintf("the job cannot hold its point at %s, so prune nothing there until it has ended: %v", objstore.Typed(urls[i]), err)))
		}
	}
	return warnings
}

// holdWhileNeeded keeps trying to hold a job's point at each of its locations, since it reads any that comes to have the point.
// It returns the locations once the job no longer needs them.
func (l *leader) holdWhileNeeded(job *pb.JobRecord) (urls []string, _ error) {
	held := map[string]bool{}
	for tries := 0; ; tries++ {
		ctx, cancel := context.WithTimeout(l.ctx, holdBackoff.After(tries))
		err := l.await(ctx, func() bool { return cannotGoOn(job) && !l.view.NeedsBackup(job) })
		due := err != nil && ctx.Err() != nil && l.ctx.Err() == nil
		cancel()
		unlock := l.rlock()
		hold := restoreHold(job.Request)
		urls, hold.Point = job.URLs(), job.Point
		unlock()
		if !due {
			return urls, err
		}
		lacking := slices.DeleteFunc(slices.Clone(urls), func(url string) bool { return held[url] })
		for i, err := range l.atEach(l.ctx, lacking, holdTimeout, func(ctx context.Context, store objstore.RetryingStore) error {
			if stands, err := hold.Stands(ctx, store); stands && err == nil {
				return nil
			}
			b, err := repository.Open(ctx, store, l.backupKey(job.Request.Plaintext), hold.Point)
			if err != nil {
				return err
			}
			return hold.Take(ctx, store, b)
		}) {
			held[lacking[i]] = err == nil
		}
	}
}

// releaseHolds reports whether another try could release more.
func (l *leader) releaseHolds(r *api.RestoreRequest, urls []string, tries int) (again bool) {
	for _, err := range l.atEach(l.ctx, urls, holdTimeout, func(ctx context.Context, store objstore.RetryingStore) error {
		return restoreHold(r).Release(ctx, store)
	}) {
		again = again || err != nil && (tries < lastingTries || !objstore.Lasting(err))
	}
	return again
}

// releaseUnlessOpened releases the holds of a try that has opened no job. Another try of the same command may still do
// so, and shares them, so it waits for the catalog to have the command's answer.
func (l *leader) releaseUnlessOpened(r *api.RestoreRequest, urls []string) {
	ctx, cancel := context.WithTimeout(l.ctx, time.Hour)
	defer cancel()
	for l.answer(r.Token) == nil {
		if !parallel.Sleep(ctx, tick) {
			return
		}
	}
	unlock := l.rlock()
	job, _ := l.findJob(r, nil)
	unlock()
	if job.GetRequest().GetToken() != r.Token {
		l.releaseHolds(r, urls, 0)
	}
}

// releaseWhenDone keeps a restore's point held, if it has one, and releases it once the job can no longer go on. The catalog
// does not record that, so each new leader does it again. The caller holds the lock.
func (l *leader) releaseWhenDone(job *pb.JobRecord) {
	if job.Point == "" || job.Backup != nil || l.ctx.Err() != nil {
		return
	}
	l.tasks.Go(func() {
		urls, err := l.holdWhileNeeded(job)
		for tries := 0; err == nil && l.releaseHolds(job.Request, urls, tries) && parallel.Sleep(l.ctx, releaseBackoff.After(tries)); {
			tries++
		}
	})
}

func cannotGoOn(job *pb.JobRecord) bool {
	return job.State == pb.JobRecord_SUCCEEDED || job.State == pb.JobRecord_CANCELLED
}
