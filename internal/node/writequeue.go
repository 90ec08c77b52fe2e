package node

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/pace"
	"github.com/longshore-db/longshore/internal/transport/rpc"
)

const (
	// maxQueueWait bounds a write's wait for its turn. So does half of the time to its deadline.
	maxQueueWait = 5 * time.Second
	// A queue stands once a write has waited for standingWait. That write then makes room for other requests.
	standingWait = 500 * time.Millisecond
	// A shard is reported as overloaded for overloadMemory after that.
	overloadMemory = 5 * time.Second
)

var errOverloaded = (&api.Failure{Reason: api.Reason_REASON_UNAVAILABLE, RetryAfterMs: 250}).Errorf(
	"unavailable: nothing was written, because the shard is sent more writes than it can take; try again, or write more slowly")

// A writeQueue lets into a shard's log only what the shard can soon commit. Other writes wait here, where they hold up no read
// and no other shard, and can still be refused. Tables take turns by bytes. The zero writeQueue is empty.
type writeQueue struct {
	mu     sync.Mutex
	window pace.WriteWindow
	tables map[uint64]*tableQueue // those with writes that wait
	served int64                  // that of the table whose turn came last
}

type tableQueue struct {
	waiting []*queuedWrite
	bytes   int64 // of those
	served  int64 // rises by the bytes of each of its writes that enters
}

type queuedWrite struct {
	bytes   int64
	since   time.Time
	entered chan pace.Write
}

// enter waits for a write's turn, or refuses it. The caller calls leave once the write is committed or has failed.
// onStanding is called if the queue turns out to stand, and reports whether the write may wait on.
func (q *writeQueue) enter(ctx context.Context, table uint64, bytes int64, onStanding func() bool) (leave func(committed bool), _ error) {
	q.mu.Lock()
	now := time.Now()
	if len(q.tables) == 0 && q.window.Open(now) {
		defer q.mu.Unlock()
		return q.leaving(q.window.Enter(now, bytes)), nil
	}
	patience := maxQueueWait
	if deadline, ok := ctx.Deadline(); ok {
		patience = min(patience, deadline.Sub(now)/2)
	}
	w := q.join(now, table, bytes, patience)
	q.mu.Unlock()
	if w == nil {
		onStanding()
		return nil, errOverloaded
	}
	await := func(wait time.Duration) bool {
		timer := time.NewTimer(wait)
		defer timer.Stop()
		select {
		case write := <-w.entered:
			leave = q.leaving(write)
		case <-timer.C:
		case <-ctx.Done():
		}
		return leave != nil || ctx.Err() != nil
	}
	if !await(min(standingWait, patience)) && patience > standingWait && onStanding() {
		await(patience - standingWait)
	}
	if leave == nil && !q.withdraw(table, w) {
		leave = q.leaving(<-w.entered)
	}
	if leave == nil {
		return nil, errOverloaded
	}
	return leave, nil
}

// join adds a write to its table's queue, unless that stands and is too long for the write's turn to come in time.
func (q *writeQueue) join(now time.Time, table uint64, bytes int64, patience time.Duration) *queuedWrite {
	t := q.tables[table]
	if t == nil {
		if q.tables == nil {
			q.tables = map[uint64]*tableQueue{}
		}
		t = &tableQueue{served: q.served}
		q.tables[table] = t
	} else if now.Sub(t.waiting[0].since) > standingWait && float64(t.bytes) > q.window.Rate(now)*patience.Seconds() {
		return nil
	}
	w := &queuedWrite{bytes: bytes, since: now, entered: make(chan pace.Write, 1)}
	t.waiting, t.bytes = append(t.waiting, w), t.bytes+bytes
	return w
}

// withdraw reports whether a write was still waiting.
func (q *writeQueue) withdraw(table uint64, w *queuedWrite) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	t := q.tables[table]
	if t == nil {
		return false
	}
	i := slices.Index(t.waiting, w)
	if i >= 0 {
		q.remove(table, t, i)
	}
	return i >= 0
}

func (q *writeQueue) remove(table uint64, t *tableQueue, i int) {
	t.bytes -= t.waiting[i].bytes
	if i == 0 {
		t.waiting[0], t.waiting = nil, t.waiting[1:]
	} else {
		t.waiting = slices.Delete(t.waiting, i, i+1)
	}
	if len(t.waiting) == 0 {
		delete(q.tables, table)
	}
}

func (q *writeQueue) leaving(write pace.Write) func(committed bool) {
	return func(committed bool) {
		q.mu.Lock()
		defer q.mu.Unlock()
		now := time.Now()
		q.window.Leave(now, write, committed)
		for len(q.tables) > 0 && q.window.Open(now) {
			table, t := q.next()
			w := t.waiting[0]
			q.served, t.served = t.served, t.served+w.bytes
			q.remove(table, t, 0)
			w.entered <- q.window.Enter(now, w.bytes)
		}
	}
}

// next returns the table that has been served least.
func (q *writeQueue) next() (table uint64, least *tableQueue) {
	for id, t := range q.tables {
		if least == nil || t.served < least.served || t.served == least.served && t.waiting[0].since.Before(least.waiting[0].since) {
			table, least = id, t
		}
	}
	return table, least
}

// enterLog is writeQueue.enter for a client's write.
func (t target) enterLog(ctx context.Context, bytes int) (leave func(committed bool), _ error) {
	r := t.replica
	return r.queue.enter(ctx, t.table.ID, int64(bytes), func() bool {
		r.n.overloads.note(r.shard)
		return rpc.MayWait(ctx)
	})
}

// overloads holds the shards whose write queues have lately stood, and when.
type overloads struct {
	mu sync.Mutex
	at map[uint64]time.Time
}

func (o *overloads) note(shard uint64) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.at == nil {
		o.at = map[uint64]time.Time{}
	}
	o.at[shard] = time.Now()
}

func (o *overloads) shards() []uint64 {
	o.mu.Lock()
	defer o.mu.Unlock()
	maps.DeleteFunc(o.at, func(_ uint64, at time.Time) bool { return time.Since(at) > overloadMemory })
	return slices.Sorted(maps.Keys(o.at))
}
