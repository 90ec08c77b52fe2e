package engine

import (
	"context"
	"sync"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/longshore-db/longshore/internal/pace/budget"
)

// chunkSize is the unit in which bulk data goes from the page cache to the disk. Left to a final sync, it
// would arrive in one burst, and every log write would wait behind it. Chunks are large enough for disks that
// limit operations, and small enough that one does not hold up a log's sync for long.
const chunkSize = 512 << 10

// Budget returns the budget that paces background work at the disk. Packs, staged tables and walks over a View use it by themselves.
func (d *Disk) Budget() *budget.Budget { return &d.budget }

// deviceReads returns how many bytes the process has read from disks, and not from the page cache.
func deviceReads() int64 {
	const sector = 512
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // fails only for a bad argument
	return usage.Inblock * sector
}

// chunks counts the bytes written to each chunk of a pack's part, in whatever order they come. Only whole
// chunks are written back, so that small files and interleaved ranges still reach the disk as large writes.
type chunks struct {
	size int64 // of each

	mu      sync.Mutex
	partial map[int64]int64 // bytes written, by offset
}

// newChunks returns the chunks of a new part. With no client to hold up they are twice as large, which halves the
// operations. At a fast disk they are larger still, since each costs a thread's sleep.
func (d *Disk) newChunks() *chunks {
	const most, fewestInWindow = 8 * chunkSize, 3
	if d.budget.HasClients() {
		return &chunks{size: chunkSize}
	}
	size := int64(2 * chunkSize)
	for size < most && 2*size*fewestInWindow <= d.budget.Window() {
		size *= 2
	}
	return &chunks{size: size}
}

// add notes a write to a part of the given size, and returns the offsets of the chunks that it completes.
func (c *chunks) add(offset, length, size int64) (complete []int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.partial == nil {
		c.partial = map[int64]int64{}
	}
	for start := offset - offset%c.size; start < offset+length; start += c.size {
		end := min(start+c.size, size)
		if c.partial[start] += min(end, offset+length) - max(start, offset); c.partial[start] >= end-start {
			delete(c.partial, start)
			complete = append(complete, start)
		}
	}
	return complete
}

// writeBack hands the disk the chunks of a part that a write has completed. It waits for its turn in the
// budget, so a slow disk slows the writer, but not for the disk itself.
func (p *Pack) writeBack(part *packPart, offset, length int64) {
	size := part.end - part.start
	if size <= smallPack { // it shares a file, and its sync, with others
		p.engine.budget.Reserve(p.class(), length)
		return
	}
	for _, start := range part.chunks.add(offset-part.start, length, size) {
		length := min(part.chunks.size, size-start)
		end := p.engine.budget.Begin(p.context(), length)
		p.flushing.Go(func() {
			defer end()
			part.file.writer.flush(part.base+start, length)
			p.engine.packVolume.answers.Add(1)
			p.engine.packVolume.written.Add(length)
		})
	}
}

// SetClass says how the pack's writes rank against clients. It may be changed at any time.
func (p *Pack) SetClass(class budget.Class) { p.rank.Store(int32(class)) }

func (p *Pack) class() budget.Class { return budget.Class(p.rank.Load()) }

func (p *Pack) context() context.Context { return budget.WithClass(p.engine.ctx, p.class()) }

// stagedFile is a table, written from start to end, that goes to the disk within the budget.
type stagedFile struct {
	vfs.File
	engine           *Engine
	written, flushed int64
}

func (f *stagedFile) Write(p []byte) (int, error) {
	n, err := f.File.Write(p)
	for f.written += int64(n); err == nil && f.written-f.flushed >= chunkSize; f.flushed += chunkSize {
		f.engine.budget.Compute(f.engine.ctx, chunkSize)
		end := f.engine.budget.Begin(f.engine.ctx, chunkSize)
		err = flushRange(f.File, f.flushed, chunkSize)
		end()
		f.engine.dataVolume.answers.Add(1)
	}
	return n, err
}

// upkeepFile is a table from one of Pebble's flushes or compactions, which go ahead of background work.
type upkeepFile struct {
	vfs.File
	budget *budget.Budget
}

func (f upkeepFile) Write(p []byte) (int, error) {
	f.budget.Preempt(int64(len(p)))
	return f.File.Write(p)
}
