package budget

import (
	"context"
	"time"

	"github.com/longshore-db/longshore/internal/base/parallel"
)

// Work waits at most longestDebt for a link. A governor learns only from work that goes on, so a rate that is far too low would stay.
const longestDebt = idleGap / 2

// A queue holds the work of one kind that waits for its turn, oldest first.
type queue struct {
	waiting []waiter
	bytes   int64
	urgent  int // of the waiters
}

type waiter struct {
	ctx      context.Context
	bytes    int64
	admitted chan struct{}
}

func (q *queue) push(w waiter) {
	q.waiting, q.bytes = append(q.waiting, w), q.bytes+w.bytes
	if classOf(w.ctx) == Urgent {
		q.urgent++
	}
}

// pop lets the oldest waiter go on.
func (q *queue) pop() {
	w := q.waiting[0]
	q.waiting, q.bytes = q.waiting[1:], q.bytes-w.bytes
	if classOf(w.ctx) == Urgent {
		q.urgent--
	}
	close(w.admitted)
}

// await returns when n bytes have had their turn in q. Once ctx has ended, they no longer wait for the rate.
func (b *Budget) await(ctx context.Context, q *queue, n int64) {
	if classOf(ctx) != Idle {
		b.workedAt.set()
	} else if b.workedAt.within(idleGap) {
		parallel.Sleep(ctx, 2*idleGap)
	}
	if n == 0 {
		return
	}
	w := waiter{ctx, n, make(chan struct{})}
	b.mu.Lock()
	q.push(w)
	if b.admit(); len(b.writes.waiting) > 0 {
		b.queuedAt.set()
	}
	b.mu.Unlock()
	<-w.admitted
}

// admit starts all the work whose turn has come. Whatever it leaves waits for the end of a write in flight, or for the alarm.
// The caller holds b.mu.
func (b *Budget) admit() {
	for q := b.next(); q != nil; q = b.next() {
		w, now := q.waiting[0], time.Now()
		if b.writes.urgent+b.reads.urgent == 0 && w.ctx.Err() == nil {
			if due := b.turn(now); due.After(now) {
				b.admitAfter(min(due.Sub(now), longestDebt)) // the limit may end meanwhile
				return
			}
			b.spend(now, w.bytes)
		}
		if q == &b.writes {
			b.inFlight += w.bytes
			b.noteReadsAhead(-w.bytes)
		} else {
			b.noteReadsAhead(w.bytes)
		}
		q.pop()
	}
}

func (b *Budget) noteReadsAhead(n int64) {
	b.readsAhead = min(max(b.readsAhead+n, -minWindow), minWindow)
}

// next returns the queue whose turn it is, or nil. Reads and writes get equal bytes while both wait.
func (b *Budget) next() *queue {
	fits := len(b.writes.waiting) > 0 && (b.inFlight == 0 || b.inFlight+b.writes.waiting[0].bytes <= b.window())
	switch {
	case len(b.reads.waiting) > 0 && (!fits || b.readsAhead < 0):
		return &b.reads
	case fits:
		return &b.writes
	}
	return nil
}

// turn returns when the rate lets more work start, for a caller that will wait until then. At a congested disk, work
// gets just its least share.
func (b *Budget) turn(now time.Time) time.Time {
	if b.limit() == 0 {
		return time.Time{}
	}
	due := b.meter.Due()
	if b.congested() && b.trickleDue.After(due) {
		due = b.trickleDue
	}
	if b.nextAt.After(due) {
		due = b.nextAt
	}
	if due.After(now) {
		b.heldAt = now
	}
	return due
}

// spaceWrites follows the end of a write of n bytes. On a slow disk that serves them one after another, each takes about as long as
// clients should wait, so an Operation would be overdue too late. The next one therefore starts just before those in flight end.
func (b *Budget) spaceWrites(now time.Time, n int64) {
	const shortQueue, leastLead = 14 * time.Millisecond, 3 * time.Millisecond
	took := now.Sub(b.endedAt)
	if b.endedAt, b.nextAt = now, now; b.limit() == 0 {
		return
	}
	usual := time.Duration(float64(n) / b.rate * float64(time.Second))
	lead := max(shortQueue-took, leastLead) + max(time.Duration(b.quickest.Load())-took, 0)
	if wait := min(took*time.Duration(b.inFlight)/time.Duration(max(n, 1))-lead, took); wait > 0 && (took-usual).Abs() < usual/8 {
		b.nextAt, b.step.Congested = now.Add(wait), b.step.Congested+wait
		b.meter.CatchUp(b.nextAt, 0, b.limit(), 0)
	}
}

// spend pays for n bytes of work, or refunds them if negative.
func (b *Budget) spend(now time.Time, n int64) {
	rate := b.limit()
	if b.isDisk() {
		b.meter.CatchUp(now, float64(n), rate, catchUpTime)
	} else {
		b.meter.Spend(now, float64(n+b.clientsPart(n, rate)), rate)
		b.meter.Forgive(now.Add(longestDebt))
	}
	if rate > 0 && n > 0 {
		b.trickleDue = now.Add(time.Duration(leastShare * float64(n) / rate * float64(time.Second)))
	}
}

func (b *Budget) admitAfter(wait time.Duration) {
	if b.alarm != nil {
		b.alarm.Reset(wait)
		return
	}
	b.alarm = b.after(wait, func() {
		b.mu.Lock()
		defer b.mu.Unlock()
		b.admit()
	})
}
