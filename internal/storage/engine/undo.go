package engine

import (
	"context"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/base/parallel"
)

// A table is closed while its rollback is written, so the disk's other work stands back. Compactions would take over a third of it.
const (
	// A run of such writes ends with a gap of undoGap. One that level 0 has stalled therefore ends too.
	undoGap = 500 * time.Millisecond
	// mostHeldFlushes bounds how far a run lets level 0 grow, and so slows the other tables' reads.
	mostHeldFlushes = 48
)

// undoRun follows the latest run of calls of [Lease.Undo].
type undoRun struct {
	mu      sync.Mutex
	last    time.Time
	flushes int // of the data, since it began
}

func (u *undoRun) noteWrite() {
	u.mu.Lock()
	defer u.mu.Unlock()
	if time.Since(u.last) >= undoGap {
		u.flushes = 0
	}
	u.last = time.Now()
}

func (u *undoRun) noteFlush() {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.flushes++
}

// holds reports whether the run goes on, and whether compactions are still to wait for it.
func (u *undoRun) holds() (reads, compactions bool) {
	u.mu.Lock()
	defer u.mu.Unlock()
	on := time.Since(u.last) < undoGap
	return on, on && u.flushes < mostHeldFlushes
}

// Undo is Write for a rollback. Its keys have mostly been written before, so it looks for what it deletes above the attached files first.
func (l *Lease) Undo(writes ...keys.Write) error {
	l.engine.undo.noteWrite()
	l.startBaselines()
	known := map[string]oldValue{}
	for _, w := range writes {
		if !w.Delete {
			continue
		} else if value, found, err := l.get(w.Key, true, l.engine.deleteTurns); err == nil {
			known[string(w.Key)] = oldValue{len(value), found}
		}
	}
	return l.write(writes, known)
}

// AwaitUndo returns once no rollback is being written, or ctx has ended.
func (d *Disk) AwaitUndo(ctx context.Context) {
	for on, _ := d.undo.holds(); on && parallel.Sleep(ctx, undoGap/5); {
		on, _ = d.undo.holds()
	}
}

// deferredFile is a table from a compaction of the data.
type deferredFile struct {
	vfs.File
	disk *Disk
}

func (f deferredFile) Write(p []byte) (int, error) {
	for _, held := f.disk.undo.holds(); held && f.disk.pause(undoGap/5); {
		_, held = f.disk.undo.holds()
	}
	return f.File.Write(p)
}
