package engine

import (
	"fmt"
	"io"
	"io/fs"
	"sync"
)

// Pack is local room for backup files, side by side. Its bytes stay on disk while it is open or
// any of its files is attached.
type Pack struct {
	engine     *Engine
	file       *packFile // which small packs share
	base, size int64     // the pack's place in file

	mu     sync.RWMutex // shared by every use, so that Close waits for them
	closed bool
}

// CreatePack starts a pack of size bytes, or fails with ErrDiskFull.
func (e *Engine) CreatePack(size int64) (*Pack, error) {
	if err := e.enter(); err != nil {
		return nil, err
	}
	defer e.leave()
	if size < 0 {
		return nil, fmt.Errorf("a pack cannot have %d bytes", size)
	}
	if err := e.checkRoom(size); err != nil {
		return nil, err
	}
	file, base := e.packs.allocate(size)
	return &Pack{engine: e, file: file, base: base, size: size}, nil
}

// whileOpen runs use while the pack cannot be closed.
func (p *Pack) whileOpen(use func() error) error {
	p.mu.RLock()
	defer p.mu.RUnlock()
	if p.closed {
		return fs.ErrClosed
	}
	return use()
}

// WriteAt writes inside the pack's size. The bytes of an attached file must not change.
func (p *Pack) WriteAt(b []byte, offset int64) (n int, err error) {
	if offset < 0 || int64(len(b)) > p.size-offset {
		return 0, fmt.Errorf("a write of %d bytes at %d is outside a pack of %d", len(b), offset, p.size)
	}
	err = p.whileOpen(func() error {
		n, err = p.file.writer.WriteAt(b, p.base+offset)
		return err
	})
	return n, err
}

// ReadAt reads what has been written, before or after it is attached.
func (p *Pack) ReadAt(b []byte, offset int64) (n int, err error) {
	if offset < 0 || offset > p.size {
		return 0, fmt.Errorf("a read at %d is outside a pack of %d", offset, p.size)
	}
	inside := b[:min(int64(len(b)), p.size-offset)]
	err = p.whileOpen(func() error {
		n, err = p.engine.packs.readAt(p.file.id, inside, p.base+offset)
		return err
	})
	if err == nil && n < len(b) {
		err = io.EOF
	}
	return n, err
}

// Sync makes the writes so far durable. Attach does so too.
func (p *Pack) Sync() error { return p.whileOpen(p.file.writer.Sync) }

// Close discards whatever of the pack is not attached. It may be repeated.
func (p *Pack) Close() error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.closed {
		return nil
	}
	p.closed = true
	defer p.engine.janitor.packClosed()
	return p.engine.packs.release(p.file)
}
