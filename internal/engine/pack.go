package engine

import (
	"errors"
	"fmt"
	"io/fs"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Pack is an open handle on one local file that holds backup files side by side. The file stays
// on disk while it has an open handle or any of its files is attached, and is then deleted.
type Pack struct {
	engine *Engine
	file   *packFile
	size   int64
	closed atomic.Bool

	// mu is shared by writes and held exclusively to open, sync or close writer.
	mu     sync.RWMutex
	writer vfs.File // open exactly while there are unsynced writes
	listed bool     // the directory entry is durable
	failed error    // a failed sync; the kernel may have dropped the writes, so it is final
}

// CreatePack starts a pack of size bytes, or fails with ErrDiskFull.
func (e *Engine) CreatePack(size int64) (*Pack, error) {
	if err := e.enter(); err != nil {
		return nil, err
	}
	defer e.leave()
	if err := e.checkRoom(size); err != nil {
		return nil, err
	}
	id := randomID()
	writer, err := e.fs.OpenReadWrite(e.packs.path(id), vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, fmt.Errorf("create a pack: %w", err)
	}
	return &Pack{engine: e, file: e.packs.add(id), size: size, writer: writer}, nil
}

// OpenPack returns a new handle on a pack, or fs.ErrNotExist. Only files that were attached are
// sure to have survived a restart.
func (e *Engine) OpenPack(id uint64) (*Pack, error) {
	if err := e.enter(); err != nil {
		return nil, err
	}
	defer e.leave()
	file := e.packs.hold(id)
	if file == nil {
		return nil, fmt.Errorf("pack %016x: %w", id, fs.ErrNotExist)
	}
	pack := &Pack{engine: e, file: file}
	info, err := e.fs.Stat(e.packs.path(id))
	if err != nil {
		return nil, errors.Join(err, pack.Close())
	}
	pack.size = info.Size()
	return pack, nil
}

// ID names the pack for OpenPack. It is never reused.
func (p *Pack) ID() uint64 { return p.file.id }

// WriteAt writes inside the pack's size. The bytes of an attached file must not change.
func (p *Pack) WriteAt(b []byte, offset int64) (int, error) {
	if offset < 0 || int64(len(b)) > p.size-offset {
		return 0, fmt.Errorf("write of %d bytes at %d is outside a pack of %d", len(b), offset, p.size)
	}
	for {
		p.mu.RLock()
		if p.writer != nil {
			defer p.mu.RUnlock()
			return p.writer.WriteAt(b, offset)
		}
		p.mu.RUnlock()
		if err := p.reopen(); err != nil {
			return 0, err
		}
	}
}

func (p *Pack) reopen() (err error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.closed.Load() {
		return fs.ErrClosed
	}
	if p.writer == nil {
		p.writer, err = p.engine.fs.OpenReadWrite(p.engine.packs.path(p.ID()), vfs.WriteCategoryUnspecified)
	}
	return err
}

// ReadAt reads what has been written, before or after it is attached.
func (p *Pack) ReadAt(b []byte, offset int64) (int, error) {
	if p.closed.Load() {
		return 0, fs.ErrClosed
	}
	return p.engine.packs.readAt(p.ID(), b, offset)
}

// Sync makes the writes so far durable. Attach does so too.
func (p *Pack) Sync() error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.closed.Load() {
		return fs.ErrClosed
	}
	if p.writer != nil {
		p.failed = errors.Join(p.failed, p.writer.SyncData(), p.writer.Close())
		p.writer = nil
	}
	if p.failed == nil && !p.listed {
		p.failed = p.engine.packs.dirSyncs.do()
		p.listed = true
	}
	if p.failed != nil {
		return fmt.Errorf("sync pack %016x: %w", p.ID(), p.failed)
	}
	return nil
}

// Close gives up the handle, which discards a pack that nothing else uses. It may be repeated.
func (p *Pack) Close() (err error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.closed.Swap(true) {
		return nil
	}
	if p.writer != nil {
		err = p.writer.Close()
		p.writer = nil
	}
	if p.engine.enter() == nil { // or the next Sweep finds it
		defer p.engine.leave()
		err = errors.Join(err, p.engine.packs.release(p.file))
		p.engine.janitor.packClosed()
	}
	return err
}
