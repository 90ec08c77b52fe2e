package coordinator

import (
	"sync"
	"time"

	"github.com/longshore-db/longshore/internal/base/parallel"
)

// watchdogStep is the most that one pause of this process counts towards a node's silence.
const watchdogStep = time.Second

// A watchdog calls expire once it has been armed for silence. It counts its own steps and not the clock's
// time, so that a leader that was paused or starved does not take every node for dead.
type watchdog struct {
	expire func()

	mu    sync.Mutex
	timer *time.Timer
	left  time.Duration // zero unless it is armed
}

func (w *watchdog) arm() {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.left = silence; w.timer == nil {
		w.timer = time.AfterFunc(watchdogStep, w.step)
	} else {
		w.timer.Reset(watchdogStep)
	}
}

// disarm may be called only after arm.
func (w *watchdog) disarm() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.left = 0
	w.timer.Stop()
}

func (w *watchdog) step() {
	parallel.Yield()
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.left <= 0 {
		return
	}
	if w.left -= watchdogStep; w.left > 0 {
		w.timer.Reset(watchdogStep)
	} else {
		w.expire()
	}
}
