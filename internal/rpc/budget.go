package rpc

import (
	"container/list"
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
)

const (
	// memoryShare is the part of the process's memory that one budget counts. A write is copied about
	// six times on its way through Raft and the engine, and the garbage collector doubles that.
	memoryShare = 64
	leastBudget = MaxMessage
	mostBudget  = 128 << 20

	// allowance is what every call may hold without drawing on the bytes that large calls compete for.
	allowance = 32 << 10

	// admitWait is how long a call waits for room. It is below the time that a client gives a read.
	admitWait = 2 * time.Second
	// standingQueue is the wait after which a queue is no longer a passing burst. Until then, what
	// waiting calls have sent is bounded by the link's speed.
	standingQueue = 50 * time.Millisecond
)

// A budget bounds the bytes of the requests and replies in flight. Small calls never wait behind large ones.
type budget struct {
	limit int64
	calls *semaphore.Weighted // one for each call, which covers its allowance
	bytes *semaphore.Weighted // what calls hold beyond that

	mu      sync.Mutex
	waiting list.List // of time.Time: when each waiting call began to wait
	queued  int64     // the most that gRPC may have buffered for those calls
}

func newBudget(memory int64) *budget {
	limit := min(max(memory/memoryShare, leastBudget), mostBudget)
	return &budget{limit: limit, calls: semaphore.NewWeighted(limit / allowance), bytes: semaphore.NewWeighted(limit)}
}

// A ticket is one call's part of a budget.
type ticket struct {
	budget *budget
	extra  int64 // held of budget.bytes
}

// admit returns a ticket for size bytes, or nil if there is no room soon. unread is how much of the
// call's request may arrive while it waits.
func (b *budget) admit(ctx context.Context, size, unread int64) *ticket {
	t := &ticket{budget: b}
	if t.resize(size) {
		if b.calls.TryAcquire(1) {
			return t
		}
		t.resize(0)
	}
	leave := b.join(min(unread, streamWindow) + allowance)
	if leave == nil {
		return nil
	}
	defer leave()
	// A write whose deadline passes while it waits would have an unknown outcome, so it is refused before that.
	wait := admitWait
	if deadline, ok := ctx.Deadline(); ok {
		wait = min(wait, time.Until(deadline)/4)
	}
	ctx, cancel := context.WithTimeout(ctx, wait)
	defer cancel()
	if extra := b.beyondAllowance(size); extra > 0 {
		if b.bytes.Acquire(ctx, extra) != nil {
			return nil
		}
		t.extra = extra
	}
	if b.calls.Acquire(ctx, 1) != nil {
		t.resize(0)
		return nil
	}
	return t
}

// join adds a call to those that wait, and returns the function that removes it, or nil if too many do.
func (b *budget) join(buffered int64) (leave func()) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if first := b.waiting.Front(); first != nil && b.queued+buffered > b.limit && time.Since(first.Value.(time.Time)) > standingQueue {
		return nil
	}
	place := b.waiting.PushBack(time.Now())
	b.queued += buffered
	return func() {
		b.mu.Lock()
		defer b.mu.Unlock()
		b.waiting.Remove(place)
		b.queued -= buffered
	}
}

func (b *budget) beyondAllowance(size int64) int64 { return min(max(size-allowance, 0), b.limit) }

// resize changes the ticket to cover size bytes without waiting, and reports whether there was room.
func (t *ticket) resize(size int64) bool {
	extra := t.budget.beyondAllowance(size)
	if extra > t.extra && !t.budget.bytes.TryAcquire(extra-t.extra) {
		return false
	}
	if extra < t.extra {
		t.budget.bytes.Release(t.extra - extra)
	}
	t.extra = extra
	return true
}

// release gives the ticket back. It does nothing to a nil ticket.
func (t *ticket) release() {
	if t != nil {
		t.resize(0)
		t.budget.calls.Release(1)
	}
}
