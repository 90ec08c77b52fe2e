package route

import (
	"context"
	"errors"
	"hash/maphash"
	"sync"
	"time"
)

const (
	// A call's first freeRounds wait for nothing. They are enough to follow a shard that has moved.
	freeRounds = 2
	// Each later round takes one of retrySlots, until it ends its call or else for slotTime.
	retrySlots = 256
	slotTime   = 200 * time.Millisecond
)

// retryLimit bounds the rate of a Router's failing retries. Calls pile up in an outage. If all kept trying, they would
// starve their own connections, take every node for silent, and so keep the outage going after its cause had gone.
type retryLimit struct {
	slots chan struct{}
	// Shards are hashed to lanes, and one call of each lane waits for a slot. So one shard's many calls do not hold up another's.
	lanes [64]chan struct{}
	seed  maphash.Seed
}

func newRetryLimit() *retryLimit {
	l := &retryLimit{slots: make(chan struct{}, retrySlots), seed: maphash.MakeSeed()}
	for i := range l.lanes {
		l.lanes[i] = make(chan struct{}, 1)
	}
	return l
}

// lane returns the lane of a table's shard. r is nil if the shard is not known.
func (l *retryLimit) lane(table string, r *route) chan struct{} {
	if r != nil {
		table += string(r.start)
	}
	return l.lanes[maphash.String(l.seed, table)%uint64(len(l.lanes))]
}

// run runs round when its turn comes, or returns errAgain if ctx ends first.
func (l *retryLimit) run(ctx context.Context, lane chan struct{}, round func() error) error {
	if !acquire(ctx, lane) {
		return errAgain
	}
	admitted := acquire(ctx, l.slots)
	if <-lane; !admitted {
		return errAgain
	}
	release := sync.OnceFunc(func() { <-l.slots })
	timer := time.AfterFunc(slotTime, release)
	err := round()
	if !errors.Is(err, errAgain) {
		timer.Stop()
		release()
	}
	return err
}

func acquire(ctx context.Context, semaphore chan struct{}) bool {
	select {
	case semaphore <- struct{}{}:
		return true
	case <-ctx.Done():
		return false
	}
}
