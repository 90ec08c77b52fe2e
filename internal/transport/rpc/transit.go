package rpc

import (
	"container/list"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
)

const (
	// leastFlow is what connections must together carry during a watch for their messages to be left alone. Room
	// that turns over so fast is short because the node is busy, and evictions would only waste its link.
	leastFlow = 8 << 20
	// leastFreed is the room that an eviction leaves at least, so that many modest calls need not go one by one.
	leastFreed = 1 << 20
)

// A transit is room for messages on their way, which take as long as their callers like. So a call that finds no room
// starts a watch of about two seconds. If the messages that outlast it leave too little for that call, some are evicted.
//
// No call needs over half of the room. So the connection that has waited longest is not evicted while it keeps
// to its share, which is the other half, and even the slowest clients finish one after another.
type transit struct {
	*semaphore.Weighted
	size int64

	mu       sync.Mutex
	messages list.List // of *message, oldest first
	tracked  uint64    // how many messages there have been
	held     int64     // by the messages, which may have taken no room
	wanted   int64     // the most that a call has lacked during the present watch; zero if there is none
}

// A message holds room in a transit.
type message struct {
	size    int64
	traffic *traffic // its connection's
	evict   func()   // makes it give the room back soon
	serial  uint64
}

// traffic follows what an accepted connection carries.
type traffic struct {
	received, sent atomic.Int64 // bytes
	smallReplies   atomic.Int64
	arrivals       arrivals
	evict          func() // closes the connection, and logs why
}

func (c *traffic) total() int64 { return c.received.Load() + c.sent.Load() }

func newTransit(size int64) *transit {
	return &transit{Weighted: semaphore.NewWeighted(size), size: size}
}

func (t *transit) newHold() hold { return hold{of: t.Weighted, transit: t} }

// track makes a message liable to eviction until forget is called.
func (t *transit) track(m message) (forget func()) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.tracked++
	t.held += m.size
	m.serial = t.tracked
	place := t.messages.PushBack(&m)
	return func() {
		t.mu.Lock()
		defer t.mu.Unlock()
		t.messages.Remove(place)
		t.held -= m.size
	}
}

// want notes that a call has found no room for n bytes.
func (t *transit) want(n int64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.wanted == 0 {
		go t.watch(t.tracked)
	}
	t.wanted = max(t.wanted, n, leastFreed)
}

// watch follows the messages up to a serial number. Like Pool.Watch, it counts ticks, so that a node that was paused blames nobody.
func (t *transit) watch(last uint64) {
	before := map[*traffic]int64{}
	for _, m := range t.upTo(last) {
		before[m.traffic] = m.traffic.total()
	}
	for range ticksToQuit {
		time.Sleep(watchTick)
	}
	t.mu.Lock()
	spared, overfull := t.size-t.wanted, t.held > t.size
	t.wanted = 0
	t.mu.Unlock()
	for _, m := range toEvict(t.upTo(last), spared, func(c *traffic) int64 { return c.total() - before[c] }) {
		m.evict()
	}
	if overfull { // perhaps with messages that this watch did not follow
		t.want(leastFreed)
	}
}

func (t *transit) upTo(last uint64) (messages []*message) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for e := t.messages.Front(); e != nil && e.Value.(*message).serial <= last; e = e.Next() {
		messages = append(messages, e.Value.(*message))
	}
	return messages
}

// toEvict chooses among the messages that have outlasted a watch, oldest first, so that the rest hold at most spared bytes.
// Those of one connection rank with its oldest, since evicting a reply ends them all.
func toEvict(lingering []*message, spared int64, carried func(*traffic) int64) []*message {
	rank, flow := map[*traffic]int{}, int64(0)
	for i, m := range lingering {
		if _, seen := rank[m.traffic]; !seen {
			rank[m.traffic], flow = i, flow+carried(m.traffic)
		}
	}
	if flow >= leastFlow {
		return nil
	}
	slices.SortStableFunc(lingering, func(a, b *message) int { return rank[a.traffic] - rank[b.traffic] })
	for i, m := range lingering {
		if spared -= m.size; spared < 0 {
			return lingering[i:]
		}
	}
	return nil
}
