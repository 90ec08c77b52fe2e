package rpc

import (
	"container/list"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
)

const (
	// memoryShare is the part of the process's memory that one budget counts.
	memoryShare = 64
	leastBudget = MaxMessage
	maxBudget   = 128 << 20

	// writeCopies is how often a write is in memory at once: as a request, as a log entry and in a database's batch.
	// So writes get only that part of a budget, though always room for the largest.
	writeCopies = 3

	// allowance is what every call may hold without drawing on the bytes that large calls compete for.
	allowance = 32 << 10

	// The allowances of open calls, in any state, may take one in openShare of the memory. A connection may always have fewCalls.
	openShare = 4
	leastOpen = 4 << 10
	maxOpen   = 32 << 10
	fewCalls  = 4

	// A value's size is known only once it is in memory, so as many are fetched at once as would fill
	// fetchBudgets budgets if all were of the largest size. Reads that are expected to be large may fill one less.
	fetchBudgets = 3
	largestValue = 16 << 20

	// admitWait is how long a call waits for room. It is below the time that a client gives a read.
	admitWait = 2 * time.Second
	// standingQueue is the wait after which a queue is no longer a passing burst. Until then, what
	// waiting calls have sent is bounded by the link's speed.
	standingQueue = 50 * time.Millisecond
)

// A budget bounds the bytes of the requests and replies in flight. Small calls never wait behind large ones.
//
// A call that is being received or sent stays for as long as the caller likes, so it holds nothing that the node
// needs for work: neither working bytes nor one of the calls. One connection gets only half of the moving bytes,
// and has at most half as many calls in any state, which bounds the allowances of those that are moving.
// A call that waits for a shard or a table stays for as long as that takes, so it likewise holds only parked bytes.
// To rule out deadlock, a call that holds working bytes never waits for more of any kind, one that waits for decoded
// bytes holds no moving ones, and one that fetches waits for nothing.
type budget struct {
	limit    int64
	calls    *semaphore.Weighted // one for each call that is worked on, which covers its allowance
	moving   *transit            // twice the limit
	working  *semaphore.Weighted // the limit
	decoded  *semaphore.Weighted // the limit: the weights of requests other than writes, which count as working
	parked   *semaphore.Weighted // twice the limit
	unread   *transit            // twice the limit: small replies that are queued, which hold no ticket
	unopened atomic.Int64        // how many more calls may be open
	// Requests take arriving before moving, and writes take writing before working. These follow writeLimit as those follow limit.
	writeLimit int64
	arriving   *transit
	writing    *semaphore.Weighted
	// fetches has one for each read that is bringing values into memory. One with a large reply also has one of largeFetches.
	fetches, largeFetches *semaphore.Weighted

	mu      sync.Mutex
	waiting list.List // of time.Time: when each waiting call began to wait
	queued  int64     // the most that gRPC may have buffered for those calls
}

func newBudget(memory int64) *budget {
	limit := min(max(memory/memoryShare, leastBudget), maxBudget)
	writeLimit := max(limit/writeCopies, leastBudget)
	b := &budget{
		limit: limit, calls: semaphore.NewWeighted(limit / allowance),
		moving: newTransit(2 * limit), unread: newTransit(2 * limit), working: semaphore.NewWeighted(limit),
		decoded: semaphore.NewWeighted(limit), parked: semaphore.NewWeighted(2 * limit),
		writeLimit: writeLimit, arriving: newTransit(2 * writeLimit), writing: semaphore.NewWeighted(writeLimit),
		fetches:      semaphore.NewWeighted(fetchBudgets * limit / largestValue),
		largeFetches: semaphore.NewWeighted((fetchBudgets - 1) * limit / largestValue),
	}
	b.unopened.Store(min(max(memory/openShare/allowance, leastOpen), maxOpen))
	return b
}

// A share counts what one connection has of a budget.
type share struct {
	calls, moving, arriving, parked *semaphore.Weighted
	open                            *atomic.Int64
}

// shares are a connection's, of the two budgets that its role draws on.
type shares struct{ kv, besidesKV share }

func (b *budget) newShare() share {
	return share{
		calls: semaphore.NewWeighted(b.limit / allowance / 2), open: new(atomic.Int64),
		moving: semaphore.NewWeighted(b.limit), arriving: semaphore.NewWeighted(b.writeLimit), parked: semaphore.NewWeighted(b.limit),
	}
}

// A ticket is one call's part of a budget.
type ticket struct {
	budget                                     *budget
	weight                                     int64 // of the request
	opened                                     bool
	ownOpen                                    *atomic.Int64
	call, moving, working                      hold
	decoded, parked                            hold
	arriving, writing                          hold
	fetch, largeFetch                          hold
	ownCall, ownMoving, ownArriving, ownParked hold // of its connection's share
}

func (b *budget) newTicket(own share) *ticket {
	return &ticket{
		budget: b, call: hold{of: b.calls}, moving: b.moving.newHold(), working: hold{of: b.working},
		arriving: b.arriving.newHold(), writing: hold{of: b.writing},
		decoded: hold{of: b.decoded}, parked: hold{of: b.parked}, ownOpen: own.open,
		fetch: hold{of: b.fetches}, largeFetch: hold{of: b.largeFetches},
		ownCall: hold{of: own.calls}, ownMoving: hold{of: own.moving}, ownArriving: hold{of: own.arriving}, ownParked: hold{of: own.parked},
	}
}

// toOpen counts a new call, if its connection has fewer open than are left for all. So one connection
// gets half at most, and however many are stuck, some calls are left for the next.
func (t *ticket) toOpen() bool {
	t.opened = true
	return t.ownOpen.Add(1) <= max(t.budget.unopened.Add(-1), fewCalls)
}

// toReceive takes room for a request to arrive. Like the steps that follow, it reports whether there was room soon.
func (t *ticket) toReceive(ctx context.Context, size int64) bool {
	return t.await(ctx, size, beyondAllowance(size), &t.ownArriving, &t.arriving, &t.ownMoving, &t.moving)
}

// toOwnCall takes one of the connection's calls for a request that is about to arrive.
func (t *ticket) toOwnCall(ctx context.Context, size int64) bool {
	return t.await(ctx, size, 1, &t.ownCall)
}

// toCall takes one of the calls for a request that has arrived.
func (t *ticket) toCall(ctx context.Context) bool { return t.await(ctx, 0, 1, &t.call) }

// toWrite exchanges the room of a write that has arrived for room to work on it.
func (t *ticket) toWrite(ctx context.Context) bool {
	return t.await(ctx, 0, beyondAllowance(t.weight), &t.writing, &t.working) && resize(0, &t.ownMoving, &t.moving)
}

// toDecode does the same for any other request, which keeps that room until it is answered.
func (t *ticket) toDecode(ctx context.Context) bool {
	return resize(0, &t.ownMoving, &t.moving) && t.await(ctx, 0, beyondAllowance(t.weight), &t.decoded)
}

// arrived follows toWrite or toDecode. It lets the next request arrive.
func (t *ticket) arrived() { resize(0, &t.ownArriving, &t.arriving) }

// toPark exchanges a request's room, and its call, for parked bytes, which also cover what it has kept. It does not wait.
func (t *ticket) toPark(kept int64) bool {
	if t.call.n+t.decoded.n+t.parked.n == 0 { // it holds nothing that others wait for
		return true
	}
	if !resize(min(allowance+beyondAllowance(t.weight), leastBudget)+kept, &t.ownParked, &t.parked) {
		return false
	}
	return resize(0, &t.call, &t.decoded, &t.writing)
}

// toRead takes room to build a reply of the expected size, and to send the bytes that it is known to need.
// A mere guess must not wait for the moving bytes, which other callers can hold for as long as they like.
func (t *ticket) toRead(ctx context.Context, known, expected int64) bool {
	expected = beyondAllowance(max(known, expected))
	return t.await(ctx, 0, expected, &t.ownMoving) && t.await(ctx, 0, beyondAllowance(known), &t.moving) && t.await(ctx, 0, expected, &t.working)
}

// toFetch follows toRead, and takes room for the reply to be larger than expected.
func (t *ticket) toFetch(ctx context.Context) bool {
	return t.await(ctx, 0, min(t.working.n, 1), &t.largeFetch) && t.await(ctx, 0, 1, &t.fetch)
}

// toSend keeps only the bytes to send a reply. It does not wait.
func (t *ticket) toSend(size int64) bool {
	return resize(0, &t.working, &t.fetch, &t.largeFetch) && resize(beyondAllowance(size), &t.ownMoving, &t.moving)
}

// toAnswer is toSend for a reply that cannot be made again, and so waits.
func (t *ticket) toAnswer(ctx context.Context, size int64) bool {
	return t.toSend(0) && t.await(ctx, size, beyondAllowance(size), &t.ownMoving, &t.moving)
}

// endFetch undoes toFetch.
func (t *ticket) endFetch() { resize(0, &t.fetch, &t.largeFetch) }

// endWork gives back all but what an unsent reply needs.
func (t *ticket) endWork() {
	resize(0, &t.call, &t.writing, &t.working, &t.decoded, &t.ownParked, &t.parked)
}

// release gives everything back.
func (t *ticket) release() {
	t.arrived()
	t.endFetch()
	t.endWork()
	if resize(0, &t.ownCall, &t.ownMoving, &t.moving); t.opened {
		t.opened = false
		t.ownOpen.Add(-1)
		t.budget.unopened.Add(1)
	}
}

// await sets each of the holds to n, or to zero if there is no room soon. unread is how much of the
// call's request may arrive while it waits.
func (t *ticket) await(ctx context.Context, unread, n int64, holds ...*hold) bool {
	if resize(n, holds...) {
		return true
	}
	resize(0, holds...)
	leave := t.budget.join(min(unread, streamWindow) + allowance)
	if leave == nil {
		return false
	}
	defer leave()
	ctx, cancel := WithAdmissionTimeout(ctx)
	defer cancel()
	for _, h := range holds {
		if !resize(n, h) && h.of.Acquire(ctx, n) != nil {
			resize(0, holds...)
			return false
		}
		h.n = n
	}
	return true
}

// WithAdmissionTimeout bounds a call's wait for room. It ends well before the deadline, at which a write would have an unknown outcome.
func WithAdmissionTimeout(ctx context.Context) (context.Context, context.CancelFunc) {
	wait := admitWait
	if deadline, ok := ctx.Deadline(); ok {
		wait = min(wait, time.Until(deadline)/4)
	}
	return context.WithTimeout(ctx, wait)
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

func beyondAllowance(size int64) int64 { return min(max(size-allowance, 0), leastBudget) }

// A hold is what one call has taken of a semaphore.
type hold struct {
	of      *semaphore.Weighted
	n       int64
	transit *transit // if that is what it is of
}

// resize sets the holds to n in turn, without waiting, and reports whether there was room for all.
func resize(n int64, holds ...*hold) bool {
	for _, h := range holds {
		if n > h.n && !h.of.TryAcquire(n-h.n) {
			if h.transit != nil {
				h.transit.want(n)
			}
			return false
		}
		if n < h.n {
			h.of.Release(h.n - n)
		}
		h.n = n
	}
	return true
}
