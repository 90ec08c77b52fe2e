package engine

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// packWriter writes and syncs one pack file. It creates the file on the first write, and has a
// descriptor only while there are unsynced writes.
type packWriter struct {
	store *packStore
	path  string

	mu   sync.RWMutex // shared by writes; held exclusively to set or take file
	file vfs.File

	syncs  batcher[struct{}]
	listed bool // the directory entry is durable; guarded by syncs
	// failure is the first failed sync. It is final, since the kernel may have dropped the writes.
	failure atomic.Pointer[error]
}

func newPackWriter(store *packStore, path string) *packWriter {
	w := &packWriter{store: store, path: path}
	w.syncs.run = func([]struct{}) error { return w.syncNow() }
	return w
}

func (w *packWriter) WriteAt(b []byte, offset int64) (int, error) {
	for {
		w.mu.RLock()
		if w.file != nil {
			defer w.mu.RUnlock()
			return w.file.WriteAt(b, offset)
		}
		w.mu.RUnlock()
		if err := w.open(); err != nil {
			return 0, err
		}
	}
}

func (w *packWriter) open() error {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.file != nil {
		return nil
	}
	file, err := w.store.openForWriting(w.path)
	if err == nil {
		w.file = file
	}
	return err
}

// take returns the descriptor, or nil, once the writes in progress have ended.
func (w *packWriter) take() vfs.File {
	w.mu.Lock()
	defer w.mu.Unlock()
	file := w.file
	w.file = nil
	return file
}

// Sync makes the writes that have returned durable. Later ones do not wait for it.
func (w *packWriter) Sync() error { return w.syncs.do() }

func (w *packWriter) syncNow() error {
	if file := w.take(); file != nil {
		err := errors.Join(file.SyncData(), file.Close())
		if err == nil && !w.listed {
			err, w.listed = w.store.dirSyncs.do(), true
		}
		if err != nil {
			w.failure.CompareAndSwap(nil, new(fmt.Errorf("sync %s: %w", w.path, err)))
		}
	}
	if failure := w.failure.Load(); failure != nil {
		return *failure
	}
	return nil
}

// abandon gives up on the unsynced writes.
func (w *packWriter) abandon() {
	if file := w.take(); file != nil {
		_ = file.Close() // nobody wants them
	}
}
