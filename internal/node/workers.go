package node

import (
	"sync"
	"time"

	"github.com/longshore-db/longshore/internal/base/parallel"
)

// workers runs a function for a shard whenever it is kicked: one call at a time
// for each shard, and all shards side by side, so that their syncs are shared.
// An idle shard has no goroutine.
type workers struct {
	// run returns how soon it wants to run again unasked, or 0.
	run func(shard uint64) time.Duration

	mu               sync.Mutex
	started, stopped bool
	again            map[uint64]bool // holds the running shards; true if kicked since the call began
	timers           map[uint64]*time.Timer
	running          sync.WaitGroup
}

func newWorkers(run func(shard uint64) time.Duration) *workers {
	return &workers{run: run, again: map[uint64]bool{}, timers: map[uint64]*time.Timer{}}
}

// start ends the time in which kicks are ignored.
func (w *workers) start() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.started = true
}

// kick makes sure that a call for shard begins after now. It does not block.
func (w *workers) kick(shard uint64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if !w.started || w.stopped {
		return
	}
	_, running := w.again[shard]
	w.again[shard] = running
	if running {
		return
	}
	if timer := w.timers[shard]; timer != nil {
		timer.Stop()
		delete(w.timers, shard)
	}
	w.running.Go(func() {
		parallel.GrowStack()
		for w.finish(shard, w.run(shard)) {
		}
	})
}

func (w *workers) finish(shard uint64, retry time.Duration) (again bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.again[shard] && !w.stopped {
		w.again[shard] = false
		return true
	}
	delete(w.again, shard)
	if retry > 0 && !w.stopped {
		w.timers[shard] = time.AfterFunc(retry, func() { w.kick(shard) })
	}
	return false
}

// stop waits for the calls in progress, and starts no more.
func (w *workers) stop() {
	w.mu.Lock()
	w.stopped = true
	for _, timer := range w.timers {
		timer.Stop()
	}
	w.mu.Unlock()
	w.running.Wait()
}
