package objstore

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/longshore-db/longshore/internal/base/parallel"
)

// maxAbandoned bounds the calls on one mount that still run although their callers have left. Each holds a thread.
const maxAbandoned = 256

func (d dirStore) errSilent() error {
	return fmt.Errorf("the backup's folder %s does not answer: check its mount", d.root)
}

// detach runs system calls on the directory in a goroutine of their own, and returns when they do or when ctx
// ends: no context can end a call on a dead mount. It also leaves a stalled call if the directory is mounted again.
// The call must then share no memory with its caller. A successful result that comes too late goes to discard, if that is not nil.
func detach[T any](ctx context.Context, d dirStore, call func() (T, error), discard func(T)) (none T, _ error) {
	if err := ctx.Err(); err != nil {
		return none, err
	}
	abandoned := d.mount.calls()
	if abandoned.Load() >= maxAbandoned {
		d.mount.look()
		return none, d.errSilent()
	}
	var (
		result T
		err    error
		caught *parallel.Panic // a put calls its caller's check
	)
	done := make(chan struct{})
	go func() {
		defer close(done)
		caught = parallel.Catch(func() { result, err = call() })
	}()
	left := d.await(ctx, done, abandoned)
	if left == nil && caught != nil {
		panic(caught)
	} else if left == nil {
		return result, err
	}
	abandoned.Add(1)
	go func() {
		defer abandoned.Add(-1)
		if <-done; caught == nil && err == nil && discard != nil {
			discard(result)
		}
	}()
	return none, left
}

// await returns nil once done is closed, or else why to leave a call on the mount that has this count.
func (d dirStore) await(ctx context.Context, done <-chan struct{}, abandoned *atomic.Int32) error {
	stalls := time.NewTicker(firstStall)
	defer stalls.Stop()
	for {
		select {
		case <-done:
			return nil
		case <-ctx.Done():
			return ctx.Err()
		case <-stalls.C:
			if d.mount.look(); d.mount.calls() != abandoned {
				return fmt.Errorf("the backup's folder %s was mounted again during a call", d.root)
			}
		}
	}
}

// change is detach for calls that write. A sync shows no progress and a second try would be no quicker, so a
// stall is reported and does not end the wait. The call gets the context that does end it.
func (d dirStore) change(ctx context.Context, call func(context.Context) error) error {
	ctx, cancel := context.WithCancel(unwatched(ctx))
	defer cancel() // a call that was left must publish nothing
	if d.waiting != nil {
		reported := make(chan struct{})
		timer := time.AfterFunc(stallTimeout.First, func() { d.waiting(d.errSilent()); close(reported) })
		defer func() {
			if !timer.Stop() {
				<-reported
				d.waiting(nil)
			}
		}()
	}
	_, err := detach(ctx, d, func() (struct{}, error) { return struct{}{}, call(ctx) }, nil)
	return err
}
