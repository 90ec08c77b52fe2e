package budget

import (
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// This file simulates a machine's disk, link and processor, in the fake time of testing/synctest.

const chunk = 512 << 10

func seconds(s float64) time.Duration { return time.Duration(s * float64(time.Second)) }

// A resource serves operations first in, first out, at capacity bytes a second.
type resource struct {
	capacity float64
	latency  time.Duration // of every operation, however many are in flight
	// refill, if set, makes it a token bucket like Linux's throttle: it answers at once while its tokens last, gets
	// new ones at this interval, and keeps those of one more.
	refill time.Duration
	// It does nothing for the first stall of every stallEvery.
	stall, stallEvery time.Duration

	mu    sync.Mutex
	until time.Time // when it will have served all that it has been given
}

func (r *resource) setCapacity(capacity float64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.capacity = capacity
}

// take queues an operation, and returns when it will end.
func (r *resource) take(bytes int64) time.Time {
	r.mu.Lock()
	defer r.mu.Unlock()
	now := time.Now()
	if earliest := now.Truncate(r.refill).Add(-r.refill); r.until.Before(earliest) {
		r.until = earliest
	}
	if resumed := r.until.Truncate(r.stallEvery).Add(r.stall); r.refill == 0 && r.until.Before(resumed) {
		r.until = resumed
	}
	r.until = r.until.Add(seconds(float64(bytes) / r.capacity))
	return now.Add(max(0, r.until.Truncate(r.refill).Sub(now), now.Truncate(r.stallEvery).Add(r.stall).Sub(now)) + r.latency)
}

// A machine has one resource with its Budget, and a processor of which a rival may take a share, in bursts.
type machine struct {
	*resource
	budget Budget
	read   atomic.Int64 // from the disk
	done   atomic.Int64 // bytes of background work
	bursts []burst      // of the rival, in order
	// peerDelay is the mean time that busy peers add to a message, and peerQueue what their full links add to every one.
	peerDelay, peerQueue time.Duration
	// peerWave, if set, is the period in which that delay rises from nothing and falls again.
	peerWave time.Duration
	// storeDelay adds to the store's latency, and to the requests that are needed to cover it.
	storeDelay time.Duration
	// clientShare is how much of a link clients use.
	clientShare float64
	// warmUp is the start of a run, whose waits do not count.
	warmUp time.Duration
	// p90 is the 90th percentile of the last run's waits.
	p90 time.Duration
	// seed chooses the latencies and messages of a download.
	seed uint64
}

type burst struct{ from, to time.Time }

func withLink(link *resource) *machine {
	m := &machine{resource: link}
	m.budget.afterFunc = func(d time.Duration, f func()) *time.Timer {
		return time.AfterFunc(d, func() { m.sleep(0); f() })
	}
	return m
}

func withDisk(disk *resource) *machine {
	m := withLink(disk)
	m.budget.DeviceReads = m.read.Load
	return m
}

// contested has a rival take two thirds of the processor for ten minutes, as in the lab's weak rows.
func (m *machine) contested() *machine {
	random := rand.New(rand.NewPCG(1, 2))
	for at := time.Now(); time.Until(at) < 10*time.Minute; {
		length := min(seconds(random.ExpFloat64()*0.03), 150*time.Millisecond)
		m.bursts = append(m.bursts, burst{at, at.Add(length)})
		at = at.Add(length * 3 / 2)
	}
	return m
}

// sleep returns after d, once the processor is free.
func (m *machine) sleep(d time.Duration) {
	at := time.Now().Add(max(d, 0))
	if i, _ := slices.BinarySearchFunc(m.bursts, at, func(b burst, t time.Time) int { return b.to.Compare(t) }); i < len(m.bursts) && m.bursts[i].from.Before(at) {
		at = m.bursts[i].to
	}
	time.Sleep(time.Until(at))
}

func (m *machine) do(bytes int64) { m.sleep(time.Until(m.take(bytes))) }

// A work is background work that goes on until ctx ends.
type work func(m *machine, ctx context.Context)

func inParallel(ctx context.Context, count int, step func()) {
	var all sync.WaitGroup
	for range count {
		all.Go(func() {
			for ctx.Err() == nil {
				step()
			}
		})
	}
	all.Wait()
}

func (m *machine) write(ctx context.Context) {
	inParallel(ctx, 32, func() {
		end := m.budget.Begin(ctx, chunk)
		m.do(chunk)
		end()
		m.done.Add(chunk)
	})
}

func (m *machine) scan(ctx context.Context) { m.scanWith(ctx, 16) }

// scanWith has so many readers walk tables, of which half compress well.
func (m *machine) scanWith(ctx context.Context, readers int) {
	const piece = 128 << 10
	inParallel(ctx, readers, func() {
		op := m.budget.Watch()
		m.read.Add(piece)
		m.do(piece)
		op.Abandon()
		m.done.Add(piece)
		_ = m.budget.Wait(ctx, piece*(1+time.Now().Unix()&2))
	})
}

// download fetches small files as a restore does, 48 at once, from a store whose latency has a median of 30 ms and a p99 of 200.
// Meanwhile 90 messages a second arrive for clients. One goroutine draws each series of random numbers, so a seed fixes the run.
func (m *machine) download(ctx context.Context) {
	capacity := m.capacity
	piece, message := int64(capacity/300), max(int64(m.clientShare*capacity/90), 200)
	store, clients := rand.New(rand.NewPCG(m.seed, 3)), rand.New(rand.NewPCG(m.seed, 4))
	var all sync.WaitGroup
	defer all.Wait()
	all.Go(func() {
		inFlight := make(chan struct{}, 48+int(600*m.storeDelay.Seconds()))
		for ctx.Err() == nil {
			inFlight <- struct{}{}
			for wait := time.Until(m.budget.Due(Normal)); wait > 0; wait = time.Until(m.budget.Due(Normal)) {
				m.sleep(wait)
			}
			m.budget.Reserve(Normal, piece)
			latency := m.storeDelay + seconds(0.03*math.Exp(0.81*store.NormFloat64()))
			all.Go(func() {
				time.Sleep(latency)
				m.do(piece)
				m.done.Add(piece)
				m.budget.Count(piece, true)
				<-inFlight
			})
		}
	})
	for ; ctx.Err() == nil; m.sleep(seconds(clients.ExpFloat64() / 90)) {
		sent := time.Now()
		elsewhere := m.peerQueue + seconds(m.peerDelay.Seconds()*clients.ExpFloat64())
		if m.peerWave > 0 {
			elsewhere = seconds(elsewhere.Seconds() * math.Abs(math.Sin(math.Pi*float64(sent.UnixNano()%int64(m.peerWave))/float64(m.peerWave))))
		}
		all.Go(func() {
			time.Sleep(elsewhere)
			m.do(message)
			m.budget.CountClients(int(message))
			m.budget.NoteDelay(message, time.Since(sent)-m.latency-seconds(float64(message)/capacity))
		})
	}
}

// run does the work for a time. It returns the share of the capacity that the work got, and the 99th percentile of the
// time that a small operation would have queued at the resource.
func (m *machine) run(ctx context.Context, w work, length time.Duration, clients bool) (used float64, p99 time.Duration) {
	ctx, stop := context.WithCancel(ctx)
	var working sync.WaitGroup
	defer m.sleep(time.Second) // for the Budget's last timers
	defer working.Wait()
	defer stop()
	m.done.Store(0)
	working.Go(func() { w(m, ctx) })
	var waits []time.Duration
	for end := time.Now().Add(length); time.Now().Before(end); time.Sleep(7 * time.Millisecond) {
		if clients {
			m.budget.NoteClient()
		}
		if time.Until(end) <= length-m.warmUp {
			waits = append(waits, time.Until(m.take(0))-m.latency)
		}
	}
	slices.Sort(waits)
	m.p90 = waits[len(waits)*9/10]
	return float64(m.done.Load()) / m.capacity / length.Seconds(), waits[len(waits)*99/100]
}
