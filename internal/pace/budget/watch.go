package budget

import (
	"sync"
	"time"
)

// An operation is overdue once it has taken overduePolls polls longer than the quickest. Reads are smaller than writes.
const (
	readPoll, writePoll = 3500 * time.Microsecond, 5 * time.Millisecond
	overduePolls        = 2
)

// An Operation is a read or a write whose delay tells a Budget that its disk has a queue.
//
// Its age is the number of times that a timer has found it unfinished, not the time on the clock. A timer is late
// whenever the process gets no processor, so waiting for one is not taken for waiting for the resource.
type Operation struct {
	budget   *Budget
	began    time.Time
	pollTime time.Duration

	mu    sync.Mutex  // taken before the Budget's
	timer *time.Timer // nil once the operation has ended
	polls int         // left until it is overdue
}

// Watch starts an Operation for a read, which the caller ends or abandons. Unless clients and background work are sharing the
// resource it returns nil, which may be used likewise.
func (b *Budget) Watch() *Operation { return b.watch(readPoll) }

func (b *Budget) watch(pollTime time.Duration) *Operation {
	if !b.workedAt.within(idleGap) || !b.HasClients() {
		return nil
	}
	quickest := min(time.Duration(b.quickest.Load()), queueTime) // if clients came late, even that has queued
	o := &Operation{budget: b, began: time.Now(), pollTime: pollTime, polls: overduePolls + int(quickest/pollTime)}
	o.mu.Lock()
	defer o.mu.Unlock()
	o.timer = b.after(pollTime, o.poll)
	return o
}

func (o *Operation) poll() {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.timer == nil {
		return
	}
	if o.polls--; o.polls > 0 {
		o.timer.Reset(o.pollTime)
	} else {
		o.budget.advance(&o.budget.lastOverdue, o.began)
	}
}

// End notes that the operation has passed through the resource.
func (o *Operation) End() {
	if o != nil {
		o.stop()
		o.budget.noteTime(o.began)
		o.budget.advance(&o.budget.lastPassed, o.began)
	}
}

// Abandon ends an operation that may never have reached the resource, since it failed or a cache may have answered it.
func (o *Operation) Abandon() {
	if o != nil && o.stop() {
		o.budget.advance(&o.budget.lastPassed, o.began)
	}
}

func (o *Operation) stop() (overdue bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.timer.Stop()
	o.timer = nil
	return o.polls == 0
}

// noteTime notes how long an operation took that has just ended.
func (b *Budget) noteTime(began time.Time) {
	if took, least := int64(time.Since(began))+1, b.quickest.Load(); least == 0 || took < least {
		b.quickest.CompareAndSwap(least, took)
	}
}

// congested reports whether an operation is overdue, and no later one has passed it. One that has been passed is
// waiting for something other than the resource's queue. The caller holds b.mu.
func (b *Budget) congested() bool { return b.lastOverdue.After(b.lastPassed) }

// advance moves lastOverdue or lastPassed up to an operation.
func (b *Budget) advance(last *time.Time, began time.Time) {
	b.mu.Lock()
	defer b.mu.Unlock()
	now, was := time.Now(), b.congested()
	if b.countCongestion(now); began.After(*last) {
		*last = began
	}
	if was && !b.congested() {
		b.meter.CatchUp(now, 0, b.limit(), 0) // making up for the wait would bring the queue straight back
		b.admit()
	}
}

// countCongestion brings the step's congested time up to now. The caller holds b.mu.
func (b *Budget) countCongestion(now time.Time) {
	if b.congested() {
		b.step.Congested += now.Sub(b.countedAt)
	}
	b.countedAt = now
}
