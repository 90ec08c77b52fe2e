package upload

import (
	"context"
	"sync"
	"time"

	"github.com/longshore-db/longshore/internal/base/keys"
)

// A cut may have a write that was under way at its moment, however late that commits. So no read that begins after
// the moment may miss such a write. It waits for the write, and if that takes too long it goes on and fails the cut.

// longestReadWait bounds that wait, counted from the hold.
const longestReadWait = 2 * time.Second

// A write is one that a Gate has admitted.
type write struct {
	shard uint64
	span  keys.Span
	ended chan struct{}
}

// underway is the set of writes that have not ended. The zero value is empty.
type underway struct {
	mu     sync.Mutex
	writes map[*write]struct{}
}

func (u *underway) add(shard uint64, span keys.Span) (end func()) {
	w := &write{shard, span, make(chan struct{})}
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.writes == nil {
		u.writes = map[*write]struct{}{}
	}
	u.writes[w] = struct{}{}
	return func() {
		close(w.ended)
		u.mu.Lock()
		defer u.mu.Unlock()
		delete(u.writes, w)
	}
}

// An awaitedWrite is one that a shard's pairs at a cut's mark may have.
type awaitedWrite struct {
	*write
	pin *pinning
}

// to returns, by shard, the writes to the shards of pins.
func (u *underway) to(pins map[uint64]*pinning) map[uint64][]awaitedWrite {
	u.mu.Lock()
	defer u.mu.Unlock()
	byShard := map[uint64][]awaitedWrite{}
	for w := range u.writes {
		if p := pins[w.shard]; p != nil {
			byShard[w.shard] = append(byShard[w.shard], awaitedWrite{w, p})
		}
	}
	return byShard
}

// holdReads has later reads wait for the writes to the shards of pins that are under way now.
func (g *Gate) holdReads(h *hold, pins map[uint64]*pinning) {
	g.mu.Lock()
	defer g.mu.Unlock()
	h.awaited = g.underway.to(pins)
}

// PassRead returns once a shard's keys in span may be read, or with ctx's error.
func (g *Gate) PassRead(ctx context.Context, shard uint64, span keys.Span) error {
	var awaited []awaitedWrite
	var deadline time.Time
	g.mu.RLock()
	for _, h := range g.holds {
		for _, w := range h.awaited[shard] {
			if w.span.Overlaps(span) && !w.hasEnded() {
				awaited, deadline = append(awaited, w), h.began.Add(longestReadWait)
			}
		}
	}
	g.mu.RUnlock()
	for _, w := range awaited {
		select {
		case <-w.ended:
		case <-time.After(time.Until(deadline)):
			w.pin.overtaken.Store(true)
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

func (w *write) hasEnded() bool {
	select {
	case <-w.ended:
		return true
	default:
		return false
	}
}
