package objstore

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"time"

	"github.com/longshore-db/longshore/internal/base/parallel"
)

const (
	firstStall   = time.Second // for a body's first request, as asking again for the rest costs little
	firstBackoff = 25 * time.Millisecond
	maxBackoff   = 2 * time.Second

	// A call gives up once its failures in a row cost this much: after 10 errors, 3 stalls or 60 503s.
	maxFailureCost = 60
	stallCost      = 20
	errorCost      = 6
	throttleCost   = 1

	// denialRetries is how often a denied call is repeated. The retries have reloaded credentials, and
	// at least one of two goes to another address than the first try.
	denialRetries = 2
)

// stallTimeout is how long a request may go without a byte moving, after so many stalls in a row.
var stallTimeout = parallel.Backoff{First: 6 * time.Second, Most: 24 * time.Second}

var errStalled = errors.New("the store moved no data")

// RetryingStore is a backup.Source and backup.Sink that rides out passing trouble: it retries a bounded
// number of times, abandons stalled requests, and resumes a broken body where it ended.
type RetryingStore struct {
	store   Store
	uploads *UploadTimeout
}

// Retrying wraps s. The caller still closes s.
func Retrying(s Store) RetryingStore { return RetryingStore{s, new(UploadTimeout)} }

// Sharing returns p with the timeout of other uploads over the same link.
func (p RetryingStore) Sharing(uploads *UploadTimeout) RetryingStore {
	return RetryingStore{p.store, uploads}
}

// Get returns the whole of an object.
func (p RetryingStore) Get(ctx context.Context, name string) (io.ReadCloser, error) {
	r := &resumingReader{store: p.store, ctx: ctx, name: name}
	if err := r.open(); err != nil {
		return nil, err
	}
	return r, nil
}

// Size returns an object's size, or [UnknownSize]. It needs only the right to read.
func (p RetryingStore) Size(ctx context.Context, name string) (int64, error) {
	e, err := p.Stat(ctx, name)
	return e.Size, err
}

// Stat is like Size, and also returns the object's ETag.
func (p RetryingStore) Stat(ctx context.Context, name string) (e Entry, err error) {
	err = retry(ctx, func(w *watchdog) error {
		object, err := p.store.Read(w.ctx, name, 0, 1)
		if err == nil {
			e = Entry{Name: name, Size: object.Size, ETag: object.ETag}
			_, _ = io.CopyN(io.Discard, object, 2) // a connection is used again only if its answer was read to the end
			_ = object.Close()                     // nothing more is wanted from it
		}
		return err
	})
	return e, err
}

// PutNew stores an object, or fails with fs.ErrExist if another write has taken the name.
func (p RetryingStore) PutNew(ctx context.Context, name string, body io.ReadSeeker) error {
	return p.PutNewIf(ctx, name, body, func() error { return nil })
}

// PutNewIf is like PutNew, but calls check before every attempt, and gives up with its first error.
func (p RetryingStore) PutNewIf(ctx context.Context, name string, body io.ReadSeeker, check func() error) error {
	var (
		uncertain bool // an attempt may have stored the object
		refused   error
	)
	err := retry(ctx, func(outer *watchdog) error {
		outer.timer.Stop() // check may take long
		if refused = check(); refused != nil {
			return nil
		}
		w := watch(unwatched(outer.ctx), outer.limit)
		err := noteOutcome(ctx, name, w.end(p.store.PutNew(w.ctx, name, watchedBody{body, w})))
		uncertain = uncertain || !Lasting(err)
		return err
	})
	if refused != nil {
		return refused
	}
	if uncertain {
		return p.settle(ctx, name, body, err)
	}
	return err
}

// settle returns the outcome of a write that ended in err after an attempt whose answer was lost. That attempt may be
// what took the name, and a write-once store denies a write to a name that is taken.
func (p RetryingStore) settle(ctx context.Context, name string, body io.ReadSeeker, err error) error {
	taken := errors.Is(err, fs.ErrExist)
	if !taken && !errors.Is(err, ErrDenied) && !errors.As(err, new(badRequestError)) {
		return err
	}
	switch ours, readErr := p.holds(ctx, name, body); {
	case readErr == nil && ours:
		return nil
	case readErr != nil && taken:
		return fmt.Errorf("cannot tell whether %s was written: %w", name, readErr)
	}
	return err
}

// Delete removes an object, if there is one.
func (p RetryingStore) Delete(ctx context.Context, name string) error {
	return retry(ctx, func(w *watchdog) error { return noteOutcome(ctx, name, p.store.Delete(w.ctx, name)) })
}

// holds reports whether the object equals body.
func (p RetryingStore) holds(ctx context.Context, name string, body io.ReadSeeker) (bool, error) {
	stored, err := p.Get(ctx, name)
	if err != nil {
		return false, err
	}
	got, want := sha256.New(), sha256.New()
	_, storedErr := io.Copy(got, stored)
	_, seekErr := body.Seek(0, io.SeekStart)
	_, bodyErr := io.Copy(want, body)
	return bytes.Equal(got.Sum(nil), want.Sum(nil)), errors.Join(storedErr, seekErr, bodyErr, stored.Close())
}

func retry(ctx context.Context, attempt func(*watchdog) error) error {
	var failures backoff
	for {
		w := watch(Retry(ctx, failures.attempts), stallTimeout.After(failures.stalls))
		err := w.end(attempt(w))
		if err == nil {
			noteProgress(ctx)
			return nil
		}
		if w.gained {
			failures = backoff{}
		}
		if err := failures.wait(ctx, err); err != nil {
			return err
		}
	}
}

type progressKey struct{}

// OnProgress returns a context under which a [RetryingStore] calls note, perhaps from several goroutines,
// whenever a request succeeds or a download gets bytes.
func OnProgress(ctx context.Context, note func()) context.Context {
	return context.WithValue(ctx, progressKey{}, note)
}

func noteProgress(ctx context.Context) {
	if note, ok := ctx.Value(progressKey{}).(func()); ok {
		note()
	}
}

type adviceKey struct{}

// WithAdvice returns a context with another [Advice], which a [RetryingStore] passes on when it gives up.
func WithAdvice(ctx context.Context, advice string) context.Context {
	return context.WithValue(ctx, adviceKey{}, advice)
}

// Advice says what to check if the store does not answer.
func Advice(ctx context.Context) string {
	advice, _ := ctx.Value(adviceKey{}).(string)
	return cmp.Or(advice, "check that the store is running and reachable")
}

// backoff counts failures since the last progress.
type backoff struct{ attempts, denials, stalls, cost int }

// wait sleeps before the next attempt, or returns the error to give up with.
func (b *backoff) wait(ctx context.Context, err error) error {
	b.attempts++
	switch {
	case ctx.Err() != nil:
		return err
	case (errors.Is(err, ErrDenied) || errors.Is(err, ErrExpired)) && b.denials < denialRetries:
		b.denials++
	case Lasting(err):
		return err
	case errors.Is(err, errStalled):
		b.cost += stallCost
		b.stalls++
	case errors.Is(err, ErrThrottled), errors.As(err, new(partialFailure)):
		b.cost += throttleCost
	default:
		b.cost += errorCost
	}
	if b.cost >= maxFailureCost {
		return fmt.Errorf("%w (gave up after %d attempts; %s)", err, b.attempts, Advice(ctx))
	}
	delay := min(firstBackoff<<min(b.attempts-1, 10), maxBackoff)
	select {
	case <-time.After(delay/2 + rand.N(delay/2)):
		return nil
	case <-ctx.Done():
		return fmt.Errorf("%w while retrying: %w", ctx.Err(), err)
	}
}

// watchdog cancels a request that makes no progress for its limit.
type watchdog struct {
	ctx    context.Context
	cancel context.CancelCauseFunc
	timer  *time.Timer
	limit  time.Duration
	gained bool // the request has brought bytes that the next need not ask for
}

func watch(ctx context.Context, limit time.Duration) *watchdog {
	ctx, cancel := context.WithCancelCause(context.WithValue(ctx, callerKey{}, ctx))
	return &watchdog{ctx: ctx, cancel: cancel, timer: time.AfterFunc(limit, func() { cancel(errStalled) }), limit: limit}
}

type callerKey struct{}

// unwatched returns the context that a watchdog's was made from, which a stall does not end. It returns any other as it is.
func unwatched(ctx context.Context) context.Context {
	if caller, ok := ctx.Value(callerKey{}).(context.Context); ok {
		return caller
	}
	return ctx
}

type answersKey struct{}

// watchingAnswers returns the context for a request whose answer an SDK reads whole. The bytes of that answer count as progress.
func (w *watchdog) watchingAnswers() context.Context {
	return context.WithValue(w.ctx, answersKey{}, w)
}

// watchAnswer returns the body to read for a request with that context.
func watchAnswer(ctx context.Context, body io.ReadCloser) io.ReadCloser {
	w, ok := ctx.Value(answersKey{}).(*watchdog)
	if !ok {
		return body
	}
	return struct {
		io.Reader
		io.Closer
	}{io.TeeReader(body, w), body}
}

// end releases the request, and returns err with a stall named as such.
func (w *watchdog) end(err error) error {
	w.timer.Stop()
	w.cancel(nil)
	if errors.Is(err, context.Canceled) && errors.Is(context.Cause(w.ctx), errStalled) {
		return fmt.Errorf("%w for %v", errStalled, w.limit)
	}
	return err
}

// watchedBody counts each read of an upload as progress.
type watchedBody struct {
	io.ReadSeeker
	w *watchdog
}

func (b watchedBody) Read(p []byte) (int, error) {
	b.w.timer.Reset(b.w.limit)
	return b.ReadSeeker.Read(p)
}

// resumingReader reads one object through as many requests as it takes. Its watchdog runs only while
// it waits for the store, so a slow consumer is not a stall.
type resumingReader struct {
	store Store
	ctx   context.Context
	name  string

	requests     int
	offset, size int64
	etag         string
	body         io.ReadCloser // nil between requests
	watchdog     *watchdog
	failures     backoff
	err          error // final
}

func (r *resumingReader) open() error {
	for {
		r.watchdog = watch(Retry(r.ctx, r.requests), stallTimeout.After(r.failures.stalls))
		r.requests++
		object, err := r.store.Read(r.watchdog.ctx, r.name, r.offset, -1)
		if r.size == UnknownSize && errors.Is(err, ErrOutOfRange) { // the last body broke just after the last byte
			r.size = r.offset
			return r.watchdog.end(nil)
		}
		if err != nil {
			if err := r.failures.wait(r.ctx, r.watchdog.end(err)); err != nil {
				return err
			}
			continue
		}
		r.watchdog.timer.Stop()
		r.body = object
		if r.offset > 0 && r.replacedBy(object) {
			return r.drop(fmt.Errorf("read %s: the object was replaced while it was being read", r.name))
		}
		r.size, r.etag = object.Size, cmp.Or(object.ETag, r.etag)
		return nil
	}
}

// replacedBy reports whether an answer is of another version than the bytes so far.
func (r *resumingReader) replacedBy(object Object) bool {
	return r.size != UnknownSize && object.Size != r.size || etagsDiffer(object.ETag, r.etag)
}

func (r *resumingReader) Read(p []byte) (int, error) {
	for r.err == nil {
		if r.offset == r.size {
			return 0, io.EOF
		}
		if r.body == nil {
			r.err = r.open()
			continue
		}
		limit := r.watchdog.limit
		if r.requests == 1 {
			limit = firstStall
		}
		r.watchdog.timer.Reset(limit)
		n, err := r.body.Read(p)
		r.watchdog.timer.Stop()
		if r.offset += int64(n); n > 0 {
			r.failures = backoff{}
			noteProgress(r.ctx)
		}
		if r.size == UnknownSize && errors.Is(err, io.EOF) {
			r.size = r.offset
		}
		if err != nil && r.offset != r.size {
			if errors.Is(err, io.EOF) {
				err = io.ErrUnexpectedEOF
			}
			if err = r.drop(err); r.requests > 1 || !errors.Is(err, errStalled) {
				r.err = r.failures.wait(r.ctx, fmt.Errorf("read %s at byte %d: %w", r.name, r.offset, err))
			}
		}
		if n > 0 || len(p) == 0 {
			return n, nil
		}
	}
	return 0, r.err
}

// drop ends the current request because of err.
func (r *resumingReader) drop(err error) error {
	_ = r.body.Close() // nothing more is wanted from it
	r.body = nil
	return r.watchdog.end(err)
}

func (r *resumingReader) Close() error {
	r.err = fs.ErrClosed
	if r.body == nil {
		return nil
	}
	return r.drop(nil)
}
