package links

import (
	"sync/atomic"
	"time"
)

const (
	// Burst is how much unused time a Bucket may make up for.
	Burst = 100 * time.Millisecond
	// queueBurst is smaller, which leaves room for small messages to overtake a full queue.
	queueBurst = 70 * time.Millisecond

	// Bulk moves in chunks of chunkTime: short enough to share a link smoothly, long enough to be cheap.
	chunkTime = 4 * time.Millisecond
	minChunk  = 4 << 10
	maxChunk  = 64 << 10
)

var started = time.Now()

// now is a monotonic clock, in nanoseconds, on which the processes of one machine agree.
func now() int64 { return started.UnixNano() + int64(time.Since(started)) }

// Bucket holds a flow of bytes or requests to a rate, and shares it fairly. The zero Bucket has no cap.
// It has no pointers or locks, so several processes can use one in shared memory.
//
// A chunk passes two clocks, each of which says until when the rate is spoken for. The queue clock
// gives it a turn. A chunk may go before its turn, once an equal share of the rate would have carried
// it, so small messages overtake bulk. The wire clock then makes the cap strict: in any period T, at
// most rate * (T + Burst) passes.
type Bucket struct {
	rate    atomic.Int64 // per second
	queue   atomic.Int64
	wire    atomic.Int64
	waiting atomic.Int64 // chunks between the two clocks
	passed  atomic.Int64
}

// SetRate changes the cap, in units a second. Zero lifts it.
func (b *Bucket) SetRate(rate int64) { b.rate.Store(rate) }

// Passed returns how many units have passed so far.
func (b *Bucket) Passed() int64 { return b.passed.Load() }

// Allow takes one unit if the cap allows it now.
func (b *Bucket) Allow() bool {
	if rate := b.rate.Load(); rate > 0 {
		cost := duration(1, rate)
		for {
			t, old := now(), b.wire.Load()
			due := max(old, t-max(int64(Burst), cost)) + cost
			if due > t {
				return false
			}
			if b.wire.CompareAndSwap(old, due) {
				break
			}
		}
	}
	b.passed.Add(1)
	return true
}

// duration returns the nanoseconds that n units take, rounded up.
func duration(n, rate int64) int64 { return (n*int64(time.Second) + rate - 1) / rate }

// reserve advances a clock by cost and returns how long it then is ahead of t.
func reserve(clock *atomic.Int64, t, cost int64, burst time.Duration) int64 {
	for {
		old := clock.Load()
		if due := max(old, t-int64(burst)) + cost; clock.CompareAndSwap(old, due) {
			return due - t
		}
	}
}

// Path is the buckets that one direction of a connection passes through.
type Path []*Bucket

// chunk returns how many bytes to move at a time.
func (p Path) chunk() int {
	size := int64(maxChunk)
	for _, b := range p {
		if rate := b.rate.Load(); rate > 0 {
			size = min(size, max(rate/int64(time.Second/chunkTime), minChunk), rate/int64(time.Second/Burst)+1)
		}
	}
	return int(size)
}

// Carry waits until n bytes have passed, a chunk at a time.
func (p Path) Carry(n int) {
	for chunk := p.chunk(); n > 0; n -= chunk {
		p.pay(min(n, chunk))
	}
}

// pay waits until every bucket lets n bytes pass.
func (p Path) pay(n int) {
	var wait int64
	t := now()
	for _, b := range p {
		sharers := b.waiting.Add(1)
		if rate := b.rate.Load(); rate > 0 {
			cost := duration(int64(n), rate)
			wait = max(wait, min(reserve(&b.queue, t, cost, queueBurst), cost*sharers))
		}
	}
	time.Sleep(time.Duration(wait))

	wait, t = 0, now()
	for _, b := range p {
		if rate := b.rate.Load(); rate > 0 {
			wait = max(wait, reserve(&b.wire, t, duration(int64(n), rate), Burst))
		}
	}
	time.Sleep(time.Duration(wait))
	for _, b := range p {
		b.waiting.Add(-1)
		b.passed.Add(int64(n))
	}
}
