package coordinator

import (
	"sync"
	"time"

	"github.com/longshore-db/longshore/internal/base/parallel"
)

// watchdogStep is the most that one pause of this process counts towards a node's silence.
const watchdogStep = time.Second

// A watchdog calls expire once it has been armed for silence and the slack. It counts its own steps and not the clock's
// time, so that a leader that was paused or starved does not take every node for dead.
type watchdog struct {
	expire func()
	slack  func() time.Duration

	mu    sync.Mutex
	timer *time.Timer
	armed bool
	quiet time.Duration // since it was armed
}

func (w *watchdog) arm() {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.armed, w.quiet = true, 0; w.timer == nil {
		w.timer = time.AfterFunc(watchdogStep, w.step)
	} else {
		w.timer.Reset(watchdogStep)
	}
}

// disarm may be called only after arm.
func (w *watchdog) disarm() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.armed = false
	w.timer.Stop()
}

func (w *watchdog) step() {
	parallel.Yield()
	w.mu.Lock()
	defer w.mu.Unlock()
	if !w.armed {
		return
	}
	if w.quiet += watchdogStep; w.quiet < silence+w.slack() {
		w.timer.Reset(watchdogStep)
	} else {
		w.expire()
	}
}
