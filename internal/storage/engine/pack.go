package engine

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"sort"
	"sync"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sync/errgroup"

	"github.com/longshore-db/longshore/internal/storage/space"
)

// Pack is local room for backup files, side by side. Its bytes stay on disk while it is open or
// any of its files is attached.
//
// It is made of parts, each in a file of its own unless it is small, because the kernel has writers
// to one file take turns. No read, write or backup file crosses from one part into the next.
type Pack struct {
	engine *Engine
	parts  []packPart // in order; at least one
	size   int64
	limit  space.Limit // that it was created within
	// unwritten is the pack's part of Engine.promised. Bytes that are written twice can make it negative.
	unwritten atomic.Int64

	rank     atomic.Int32   // its budget.Class
	flushing sync.WaitGroup // chunks on their way to the disk

	mu     sync.RWMutex // shared by every use, so that Close waits for them
	closed bool
}

// packPart holds a pack's bytes from start up to end.
type packPart struct {
	start, end int64
	file       *packFile
	base       int64 // the part's place in file
	chunks     *chunks
	// allocated gives the part its blocks at the first call, and reports whether it has them. The file system then counts them.
	allocated func() bool
	// Only a part with a file of its own has slots. gathers readies the file for them at the first call, and reports whether it could.
	slots   *slots
	gathers func() bool
}

// CreatePack starts a pack with parts of the given sizes, and sets room aside for it. It fails with
// ErrDiskFull if that would take the disk past limit.
func (e *Engine) CreatePack(limit space.Limit, parts ...int64) (*Pack, error) {
	if err := e.enter(); err != nil {
		return nil, err
	}
	defer e.leave()
	if len(parts) == 0 {
		parts = []int64{0}
	}
	p := &Pack{engine: e, limit: limit, parts: make([]packPart, len(parts))}
	for i, size := range parts {
		if size < 0 {
			return nil, fmt.Errorf("a pack cannot have %d bytes", size)
		}
		p.parts[i] = packPart{start: p.size, end: p.size + size, chunks: e.newChunks()}
		p.size += size
	}
	if err := e.promise(p.size, limit); err != nil {
		return nil, err
	}
	p.unwritten.Store(p.size)
	for i, size := range parts {
		part := &p.parts[i]
		part.file, part.base = e.packs.allocate(size)
		part.allocated = sync.OnceValue(func() bool { return p.allocate(part) })
		// A direct write that lengthens its file keeps all others waiting.
		part.gathers = sync.OnceValue(func() bool { return part.allocated() && part.file.writer.lengthen(inSectors(size)) })
		if size >= leastAllocated {
			part.slots = &slots{touched: map[int64]*slot{}}
		}
	}
	return p, nil
}

// partAt returns the part that holds offset, or else the nearest one.
func (p *Pack) partAt(offset int64) *packPart {
	return &p.parts[sort.Search(len(p.parts)-1, func(i int) bool { return offset < p.parts[i].end })]
}

// locate returns the file that holds size bytes at offset, and their place in it.
func (p *Pack) locate(offset, size int64) (*packFile, int64, error) {
	part := p.partAt(offset)
	if offset < 0 || size > part.end-offset {
		return nil, 0, fmt.Errorf("%d bytes at %d are outside the part from %d to %d of a pack", size, offset, part.start, part.end)
	}
	return part.file, part.base + offset - part.start, nil
}

// account gives back the room that was set aside for up to size bytes.
func (p *Pack) account(size int64) {
	before := p.unwritten.Add(-size) + size
	p.engine.promised.Add(-min(size, max(before, 0)))
}

// OnDisk returns how many of the pack's bytes the file system counts as used. A large part counts whole from its first write.
func (p *Pack) OnDisk() int64 { return p.size - max(p.unwritten.Load(), 0) }

// whileOpen runs use while the pack cannot be closed.
func (p *Pack) whileOpen(use func() error) error {
	p.mu.RLock()
	defer p.mu.RUnlock()
	if p.closed {
		return fs.ErrClosed
	}
	return use()
}

// WriteAt writes inside one part. The bytes of an attached file must not change.
func (p *Pack) WriteAt(b []byte, offset int64) (n int, err error) {
	if _, _, err := p.locate(offset, int64(len(b))); err != nil {
		return 0, err
	}
	part := p.partAt(offset)
	p.engine.packs.tails.forget(part.file.id, offset-part.start, int64(len(b)))
	return p.bySlot(part, b, offset-part.start, func(b []byte, at int64) (int, error) {
		if part.slots != nil && p.fillSlot(part, at, int64(len(b)), true, func(room []byte) int { return copy(room, b) }) {
			return len(b), nil
		}
		return p.writeCached(part, b, at)
	})
}

// bySlot reads or writes the bytes at an offset in a part while the pack is open, with one call of access for each slot.
func (p *Pack) bySlot(part *packPart, b []byte, at int64, access func([]byte, int64) (int, error)) (n int, err error) {
	err = p.whileOpen(func() error {
		for {
			piece, from := b[n:], at+int64(n)
			if part.slots != nil {
				piece = piece[:min(int64(len(piece)), slotSize-from%slotSize)]
			}
			done, err := access(piece, from)
			if n += done; err != nil || n == len(b) {
				return err
			}
		}
	})
	return n, err
}

// writeCached writes at an offset in a part, through the page cache.
func (p *Pack) writeCached(part *packPart, b []byte, at int64) (int, error) {
	allocated := part.allocated()
	if allocated {
		p.engine.packs.recycle(int64(len(b)))
		part.slots.cached.Add(int64(len(b)))
	}
	n, err := part.file.writer.WriteAt(b, part.base+at)
	if !allocated {
		p.account(int64(n))
	}
	p.writeBack(part, part.start+at, int64(n))
	return n, err
}

// leastAllocated is the size of the smallest part that is worth a call of allocate.
const leastAllocated = 2 << 20

// allocate gives a large part all its blocks, and reports whether it could. Otherwise the file system
// would set each block aside as it is written to the page cache, which adds a third to that write's cost.
func (p *Pack) allocate(part *packPart) bool {
	size := part.end - part.start
	if size < leastAllocated || !part.file.writer.allocate(size) {
		return false
	}
	p.account(size)
	return true
}

// No disk has a larger sector.
const sector = 4 << 10

// WriteCold is WriteAt for bytes that will not be read soon. Where they are aligned it bypasses the page
// cache, which saves a copy and evicts nothing. The kernel keeps that coherent with its cache only
// while nothing else reads or writes the same part, which must not be one that Gather is used on.
func (p *Pack) WriteCold(b []byte, offset int64) (n int, err error) {
	const block = 64 << 10 // no file system's is larger
	file, at, err := p.locate(offset, int64(len(b)))
	whole := len(b) - len(b)%block
	if err != nil || whole == 0 || at%block != 0 || uintptr(unsafe.Pointer(&b[0]))%sector != 0 {
		return p.WriteAt(b, offset)
	}
	err = p.whileOpen(func() error {
		part := p.partAt(offset)
		allocated := part.allocated()
		for n < whole && err == nil {
			var written int
			chunk := b[n:min(n+int(part.chunks.size), whole)]
			p.engine.budget.Compute(p.context(), int64(len(chunk)))
			end := p.engine.budget.Begin(p.context(), int64(len(chunk)))
			written, err = file.writer.writeDirect(chunk, at+int64(n))
			end()
			n += written
		}
		if !allocated {
			p.account(int64(n))
		}
		return err
	})
	if err != nil || n == len(b) {
		return n, err
	}
	rest, err := p.WriteAt(b[n:], offset+int64(n))
	return n + rest, err
}

// ReadAt reads what has been written to one part, before or after it is attached. It is for background work.
func (p *Pack) ReadAt(b []byte, offset int64) (n int, err error) {
	if offset < 0 || offset > p.size {
		return 0, fmt.Errorf("a read at %d is outside a pack of %d", offset, p.size)
	}
	inside := b[:min(int64(len(b)), p.size-offset)]
	if _, _, err := p.locate(offset, int64(len(inside))); err != nil {
		return 0, err
	}
	p.engine.budget.Compute(p.context(), int64(len(inside)))
	part := p.partAt(offset)
	n, err = p.bySlot(part, inside, offset-part.start, func(b []byte, at int64) (int, error) {
		if part.slots != nil && part.slots.readSlot(b, at) {
			return len(b), nil
		}
		return p.engine.packs.readAt(part.file.id, b, part.base+at)
	})
	if err == nil && n < len(b) {
		err = io.EOF
	}
	return n, err
}

// Sync makes the writes so far durable. Attach does so too.
func (p *Pack) Sync() error { return p.whileOpen(p.sync) }

// sync syncs the parts together, so that they share the file system's commits.
func (p *Pack) sync() error {
	if err := p.spill(); err != nil {
		return err
	}
	var others errgroup.Group
	for _, part := range p.parts[1:] {
		others.Go(part.file.writer.Sync)
	}
	return errors.Join(p.parts[0].file.writer.Sync(), others.Wait())
}

// Close discards whatever of the pack is not attached. It may be repeated.
func (p *Pack) Close() (err error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.closed {
		return nil
	}
	p.closed = true
	p.flushing.Wait()
	p.eachSlot(p.dropSlot)
	p.Cool()
	p.account(p.size)
	defer p.engine.janitor.wake()
	for _, part := range p.parts {
		p.engine.packs.tails.close(part.file.id)
		err = errors.Join(err, p.engine.packs.release(part.file))
	}
	return err
}
