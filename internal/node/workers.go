package node

import (
	"slices"
	"sync"
	"time"

	"github.com/longshore-db/longshore/internal/base/parallel"
)

// mostWorkers is enough for syncs to be shared. Each has a stack of 16 KiB or more, and a new session kicks every shard.
const mostWorkers = 1024

// workers runs a function for a shard whenever it is kicked: one call at a time
// for each shard, and many shards side by side, so that their syncs are shared.
// An idle shard has no goroutine.
type workers struct {
	// run returns how soon it wants to run again unasked, or 0.
	run func(shard uint64) time.Duration

	mu               sync.Mutex
	started, stopped bool
	again            map[uint64]bool // holds the running and the queued shards; true if kicked since the call began
	queue            []uint64        // the shards that wait for a goroutine
	goroutines       int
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
	w.queue = append(w.queue, shard)
	if w.goroutines < mostWorkers {
		w.goroutines++
		w.running.Go(w.work)
	}
}

// kickAll kicks the shards in the background, a few at a time, so that the node's other work never waits for more than those.
func (w *workers) kickAll(shards []uint64) {
	const atOnce = 16
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.stopped {
		return
	}
	w.running.Go(func() {
		for few := range slices.Chunk(shards, atOnce) {
			for _, shard := range few {
				w.kick(shard)
			}
			parallel.Yield()
		}
	})
}

func (w *workers) work() {
	for shard, ok := w.next(); ok; shard, ok = w.next() {
		parallel.GrowStack()
		w.finish(shard, w.run(shard))
	}
}

// next takes a shard from the queue. If there is none, the calling goroutine must end.
func (w *workers) next() (shard uint64, ok bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if len(w.queue) == 0 || w.stopped {
		w.queue = nil
		w.goroutines--
		return 0, false
	}
	shard, w.queue = w.queue[0], w.queue[1:]
	w.again[shard] = false
	return shard, true
}

func (w *workers) finish(shard uint64, retry time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.again[shard] && !w.stopped {
		w.queue = append(w.queue, shard)
		return
	}
	delete(w.again, shard)
	if retry > 0 && !w.stopped {
		w.timers[shard] = time.AfterFunc(retry, func() { w.kick(shard) })
	}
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
