package replication

import (
	"sync"

	"github.com/cockroachdb/pebble/v2"
)

// In beats.
const (
	stalledAfter = 8 // a log write that takes longer marks the host as stalled
	probeAfter   = 2 // an Apply that takes longer has the disk tested
)

// waits counts calls in progress, by the beat at which they began.
type waits struct {
	mu    sync.Mutex
	began map[int64]int
}

// watch runs f, and lets the host notice if it does not return.
func (h *Host) watch(w *waits, f func()) {
	beat := h.beats.Load()
	w.add(beat, 1)
	defer w.add(beat, -1)
	f()
}

func (w *waits) add(beat int64, n int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.began[beat] += n; w.began[beat] == 0 {
		delete(w.began, beat)
	}
}

func (w *waits) longest(now int64) (beats int64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for beat := range w.began {
		beats = max(beats, now-beat)
	}
	return beats
}

// judgeDisk decides whether the disk is stalled. A slow Apply may be waiting for
// something else, so it counts only by way of a test write.
func (h *Host) judgeDisk(now int64) {
	h.stalled.Store(h.writes.longest(now) > stalledAfter)
	if h.applies.longest(now) > probeAfter && h.probing.CompareAndSwap(false, true) {
		h.running.Go(func() {
			defer h.probing.Store(false)
			// Only the time matters here. Replicas meet any error in their own writes.
			h.watch(&h.writes, func() { _ = h.config.DB.LogData(nil, pebble.Sync) })
		})
	}
}
