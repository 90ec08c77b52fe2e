package objstore

import (
	"context"
	"errors"
	"io"
	"sync"
	"time"
)

// Put stores an object, replacing any of that name.
//
// Ending ctx abandons an upload only while part of its body is unsent, because a store discards
// those. Once the whole body is sent, Put waits for the answer. A caller that then deletes the
// object therefore cannot be overtaken by its own upload, unless the store never answered. The exception is
// a directory opened with Options.Waiting.
func (p RetryingStore) Put(ctx context.Context, name string, body io.ReadSeeker) error {
	if d, ok := p.store.(dirStore); ok && d.waiting != nil {
		return retry(ctx, func(w *watchdog) error {
			return noteOutcome(ctx, name, d.putDetached(w.ctx, name, body, folder.rename))
		})
	}
	size, err := body.Seek(0, io.SeekEnd)
	if err != nil {
		return err
	}
	uncertain := false // an attempt may have stored the object
	stored := p.uploads.stored.Load()
	err = retry(ctx, func(outer *watchdog) error {
		outer.timer.Stop()
		if err := ctx.Err(); err != nil {
			return err
		}
		w := watch(context.WithoutCancel(unwatched(outer.ctx)), max(outer.limit, p.uploads.Get()))
		upload := &uploadBody{body: watchedBody{body, w}, ctx: ctx, size: size, lastRead: time.Now()}
		defer context.AfterFunc(ctx, func() {
			if !upload.sent() {
				w.cancel(nil)
			}
		})()
		err := noteOutcome(ctx, name, w.end(p.store.Put(w.ctx, name, upload)))
		if err == nil {
			p.uploads.succeeded(upload.longestSilence())
		} else if errors.Is(err, errStalled) {
			p.uploads.stalled(w.limit)
		}
		uncertain = uncertain || !Lasting(err)
		if now := p.uploads.stored.Load(); err != nil && now != stored {
			stored, err = now, partialFailure{err}
		}
		return err
	})
	if uncertain {
		return p.settle(ctx, name, body, err)
	}
	return err
}

// partialFailure marks the error of an upload while the store takes others. A rate limit may show as any error,
// so this counts as throttling does.
type partialFailure struct{ error }

func (e partialFailure) Unwrap() error { return e.error }

// uploadBody gives no more of a body once its context has ended.
type uploadBody struct {
	ctx  context.Context
	size int64

	mu     sync.Mutex // an HTTP client may go on reading after its request has failed
	body   io.ReadSeeker
	offset int64

	lastRead time.Time
	longest  time.Duration // between two reads
}

// longestSilence returns the longest time so far in which none of the body was read.
func (b *uploadBody) longestSilence() time.Duration {
	b.mu.Lock()
	defer b.mu.Unlock()
	return max(b.longest, time.Since(b.lastRead))
}

func (b *uploadBody) sent() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.offset >= b.size
}

func (b *uploadBody) Read(p []byte) (int, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if err := b.ctx.Err(); err != nil && b.offset < b.size {
		return 0, err
	}
	b.longest, b.lastRead = max(b.longest, time.Since(b.lastRead)), time.Now()
	n, err := b.body.Read(p)
	b.offset += int64(n)
	return n, err
}

func (b *uploadBody) Seek(offset int64, whence int) (_ int64, err error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.offset, err = b.body.Seek(offset, whence)
	return b.offset, err
}
