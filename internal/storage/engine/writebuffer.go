package engine

import (
	"cmp"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/base/slab"
)

// Pebble publishes commits in order. So even a write without a sync waits for the syncs of any ingest or excise
// ahead of it, whichever keys that concerns, and for those that start a new write-ahead log. Writes
// therefore go to a buffer, which another goroutine commits.
//
//   - Writes are committed in their order, so the database always holds a prefix of each lease's writes.
//   - A write leaves the buffer only once the database shows it. Gets, scans and views read both.
//   - Whatever else reads or replaces a lease's data first calls Lease.drain. Once that returns, no reader
//     finds the lease's writes in the buffer, where they would hide later changes to the database.

const (
	// commitSize is how much the buffer gathers before it commits unasked, and the size of its batches.
	commitSize = 64 << 10
	// bufferSize is how much may gather while an earlier commit waits. Writers then wait too.
	bufferSize = 4 << 20
	// largestBuffered bounds the batches that are worth a second copy in memory. Larger ones are committed by their writers.
	largestBuffered = 1 << 20
	// writeOverhead is about what a write takes beyond its key and value, in the buffer or in a batch.
	writeOverhead = 128
)

// A writeBatch is the writes of one call of Lease.Write. They enter the buffer together, and the database too.
type writeBatch struct {
	lease  *Lease
	writes []keys.Write
	size   int
}

func newWriteBatch(l *Lease, writes []keys.Write) writeBatch {
	b := writeBatch{lease: l, writes: writes}
	for _, w := range writes {
		b.size += len(w.Key) + len(w.Value) + writeOverhead
	}
	return b
}

// bytes returns the size of the keys and values.
func (b writeBatch) bytes() int { return b.size - len(b.writes)*writeOverhead }

// clone returns a batch that shares no memory with b.
func (b writeBatch) clone() writeBatch {
	memory := slab.Of(b.bytes())
	b.writes = slices.Clone(b.writes)
	for i, w := range b.writes {
		b.writes[i].Key, b.writes[i].Value = memory.Concat(w.Key), memory.Concat(w.Value)
	}
	return b
}

func addWrite(b *pebble.Batch, w keys.Write) error {
	if w.Delete {
		return b.Delete(w.Key, nil)
	}
	return b.Set(w.Key, w.Value, nil)
}

// A writeGroup holds writes that leave the buffer together.
type writeGroup struct {
	batches []writeBatch
	// newest has the writes of the first so many batches. Readers add the rest, since most groups of a follower or a load have none.
	newest  *writeTree
	indexed int

	size      int
	due       bool // it is committed as soon as the group before it has been
	committed chan struct{}
}

type writeBuffer struct {
	engine *Engine

	mu               sync.RWMutex
	committing, open *writeGroup // either may be nil
}

// add buffers a batch, with copies of its keys and values. It waits only if the buffer is full.
func (b *writeBuffer) add(batch writeBatch) {
	batch = batch.clone()
	b.mu.Lock()
	defer b.mu.Unlock()
	for b.open != nil && b.open.size >= bufferSize {
		earlier := b.committing // without one, so large a group would not be open
		b.mu.Unlock()
		<-earlier.committed
		b.mu.Lock()
	}
	if b.open == nil {
		b.open = &writeGroup{committed: make(chan struct{})}
	}
	g := b.open
	g.batches = append(g.batches, batch)
	batch.lease.buffered.Store(g)
	if g.size += batch.size; g.size >= commitSize {
		b.commitSoon(g)
	}
}

// commitSoon has a group committed in the background. It needs mu.
func (b *writeBuffer) commitSoon(g *writeGroup) {
	if g.due = true; g == b.open && b.committing == nil {
		b.committing, b.open = g, nil
		go b.commit(g)
	}
}

func (b *writeBuffer) commit(g *writeGroup) {
	from, size := 0, 0
	for i, batch := range g.batches {
		if size += batch.size; size >= commitSize || i == len(g.batches)-1 {
			if err := b.engine.commit(g.batches[from : i+1]); err != nil {
				// The writers have gone on. Pebble itself ends the process for any error but misuse.
				pebbleLogger{b.engine.log}.Fatalf("commit buffered writes: %v", err)
			}
			from, size = i+1, 0
		}
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, batch := range g.batches {
		batch.lease.buffered.CompareAndSwap(g, nil)
	}
	close(g.committed)
	if b.committing = nil; b.open != nil && b.open.due {
		b.commitSoon(b.open)
	}
}

// newBatch returns a batch with room for some writes. One that grows rounds up to a power of two, which would double
// the largest value. So does the first write to one from NewBatchWithSize.
func (e *Engine) newBatch(batches []writeBatch) *pebble.Batch {
	const framing = 16 // a write's kind and lengths
	size := 0
	for _, b := range batches {
		size += b.bytes() + framing*len(b.writes)
	}
	batch := e.data.NewBatch(pebble.WithMaxRetainedSizeBytes(2 << 20)) // a bulk write is just over the default
	_ = batch.SetRepr(slices.Grow(batch.Repr(), size))                 // an empty batch is valid
	return batch
}

// commit gives batches to the database, as one and without a sync.
func (e *Engine) commit(batches []writeBatch) error {
	all := e.newBatch(batches)
	for _, batch := range batches {
		for _, w := range batch.writes {
			_ = addWrite(all, w) // only an indexed batch can fail
		}
	}
	if err := all.Commit(pebble.NoSync); err != nil {
		return err // Pebble may still hold the batch
	}
	for _, batch := range batches {
		var added int
		for _, w := range batch.writes {
			if !w.Delete {
				added += len(w.Key) - keys.PrefixLen + len(w.Value)
			}
		}
		batch.lease.recent.add(e.flushes.Load(), int64(added), int64(len(batch.writes)))
	}
	return all.Close()
}

// await returns once a group, which may be nil, is in the database.
func (b *writeBuffer) await(g *writeGroup) {
	if g != nil {
		b.mu.Lock()
		b.commitSoon(g)
		b.mu.Unlock()
		<-g.committed
	}
}

// drain returns once all writes so far are in the database.
func (b *writeBuffer) drain() {
	b.mu.RLock()
	last := cmp.Or(b.open, b.committing)
	b.mu.RUnlock()
	b.await(last)
}

// drain returns once the lease's writes so far are in the database, and out of the buffer.
func (l *Lease) drain() { l.engine.buffer.await(l.buffered.Load()) }

// trees returns the writes in the buffer. It needs mu for as long as they are used, and for writing unless both groups are indexed.
func (b *writeBuffer) trees() bufferedWrites {
	trees := make(bufferedWrites, 0, 2)
	for _, g := range [...]*writeGroup{b.committing, b.open} {
		if g != nil {
			trees = append(trees, g.tree())
		}
	}
	return trees
}

func (g *writeGroup) isIndexed() bool { return g == nil || g.indexed == len(g.batches) }

func (g *writeGroup) tree() *writeTree {
	if g.newest == nil {
		g.newest = newWriteTree()
	}
	for ; g.indexed < len(g.batches); g.indexed++ {
		for writes, i := g.batches[g.indexed].writes, 0; i < len(writes); i++ {
			g.newest.ReplaceOrInsert(&writes[i])
		}
	}
	return g.newest
}

// lastBuffered returns the newest write to a key, or nil if that is not in the buffer. The caller must not change it.
func (l *Lease) lastBuffered(key []byte) *keys.Write {
	if l.buffered.Load() == nil {
		return nil
	}
	b := &l.engine.buffer
	b.mu.RLock()
	if b.committing.isIndexed() && b.open.isIndexed() {
		defer b.mu.RUnlock()
		return b.trees().get(key)
	}
	b.mu.RUnlock()
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.trees().get(key)
}
