package engine

import (
	"errors"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

const (
	// janitorDelay lets one pass, which looks at every file, serve many changes.
	janitorDelay = 2 * time.Second
	// janitorRest times a pass's length goes by before the next, so that its share of the CPU is
	// bounded however many files there are.
	janitorRest  = 20
	janitorRetry = time.Minute
)

// janitor gives disk space back. It runs a little after something was removed, and seldom when idle.
type janitor struct {
	engine   *Engine
	working  sync.Mutex  // held by a pass
	recalled atomic.Bool // recallDeletions has run
	reminded atomic.Bool // a call of remind has yet to take effect

	mu     sync.Mutex
	active bool          // between Sweep and Close
	timer  *time.Timer   // set while a pass is due
	rest   time.Duration // owed for the last pass
	// replaced holds the files that rewrites have made needless, until they have left the disk.
	replaced []backing
	removed  bool // data was removed since the last pass
}

func newJanitor(e *Engine) *janitor { return &janitor{engine: e} }

func (j *janitor) start() {
	j.mu.Lock()
	j.active = true
	j.mu.Unlock()
	j.dataRemoved()
}

func (j *janitor) stop() {
	j.mu.Lock()
	defer j.mu.Unlock()
	j.active = false
	if j.timer != nil {
		j.timer.Stop()
	}
}

func (j *janitor) dataRemoved() { j.schedule(true) }
func (j *janitor) wake()        { j.schedule(false) }

// remind asks for a pass after janitorRetry.
func (j *janitor) remind() {
	if !j.reminded.Swap(true) {
		time.AfterFunc(janitorRetry, func() {
			j.reminded.Store(false)
			j.wake()
		})
	}
}

// tableDeleted is Pebble's hook for a file that it no longer uses.
func (j *janitor) tableDeleted(info pebble.TableDeleteInfo) {
	j.mu.Lock()
	awaited := len(j.replaced) > 0
	j.mu.Unlock()
	if awaited || strings.HasPrefix(info.Path, "remote-") {
		j.dataRemoved()
	}
}

func (j *janitor) schedule(removed bool) {
	j.mu.Lock()
	defer j.mu.Unlock()
	j.removed = j.removed || removed
	if j.active && j.timer == nil {
		j.timer = time.AfterFunc(max(janitorDelay, j.rest), j.run)
	}
}

func (j *janitor) run() {
	j.working.Lock()
	defer j.working.Unlock()
	j.mu.Lock()
	removed := j.removed
	j.timer, j.removed = nil, false
	j.mu.Unlock()
	began := time.Now()
	err := j.engine.tidy(removed)
	j.mu.Lock()
	if !removed && !j.removed { // a pass that rewrites is paid for by the space that it frees
		j.rest = min(janitorRest*time.Since(began), janitorRetry)
	}
	j.mu.Unlock()
	if err != nil && !errors.Is(err, ErrClosed) {
		j.engine.log.Warn("could not give disk space back", "error", err.Error())
		time.AfterFunc(janitorRetry, j.dataRemoved)
	}
}

// tidy deletes unused packs, rewrites the live parts of wasteful files if asked, and frees the space of deleted pairs.
func (e *Engine) tidy(rewrite bool) error {
	if err := e.enter(); err != nil {
		return err
	}
	defer e.leave()
	e.shedBaselines()
	failures := errors.Join(e.packs.deleteUnused(e.data), e.deleteUnreachable())
	if rewrite {
		failures = errors.Join(failures, e.rewriteWasteful())
	}
	return errors.Join(failures, e.reclaim())
}

// lookAgain makes the next pass, whatever starts it, look for wasteful files.
func (j *janitor) lookAgain() {
	j.mu.Lock()
	defer j.mu.Unlock()
	j.removed = true
}
