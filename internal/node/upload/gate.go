package upload

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/longshore-db/longshore/internal/base/keys"
)

// longestHold bounds a write's wait, whatever becomes of the coordinator.
const longestHold = 750 * time.Millisecond

// A Gate lets a cut hold back all of a node's new writes for a moment. The zero value is open.
type Gate struct {
	mu       sync.RWMutex
	holds    []*hold // of the cuts that are being taken
	underway underway
}

// A hold is one cut's use of the gate.
type hold struct {
	shut  context.Context // ends when writes may go on
	open  context.CancelFunc
	began time.Time
	pins  map[uint64]*pinning // by shard, from the release on
	// awaited has, by shard, the writes to pinned shards that were under way once the gate was shut.
	awaited map[uint64][]awaitedWrite
}

// Pass admits a write to some of a shard's keys in span, which may be proposed once it returns. It calls admit while no hold can begin.
// After a cut's release, it first proposes that cut's mark, so that the write follows the mark in the log.
// The caller calls end once the write has been applied, or this node's present leadership can no longer apply it.
func (g *Gate) Pass(shard uint64, span keys.Span, admit func()) (end func()) {
	g.mu.RLock()
	defer g.mu.RUnlock()
	for h := g.holding(); h != nil; h = g.holding() {
		g.mu.RUnlock()
		<-h.shut.Done()
		g.mu.RLock()
	}
	admit()
	for _, h := range g.holds {
		if p := h.pins[shard]; p != nil {
			p.proposeMark()
		}
	}
	return g.underway.add(shard, span)
}

// holding returns a hold that has not ended, or nil. The caller holds the lock.
func (g *Gate) holding() *hold {
	for _, h := range g.holds {
		if h.shut.Err() == nil {
			return h
		}
	}
	return nil
}

// hold keeps new writes waiting until release or remove is called, ctx ends, or longestHold has passed.
func (g *Gate) hold(ctx context.Context) *hold {
	h := &hold{began: time.Now()}
	h.shut, h.open = context.WithTimeout(ctx, longestHold)
	g.mu.Lock()
	defer g.mu.Unlock()
	g.holds = append(g.holds, h)
	return h
}

// release lets writes go on, each behind its shard's mark. It returns how long they were held, and whether the
// hold lasted until now. pins must not change afterwards.
func (g *Gate) release(h *hold, pins map[uint64]*pinning) (held time.Duration, lasted bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	defer h.open()
	h.pins = pins
	return min(time.Since(h.began), longestHold), h.shut.Err() == nil
}

func (g *Gate) remove(h *hold) {
	g.mu.Lock()
	defer g.mu.Unlock()
	h.open()
	g.holds = slices.DeleteFunc(g.holds, func(other *hold) bool { return other == h })
}
