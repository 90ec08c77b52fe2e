package engine

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// packWriter writes and syncs one pack file. It creates the file on the first write, and has a
// descriptor only while there are unsynced writes.
type packWriter struct {
	store *packStore
	path  string

	mu   sync.RWMutex // shared by writes; held exclusively to set or take the descriptors
	file vfs.File
	// direct bypasses the page cache. It is set only while file is, whose sync covers its writes too.
	direct vfs.File

	syncs batcher[struct{}]
	// listedBy is the number of the first sync of the folder that begins after the file was created. It is set once, before file.
	listedBy int64
	// failure is the first failed sync, or I/O error of a write. It is final, since the kernel may have dropped the writes.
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
			return w.wrote(w.file.WriteAt(b, offset))
		}
		w.mu.RUnlock()
		if err := w.open(false); err != nil {
			return 0, err
		}
	}
}

// writeDirect is WriteAt past the page cache, for aligned bytes.
func (w *packWriter) writeDirect(b []byte, offset int64) (int, error) {
	for {
		w.mu.RLock()
		if w.direct != nil {
			defer w.mu.RUnlock()
			return w.wrote(w.direct.WriteAt(b, offset))
		}
		w.mu.RUnlock()
		if err := w.open(true); err != nil {
			return 0, err
		}
	}
}

// allocate reports whether the file system has given blocks to the first size bytes of the file. A write reports what is wrong otherwise.
func (w *packWriter) allocate(size int64) bool { return w.resize(allocateBlocks, size) }

// lengthen is allocate that also makes the file that long.
func (w *packWriter) lengthen(size int64) bool { return w.resize(lengthenFile, size) }

func (w *packWriter) resize(call func(fd uintptr, size int64) bool, size int64) bool {
	if w.open(false) != nil {
		return false
	}
	w.mu.RLock()
	defer w.mu.RUnlock()
	return w.file != nil && call(w.file.Fd(), size)
}

// wrote passes on the result of a write. A network file system may use that to report that it has lost earlier ones.
func (w *packWriter) wrote(n int, err error) (int, error) {
	if errors.Is(err, syscall.EIO) {
		w.fail(err)
	}
	return n, err
}

// flush writes a range to the disk and waits for it, unless a sync has taken that over.
func (w *packWriter) flush(offset, length int64) {
	w.mu.RLock()
	defer w.mu.RUnlock()
	if w.file == nil {
		return
	}
	// The kernel reports a failed write only once, so the final sync would not see it again.
	if err := flushRange(w.file, offset, length); err != nil {
		w.fail(err)
	}
}

func (w *packWriter) fail(err error) {
	w.failure.CompareAndSwap(nil, new(fmt.Errorf("sync %s: %w", w.path, err)))
}

func (w *packWriter) open(direct bool) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.file == nil {
		file, err := w.store.openForWriting(w.path)
		if err != nil {
			return err
		}
		if w.listedBy == 0 {
			w.listedBy = w.store.dirSyncsBegun.Load() + 1
		}
		w.file = file
	}
	if direct && w.direct == nil {
		file, err := w.store.openForWriting(w.path)
		if err != nil {
			return err
		}
		bypassCache(file.Fd())
		w.direct = file
	}
	return nil
}

// take returns the descriptor, or nil, once the writes in progress have ended.
func (w *packWriter) take() vfs.File {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.direct != nil {
		if err := w.direct.Close(); err != nil {
			w.fail(err)
		}
	}
	file := w.file
	w.file, w.direct = nil, nil
	return file
}

// Sync makes the writes that have returned durable. Later ones do not wait for it.
func (w *packWriter) Sync() error { return w.syncs.do() }

func (w *packWriter) syncNow() error {
	if file := w.take(); file != nil {
		err := errors.Join(file.SyncData(), file.Close())
		if err == nil && w.store.lastDirSync.Load() < w.listedBy {
			err = w.store.dirSyncs.do()
		}
		if err != nil {
			w.fail(err)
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
