// Package budget shares a node's disk, link and processors between clients and all background work: restores,
// repair, balancing, checks and backups. Such work pays a [Budget] for its bytes, which has nothing to configure, and applies:
//
//   - A window, always. At most queueTime of bulk writes is at the disk at once, which keeps the disk
//     busy and bounds the wait of a log's sync.
//   - A rate, while clients are using the node. What they use comes out of it first. A [pace.Governor] holds it just under what a [Link]
//     delivers. At a disk it is just over that, and the work stands back for as long as an [Operation] shows a queue.
//   - Turns on the processors, likewise. The work goes on in short slices, and only when nothing else is ready to run.
//
// A rate that is given, and not found, is a [Limit].
package budget

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/longshore-db/longshore/internal/pace"
)

const (
	queueTime = 50 * time.Millisecond
	minWindow = 2 << 20
	// backlogWindows of writes that wait are enough to keep the disk busy through a pause in their source.
	backlogWindows = 4
	// Work that has missed its turns at a disk, as it does on a busy processor, may make up for this much time.
	// At a link, nothing would stop the burst.
	catchUpTime = 2 * queueTime

	// headStart covers a late timer.
	headStart = 10 * time.Millisecond

	leastShare = pace.BackgroundShare

	// Clients count as present for clientMemory after a request.
	clientMemory = 30 * time.Second
	// Idle work waits until no other has run for idleGap, but for at most twice that at a time.
	idleGap = time.Second
	// limitMemory outlasts the time for which other work may keep the processors from filling a disk.
	limitMemory = 10 * time.Second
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

// Budget paces the background work at one resource. The zero Budget is for one direction of a link. It is safe for concurrent use.
type Budget struct {
	// DeviceReads makes this a disk's budget, if it is set before the first use. It returns how many bytes have ever been read from
	// the device itself. Wait pays for those, since a reader's own count says little: it is of cached and decompressed bytes too.
	DeviceReads func() int64

	// afterFunc replaces time.AfterFunc in simulations, whose timers wait for a processor.
	afterFunc func(time.Duration, func()) *time.Timer

	clientAt, workedAt moment       // of the last client request, and of the last work that was not Idle
	queuedAt           moment       // when a write last had to wait for its turn
	clientBytes        atomic.Int64 // that have ever crossed a link
	delays             delays       // of those, in the step
	waits              waits        // of the work, for a processor
	quickest           atomic.Int64 // the shortest time that a disk's bulk write has taken

	mu                sync.Mutex
	disk              pace.DiskGovernor
	link              pace.LinkGovernor
	meter, preempting pace.Meter

	writes, reads   queue
	readsAhead      int64       // bytes by which reads have lately been served more than writes, or than a link's downloads
	inFlight        int64       // bytes of bulk writes
	rate            float64     // recent bytes a second, which size the window
	alarm           *time.Timer // calls admit
	trickleDue      time.Time   // when work may next start however congested the resource is
	endedAt, nextAt time.Time   // when the last bulk write ended, and when the next may start: see spaceWrites
	heldAt          time.Time   // when the rate last held work back

	// When the latest operation began that has become overdue, and the latest that has passed through the resource.
	lastOverdue, lastPassed time.Time
	countedAt               time.Time // up to when the step's congested time is counted

	step      pace.Load
	stepBegan time.Time
	paid      int64 // of DeviceReads, or of clientBytes

	countedClients int64 // of clientBytes, in earlier steps
}

// A moment is a time that is read and set without a lock.
type moment struct{ sinceStart atomic.Int64 }

var processStart = time.Now()

func (m *moment) set() { m.sinceStart.Store(int64(time.Since(processStart)) + 1) }

func (m *moment) within(d time.Duration) bool {
	at := m.sinceStart.Load()
	return at != 0 && time.Since(processStart)-time.Duration(at) < d
}

func (b *Budget) isDisk() bool { return b.DeviceReads != nil }

// NoteClient records that a client is using the node.
func (b *Budget) NoteClient() { b.clientAt.set() }

// HasClients reports whether a client has used the node lately.
func (b *Budget) HasClients() bool { return b.clientAt.within(clientMemory) }

// Begin waits until a bulk write of n bytes may start. The caller calls end once the disk has the bytes.
func (b *Budget) Begin(ctx context.Context, n int64) (end func()) {
	b.await(ctx, &b.writes, n)
	began, op := time.Now(), b.watch(writePoll)
	return func() {
		b.noteTime(began)
		op.End()
		b.mu.Lock()
		defer b.mu.Unlock()
		b.step.Backlog = b.step.Backlog || len(b.writes.waiting) > 0
		b.inFlight -= n
		now := time.Now()
		b.count(now, n)
		b.spaceWrites(now, n)
		b.admit()
	}
}

// Wait pays for n bytes that background work has just read, and returns when it may read on. Such a reader
// has one operation in flight, so it needs no window.
func (b *Budget) Wait(ctx context.Context, n int64) error {
	b.Compute(ctx, n)
	b.mu.Lock()
	if n = b.cost(n); classOf(ctx) != Idle { // a trickle would teach the governor nothing
		b.count(time.Now(), n)
		b.step.Backlog = true
	}
	b.mu.Unlock()
	b.await(ctx, &b.reads, n)
	return ctx.Err()
}

// cost returns what a read of n bytes pays. That includes what clients have read from the device, who thus go
// first, but no more than leaves background work its least share.
func (b *Budget) cost(n int64) int64 {
	if !b.isDisk() {
		return n
	}
	total, window := b.DeviceReads(), b.window()
	owed := min(total-b.paid, leastShare*window)
	cost := owed * min(n, window) / window // were it paid at once, the readers behind would start together
	b.paid = total - owed + cost
	return cost
}

// Preempt pays for n bytes that go ahead of background work, such as those of a flush. While such work is held to a
// rate, it makes room for them, and they keep to that rate themselves. Otherwise it returns at once.
func (b *Budget) Preempt(n int64) {
	b.mu.Lock()
	now := time.Now()
	var wait time.Duration
	if b.workedAt.within(idleGap) {
		b.count(now, n)
		b.meter.CatchUp(now, float64(n), b.limit(), catchUpTime)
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
		b.spend(time.Now(), n)
		if !b.isDisk() {
			b.noteReadsAhead(-n)
		}
	}
}

// Due returns when work that pays with Reserve may next start. Work in Wait would take each turn before that could,
// so it is a little earlier while that work has had more.
func (b *Budget) Due(class Class) time.Time {
	b.mu.Lock()
	defer b.mu.Unlock()
	if class == Urgent {
		return time.Time{}
	}
	due := b.turn(time.Now())
	if !due.IsZero() && len(b.reads.waiting) > 0 && b.readsAhead > 0 {
		return due.Add(-headStart)
	}
	return due
}

// Count notes that n bytes have arrived for work that pays with Reserve. Backlog says that the work would
// have taken more, and had no other limit.
func (b *Budget) Count(n int64, backlog bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.workedAt.set()
	b.step.Bytes += n
	b.step.Backlog = b.step.Backlog || backlog
	b.count(time.Now(), 0)
}

// Backlogged reports whether so many writes wait for their turn, with the bytes that are coming, that more would only wait too.
// That may be so while none waits: were a whole window of requests to start then, their answers would crowd clients out.
func (b *Budget) Backlogged(coming int64) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.Limiting() && b.writes.bytes+coming > backlogWindows*b.window() || time.Until(b.meter.Due()) > backlogWindows*queueTime
}

// Busy reports whether writes are waiting for their turn.
func (b *Budget) Busy() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return len(b.writes.waiting) > 0
}

// Limiting reports whether the resource has lately been what holds the work back, by the window or by the rate.
func (b *Budget) Limiting() bool { return b.queuedAt.within(limitMemory) }

// Holding reports whether the rate has held work back lately.
func (b *Budget) Holding() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.holding()
}

func (b *Budget) holding() bool { return time.Since(b.heldAt) <= idleGap && b.limit() > 0 }

// Limit returns the bytes a second to which Normal work and what goes ahead of it are held, or zero if there is no limit.
func (b *Budget) Limit() float64 {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.limit()
}

// Rate returns the bytes a second that work has lately put through the resource.
func (b *Budget) Rate() float64 {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.rate
}

// Window returns how many bytes of bulk writes may be at the disk at once.
func (b *Budget) Window() int64 {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.window()
}

func (b *Budget) governor() pace.Governor {
	if b.isDisk() {
		return &b.disk
	}
	return &b.link
}

func (b *Budget) limit() float64 {
	if !b.HasClients() {
		return 0
	}
	return b.governor().Rate()
}

func (b *Budget) window() int64 {
	return max(minWindow, int64(b.rate*max(queueTime, 2*time.Duration(b.quickest.Load())).Seconds()))
}

// count adds n bytes to the step, and ends the step if it is long enough. Steps thus end when operations do,
// which at a token bucket is when it is refilled, so they measure whole periods of it.
func (b *Budget) count(now time.Time, n int64) {
	b.countCongestion(now)
	if b.step.Time = now.Sub(b.stepBegan); b.step.Time >= b.stepTime() {
		if !b.isDisk() {
			b.endLinkStep()
		}
		if b.step.Time < idleGap+b.step.Congested { // or else there was no work
			b.endStep()
		}
		b.step, b.stepBegan = pace.Load{}, now
	}
	b.step.Bytes += n
}

func (b *Budget) stepTime() time.Duration {
	if b.isDisk() {
		return pace.GovernorStep
	}
	return b.link.Step()
}

func (b *Budget) endStep() {
	b.rate = pace.Smooth(b.rate, float64(b.step.Bytes)/b.step.Time.Seconds(), b.step.Time, pace.GovernorStep)
	b.step.Held = b.heldAt.After(b.stepBegan)
	b.governor().Tick(b.step)
}

func (b *Budget) after(d time.Duration, f func()) *time.Timer {
	if b.afterFunc != nil {
		return b.afterFunc(d, f)
	}
	return time.AfterFunc(d, f)
}
