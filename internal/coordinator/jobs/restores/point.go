package restores

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/coordinator/catalog"
	"github.com/longshore-db/longshore/internal/coordinator/decide"
	"github.com/longshore-db/longshore/internal/coordinator/health"
	"github.com/longshore-db/longshore/internal/coordinator/jobs"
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
	// lastSeenTimeout bounds the search for a point that has a missing table.
	lastSeenTimeout = 15 * time.Second
	// lastingTries is how often a release is tried despite an error that takes an operator, such as an unmounted share. It makes about a day.
	lastingTries = 36
)

var (
	holdBackoff    = parallel.Backoff{First: 2 * time.Second, Most: 10 * time.Second}
	releaseBackoff = parallel.Backoff{First: time.Second, Most: time.Hour}
)

// choosePoint returns which point a request means. One that repeats a job's choice means the job's point, though
// newer ones may have been added since.
func (rn *Runner) choosePoint(r *api.RestoreRequest) repository.Choice {
	repeated := jobs.Get(rn, func(v *health.View) string {
		if job, _ := findJob(v, r, nil); job.GetPoint() != "" && sameChoice(job.Request, r) {
			return job.Point
		}
		return ""
	})
	if repeated != "" {
		return repository.Choice{ID: repeated}
	}
	return choiceOf(r)
}

func choiceOf(r *api.RestoreRequest) repository.Choice {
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
func (rn *Runner) atEach(ctx context.Context, urls []string, timeout time.Duration, use func(context.Context, objstore.RetryingStore) error) []error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	errs := make([]error, len(urls))
	var calls parallel.Tasks
	for i, url := range urls {
		calls.Go(func() {
			options := objstore.Options{Dial: rn.Dial, Existing: ".", Waiting: func(error) {}}
			errs[i] = jobs.UseStore(ctx, url, options, func(store objstore.RetryingStore) error { return use(ctx, store) })
		})
	}
	calls.Wait()
	return errs
}

// holdPoint holds b at each of urls, if it is a recovery point, and returns what the operator should know about it.
// It reports whether the point is held at none, and fails only if it has been pruned at all of them.
func (rn *Runner) holdPoint(ctx context.Context, r *api.RestoreRequest, b *backup.Backup, urls []string) (warnings []string, unheld bool, _ error) {
	if len(urls) == 0 || b.Point == nil {
		return nil, false, nil
	}
	errs := rn.holdAt(ctx, restoreHold(r), b, urls, holdTimeout)
	if !slices.ContainsFunc(errs, func(err error) bool { return !errors.Is(err, repository.ErrNoPoint) }) {
		return nil, true, errs[0]
	}
	return pointWarnings(b.Point, urls, errs), !slices.Contains(errs, nil), nil
}

// mustHoldPoint is holdPoint for a job that may not begin without a hold. It waits longer for a slow store.
func (rn *Runner) mustHoldPoint(ctx context.Context, r *api.RestoreRequest, b *backup.Backup, urls []string) (warnings []string, _ error) {
	errs := rn.holdAt(ctx, restoreHold(r), b, urls, neededHoldTimeout)
	if !slices.Contains(errs, nil) {
		return nil, fmt.Errorf("the restore cannot hold its point, so a prune could delete it; let the coordinators write under holds/, "+
			"or stop all prunes until the job has ended and pass --without-hold: at %s: %w", objstore.Typed(urls[0]), errs[0])
	}
	return pointWarnings(b.Point, urls, errs), nil
}

// holdAtAdded holds the point of a job that has begun at the URLs that a command adds or puts first. Its earlier ones may be lost,
// so without consent it needs a hold at one of those that the command names.
func (rn *Runner) holdAtAdded(ctx context.Context, r *api.RestoreRequest, b *backup.Backup, added, named []string, consent bool) ([]string, error) {
	warnings, unheld, err := rn.holdPoint(ctx, r, b, added)
	switch {
	case err != nil || !unheld || r.VerifyOnly:
	case !consent:
		return rn.mustHoldPoint(ctx, r, b, named)
	case r.ReadyCopies > 0 && r.ReadyCopies < catalog.Copies:
		warnings = append(warnings, "the job still opens tables before they have three copies, so a prune there could leave them short of copies")
	}
	return warnings, err
}

func (rn *Runner) holdAt(ctx context.Context, hold repository.Hold, b *backup.Backup, urls []string, timeout time.Duration) []error {
	return rn.atEach(ctx, urls, timeout, func(ctx context.Context, store objstore.RetryingStore) error { return hold.Take(ctx, store, b) })
}

// pointWarnings takes the result of holding a point at each of urls.
func pointWarnings(point *backup.Point, urls []string, errs []error) (warnings []string) {
	if scope := point.Scope(); scope != "" {
		warnings = append(warnings, scope)
	}
	for i, err := range errs {
		if err != nil {
			warnings = append(warnings, pb.Sendable(fmt.Sprintf("the job cannot hold its point at %s, so prune nothing there until it has ended: %v", objstore.Typed(urls[i]), err)))
		}
	}
	return warnings
}

// holdWhileNeeded keeps trying to hold a job's point at each of its locations, since it reads any that comes to have the point.
// It also takes a hold again that a copy of the cluster's disks has released. It returns the locations once the job no longer needs them.
func (rn *Runner) holdWhileNeeded(job *pb.JobRecord) (urls []string, _ error) {
	for tries := 0; ; tries++ {
		ctx, cancel := context.WithTimeout(rn.Context(), holdBackoff.After(tries))
		err := rn.Await(ctx, func(v *health.View) bool { return cannotGoOn(job) && !v.NeedsBackup(job) })
		due := err != nil && ctx.Err() != nil && rn.Context().Err() == nil
		cancel()
		var hold repository.Hold
		rn.Read(func(*health.View) {
			hold = restoreHold(job.Request)
			urls, hold.Point = job.URLs(), job.Point
		})
		if !due {
			return urls, err
		}
		rn.atEach(rn.Context(), urls, holdTimeout, func(ctx context.Context, store objstore.RetryingStore) error {
			if stands, err := hold.Stands(ctx, store); stands && err == nil {
				return nil
			}
			b, err := repository.Open(ctx, store, rn.KeyFor(job.Request.Plaintext), hold.Point)
			if err == nil {
				err = rn.Confirm(ctx) // or else a later leader may have released it for good
			}
			if err != nil {
				return err
			}
			return hold.Take(ctx, store, b)
		})
	}
}

// releaseHolds reports whether another try could release more.
func (rn *Runner) releaseHolds(r *api.RestoreRequest, urls []string, tries int) (again bool) {
	return rn.release(restoreHold(r), urls, tries)
}

// release is releaseHolds for a hold that may have its point, and then needs no right to list.
func (rn *Runner) release(hold repository.Hold, urls []string, tries int) (again bool) {
	for _, err := range rn.atEach(rn.Context(), urls, holdTimeout, func(ctx context.Context, store objstore.RetryingStore) error {
		return hold.Release(ctx, store)
	}) {
		again = again || err != nil && (tries < lastingTries || !objstore.Lasting(err))
	}
	return again
}

// releaseUnlessOpened releases the holds of a try that has opened no job. Another try of the same command may still do
// so, and shares them, so it waits for the catalog to have the command's answer.
func (rn *Runner) releaseUnlessOpened(r *api.RestoreRequest, urls []string) {
	ctx, cancel := context.WithTimeout(rn.Context(), time.Hour)
	defer cancel()
	for rn.Answer(r.Token) == nil {
		if !parallel.Sleep(ctx, decide.Tick) {
			return
		}
	}
	if job, _ := rn.findJob(r, nil); job.GetRequest().GetToken() != r.Token {
		rn.releaseHolds(r, urls, 0)
	}
}

// releaseWhenDone keeps a restore's point held, if it has one, and releases it once the job can no longer go on. The catalog
// does not record that, so each new leader does it again.
func (rn *Runner) releaseWhenDone(job *pb.JobRecord) {
	if job.Point == "" || job.Backup != nil || job.Following != nil || rn.Context().Err() != nil {
		return
	}
	rn.Go(job.Number, func() {
		urls, err := rn.holdWhileNeeded(job)
		hold := restoreHold(job.Request)
		hold.Point = jobs.Get(rn, func(*health.View) string { return job.Point })
		for tries := 0; err == nil && rn.release(hold, urls, tries) && parallel.Sleep(rn.Context(), releaseBackoff.After(tries)); {
			tries++
		}
	})
}

func cannotGoOn(job *pb.JobRecord) bool {
	return job.State == pb.JobRecord_SUCCEEDED || job.State == pb.JobRecord_CANCELLED
}

// explainNoMatch adds to the refusal of a pattern the last earlier point that has a table for it. It returns other errors as they are.
func (rn *Runner) explainNoMatch(ctx context.Context, r *api.RestoreRequest, at located, refusal error) error {
	unmatched, found := errors.AsType[backup.NoMatchError](refusal)
	if !found || at.point == "" || !slices.Contains(r.Tables, unmatched.Pattern) {
		return refusal
	}
	var id string
	var contested bool
	rn.atEach(ctx, at.urls[:1], lastSeenTimeout, func(ctx context.Context, store objstore.RetryingStore) (err error) {
		id, contested, err = repository.LastSeen(ctx, store, rn.KeyFor(r.Plaintext), unmatched.Pattern, at.point)
		return err
	})
	if id == "" {
		return refusal
	}
	when := repository.TimeOf(id).Format(repository.TimeLayout)
	if contested {
		when += ", when another cluster may have served"
	}
	return fmt.Errorf("%w; it was last seen at %s, so pass --point %s for that", refusal, when, id)
}
