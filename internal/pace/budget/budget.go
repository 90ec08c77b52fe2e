// Package budget shares a node's disk, link and processors between clients and all background work: restores,
// repair, balancing, checks and backups. Such work pays a [Budget] for its bytes, which has nothing to configure, and applies:
//
//   - A window, always. At most queueTime of bulk writes is at the disk at once, which keeps the disk
//     busy and bounds the wait of a log's sync.
//   - A rate, while clients are using the node. A [pace.Governor] holds it just under what the resource
//     delivers when it is saturated.
//   - Turns on the processors, likewise. The work goes on in short slices, and only when nothing else is ready to run.
//
// A rate that is given, and not found, is a [Limit].
package budget

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/pace"
)

const (
	queueTime = 50 * time.Millisecond
	minWindow = 2 << 20
	// backlogWindows of writes that wait are enough to keep the disk busy through a pause in their source.
	backlogWindows = 4

	// An operation is overdue once it has taken overdueAfter longer than the quickest bulk write.
	overdueAfter = 20 * time.Millisecond

	// However busy clients keep a resource, background work gets one part in leastShare, so that no load can stop a repair.
	leastShare = 4

	// Clients count as present for clientMemory after a request.
	clientMemory = 30 * time.Second
	// Idle work waits until no other has run for idleGap, but for at most twice that at a time.
	idleGap = time.Second
)

// Class says how a piece of background work ranks against clients and other work.
type Class int

const (
	// Normal work yields to clients.
	Normal Class = iota
	// Urgent work keeps to the window but not to the rate, so clients may wait for about queueTime.
	Urgent
	// Idle work also yields to the other classes.
	Idle
)

type classKey struct{}

// WithClass returns a context whose work has the given class. The default is Normal.
func WithClass(ctx context.Context, class Class) context.Context {
	return context.WithValue(ctx, classKey{}, class)
}

func classOf(ctx context.Context) Class {
	class, _ := ctx.Value(classKey{}).(Class)
	return class
}

// Budget paces the background work at one resource. The zero Budget is ready, and is safe for concurrent use.
type Budget struct {
	// DeviceReads, if set before the first use, returns how many bytes have ever been read from the device itself.
	// Wait then pays for those, since a reader's own count says little: it is of cached and decompressed bytes too.
	DeviceReads func() int64

	clientAt atomic.Int64 // the time of the last client request, counted from processStart
	prompt   atomic.Int64 // operations in this step that were never overdue

	mu                  sync.Mutex
	forWrites, forReads pace.Governor
	reading             bool // which of them applies
	meter, preempting   pace.Meter
	overtaking          pace.Meter // of the reads that go ahead of writes

	inFlight     int64
	waiting      []*waiter // for the window, oldest first
	waitingBytes int64
	rate         float64       // recent bytes a second, which size the window
	quickest     time.Duration // of all bulk writes

	step         pace.Load
	read         int64 // bytes of background reads, which are not yet in step
	paidReads    int64 // of DeviceReads
	stepBegan    time.Time
	countedAt    time.Time // when work last ended
	overdueUntil time.Time // the end of the last overdue operation
	workedAt     time.Time // when work that is not Idle last ran
	heldAt       time.Time // when the rate last held work back
}

type waiter struct {
	bytes    int64
	admitted chan struct{}
}

var processStart = time.Now()

// NoteClient records that a client is using the node.
func (b *Budget) NoteClient() { b.clientAt.Store(int64(time.Since(processStart)) + 1) }

// HasClients reports whether a client has used the node lately.
func (b *Budget) HasClients() bool {
	at := b.clientAt.Load()
	return at != 0 && time.Since(processStart)-time.Duration(at) < clientMemory
}

// Observe notes that an operation at the resource, such as a log's sync, has just ended.
func (b *Budget) Observe(began time.Time) {
	if now := time.Now(); now.Sub(began) > overdueAfter {
		b.mu.Lock()
		defer b.mu.Unlock()
		b.step.Late++
		b.observe(began, now)
	} else {
		b.prompt.Add(1)
	}
}

func (b *Budget) observe(began, now time.Time) {
	from := began.Add(overdueAfter + b.quickest)
	if from.Before(b.overdueUntil) {
		from = b.overdueUntil
	}
	if now.After(from) {
		b.step.Overdue += now.Sub(from)
		b.overdueUntil = now
	}
}

// Begin waits until a bulk write of n bytes may start. The caller calls end once the disk has the bytes.
func (b *Budget) Begin(ctx context.Context, n int64) (end func()) {
	b.enter(n)
	b.pace(ctx, n, false)
	began := time.Now()
	return func() {
		b.mu.Lock()
		defer b.mu.Unlock()
		now := time.Now()
		if took := now.Sub(began); b.quickest == 0 || took < b.quickest {
			b.quickest = took
		}
		b.observe(began, now)
		if len(b.waiting) > 0 {
			b.step.Backlog, b.step.Even = true, true
		}
		b.count(now, n)
		b.inFlight -= n
		for len(b.waiting) > 0 && b.fits(b.waiting[0].bytes) {
			b.inFlight += b.waiting[0].bytes
			b.waitingBytes -= b.waiting[0].bytes
			close(b.waiting[0].admitted)
			b.waiting = b.waiting[1:]
		}
	}
}

// Wait pays for n bytes that background work has just read, and returns when it may read on. Such a reader
// has one operation in flight, so it needs no window.
func (b *Budget) Wait(ctx context.Context, n int64) error {
	b.Compute(ctx, n)
	b.mu.Lock()
	if n = b.cost(n); classOf(ctx) != Idle { // a trickle would teach the governor nothing, and keep it from forgetting
		b.count(time.Now(), 0)
		b.read += n
	}
	b.mu.Unlock()
	b.pace(ctx, n, true)
	return ctx.Err()
}

// cost returns what a read of n bytes pays. That includes what clients have read from the device, who thus go
// first, but no more than leaves background work its least share.
func (b *Budget) cost(n int64) int64 {
	if b.DeviceReads == nil {
		return n
	}
	total, window := b.DeviceReads(), b.window()
	owed := min(total-b.paidReads, leastShare*window)
	cost := owed * min(n, window) / window // were it paid at once, the readers behind would start together
	b.paidReads = total - owed + cost
	return cost
}

// Preempt pays for n bytes that go ahead of background work, such as those of a flush. While such work is held to a
// rate, it makes room for them, and they keep to that rate themselves. Otherwise it returns at once.
func (b *Budget) Preempt(n int64) {
	b.mu.Lock()
	now := time.Now()
	var wait time.Duration
	if now.Sub(b.workedAt) < idleGap {
		b.count(now, n)
		b.meter.CatchUp(now, float64(n), b.limit(), queueTime)
		b.preempting.Spend(now, float64(n), b.limit())
		wait = b.preempting.Due().Sub(now)
	}
	b.mu.Unlock()
	time.Sleep(wait)
}

// Reserve pays for n bytes that are about to arrive, or refunds them if negative. It never waits: its caller
// starts nothing before Due.
func (b *Budget) Reserve(class Class, n int64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if class != Urgent {
		b.meter.Spend(time.Now(), float64(n), b.limit())
	}
}

// Due returns when work that pays with Reserve may next start.
func (b *Budget) Due(class Class) time.Time {
	b.mu.Lock()
	defer b.mu.Unlock()
	if now := time.Now(); class != Urgent && b.meter.Due().After(now) {
		b.heldAt = now
		return b.meter.Due()
	}
	return time.Time{}
}

// Count notes that n bytes have arrived for work that pays with Reserve. Backlog says that the work would
// have taken more, and had no other limit.
func (b *Budget) Count(n int64, backlog bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.step.Bytes += n
	b.step.Backlog = b.step.Backlog || backlog
	b.count(time.Now(), 0)
}

// Backlogged reports whether so many writes wait for their turn, with the bytes that are coming, that more would only wait too.
func (b *Budget) Backlogged(coming int64) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return len(b.waiting) > 0 && b.waitingBytes+coming > backlogWindows*b.window() || time.Until(b.meter.Due()) > backlogWindows*queueTime
}

// Busy reports whether writes are waiting for their turn.
func (b *Budget) Busy() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return len(b.waiting) > 0
}

// Yielded returns the share of the resource's capacity that background work is giving up for clients.
func (b *Budget) Yielded() float64 {
	b.mu.Lock()
	defer b.mu.Unlock()
	if time.Since(b.heldAt) > idleGap {
		return 0
	}
	return b.governor().Spare()
}

// Limit returns the bytes a second to which Normal work is held, or zero if there is no limit.
func (b *Budget) Limit() float64 {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.limit()
}

func (b *Budget) limit() float64 {
	if !b.HasClients() {
		return 0
	}
	return b.governor().Rate()
}

func (b *Budget) governor() *pace.Governor {
	if b.reading {
		return &b.forReads
	}
	return &b.forWrites
}

func (b *Budget) window() int64 {
	return max(minWindow, int64(b.rate*max(queueTime, 2*b.quickest).Seconds()))
}

func (b *Budget) fits(n int64) bool { return b.inFlight == 0 || b.inFlight+n <= b.window() }

// enter takes n bytes of the window. The wait ends with a write that is in flight, so it needs no context.
func (b *Budget) enter(n int64) {
	b.mu.Lock()
	if b.inFlight == 0 {
		b.step.Idle += min(time.Since(b.countedAt), idleGap)
	}
	if len(b.waiting) == 0 && b.fits(n) {
		b.inFlight += n
		b.mu.Unlock()
		return
	}
	w := &waiter{n, make(chan struct{})}
	b.waiting, b.waitingBytes = append(b.waiting, w), b.waitingBytes+n
	b.mu.Unlock()
	<-w.admitted
}

// pace waits until the rate has room for n more bytes, or until ctx ends.
//
// Writes book a whole window ahead, and a reader one small operation. In turn with them it would get a fiftieth of the
// rate, so reads go ahead of writes for up to half of it.
func (b *Budget) pace(ctx context.Context, n int64, read bool) {
	class := classOf(ctx)
	b.mu.Lock()
	now := time.Now()
	wait := b.meter.Due().Sub(now)
	b.meter.CatchUp(now, float64(n), b.limit(), queueTime)
	if sooner := b.overtaking.Due().Sub(now); read && b.inFlight > 0 && sooner < wait {
		wait = sooner
		b.overtaking.CatchUp(now, float64(n), b.limit()/2, queueTime)
	}
	switch {
	case class == Idle && now.Sub(b.workedAt) < idleGap:
		wait = 2 * idleGap
	case class == Urgent:
		b.meter, wait = pace.Meter{}, 0 // a debt would otherwise grow without end
	case wait > 0:
		b.heldAt = now
	}
	if class != Idle {
		b.workedAt = now
	}
	b.mu.Unlock()
	if wait > 0 {
		parallel.Sleep(ctx, wait)
	}
}

// count adds n bytes to the step, and ends the step if it is long enough. Steps thus end when operations do,
// which at a token bucket is when it is refilled, so they measure whole periods of it.
func (b *Budget) count(now time.Time, n int64) {
	if b.step.Time = now.Sub(b.stepBegan); b.step.Time > idleGap+b.step.Overdue { // there was no work
		b.forWrites.Resume()
		b.forReads.Resume()
		b.prompt.Store(0)
		b.step, b.read, b.stepBegan = pace.Load{}, 0, now
	} else if b.step.Time >= pace.GovernorStep {
		// Reads may have come from the page cache, or have a cap of their own, so they say nothing about why writes wait.
		if b.step.Backlog {
			b.reading = false
		} else if b.read > 0 {
			b.step.Bytes, b.step.Backlog, b.reading = b.step.Bytes+b.read, true, true
			b.step.Even = b.DeviceReads != nil
		}
		b.rate = pace.Smooth(b.rate, float64(b.step.Bytes)/b.step.Time.Seconds(), b.step.Time, pace.GovernorStep)
		b.step.Prompt = b.prompt.Swap(0)
		b.governor().Tick(b.step)
		b.step, b.read, b.stepBegan = pace.Load{}, 0, now
	}
	b.step.Bytes, b.countedAt = b.step.Bytes+n, now
}
