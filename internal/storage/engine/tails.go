package engine

import (
	"bytes"
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/objstorage"

	"github.com/longshore-db/longshore/internal/base/limits"
)

const (
	// Pebble reads the last tailSize bytes of each file soon after it is attached. From then on it needs only
	// the footer and the properties, which shortTail covers.
	tailSize  = int64(objstorage.ReadBeforeForNewReader)
	shortTail = 2 << 10
	// A pack may be closed before Pebble has done that, so its tails stay for lingerTime.
	lingerTime = 5 * time.Second
)

var tailBuffers = sync.Pool{New: func() any { return new([tailSize]byte) }}

// mostTailBytes returns how much an engine keeps. Beyond that, the oldest pack file's tails are forgotten.
func mostTailBytes() int64 {
	const ample, memoryPerByte = 96 << 20, 40
	return min(ample, limits.Memory()/memoryPerByte)
}

// tails keeps the last bytes of backup files that went past the page cache, until soon after their pack is closed.
// Otherwise each file would cost reads from the disk, one after another and each behind the disk's writes.
type tails struct {
	bytes atomic.Int64 // changed under mu

	mu     sync.Mutex
	byFile map[uint64][]tail // by the pack file's id; in order, and apart
	closed map[uint64]bool   // those of its keys whose packs are closed
	oldest []uint64          // the keys of byFile, in the order of their first tails
}

type tail struct {
	at    int64
	bytes []byte
}

// newTail returns room for the tail of the file of that size and end.
func newTail(size, end int64) tail {
	if size < tailSize {
		return tail{end - size, make([]byte, size)}
	}
	return tail{end - tailSize, tailBuffers.Get().(*[tailSize]byte)[:]}
}

func (t tail) end() int64 { return t.at + int64(len(t.bytes)) }

func (t tail) release() {
	if int64(len(t.bytes)) == tailSize {
		tailBuffers.Put((*[tailSize]byte)(t.bytes))
	}
}

// firstAfter returns the place of the first tail that ends after at.
func firstAfter(kept []tail, at int64) int {
	i, _ := slices.BinarySearchFunc(kept, at+1, func(t tail, end int64) int { return cmp.Compare(t.end(), end) })
	return i
}

// keep takes over a tail, whose range has been given to forget.
func (ts *tails) keep(id uint64, t tail) {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	for ts.bytes.Load() > mostTailBytes() {
		ts.removeAll(ts.oldest[0])
	}
	if ts.byFile == nil {
		ts.byFile, ts.closed = map[uint64][]tail{}, map[uint64]bool{}
	}
	kept, known := ts.byFile[id]
	if !known {
		ts.oldest = append(ts.oldest, id)
	}
	ts.byFile[id] = slices.Insert(kept, firstAfter(kept, t.at), t)
	ts.bytes.Add(int64(len(t.bytes)))
}

// forget drops the tails that a write is about to change.
func (ts *tails) forget(id uint64, at, length int64) {
	if ts.bytes.Load() == 0 {
		return
	}
	ts.mu.Lock()
	defer ts.mu.Unlock()
	kept := ts.byFile[id]
	for i := firstAfter(kept, at); i < len(kept) && kept[i].at < at+length; {
		ts.release(kept[i])
		kept = slices.Delete(kept, i, i+1)
		ts.byFile[id] = kept
	}
}

// close leaves a pack file's tails to Pebble for a while. Checks read the file itself from now on.
func (ts *tails) close(id uint64) {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	if _, known := ts.byFile[id]; !known {
		return
	}
	ts.closed[id] = true
	time.AfterFunc(lingerTime, func() {
		ts.mu.Lock()
		defer ts.mu.Unlock()
		ts.removeAll(id)
	})
}

// removeAll needs mu.
func (ts *tails) removeAll(id uint64) {
	for _, t := range ts.byFile[id] {
		ts.release(t)
	}
	delete(ts.byFile, id)
	delete(ts.closed, id)
	ts.oldest = slices.DeleteFunc(ts.oldest, func(other uint64) bool { return other == id })
}

func (ts *tails) release(t tail) {
	ts.bytes.Add(-int64(len(t.bytes)))
	t.release()
}

// read fills b and returns true, if one tail has all of it. evenIfClosed is for Pebble's own upkeep.
func (ts *tails) read(id uint64, b []byte, at int64, evenIfClosed bool) bool {
	if int64(len(b)) > tailSize || ts.bytes.Load() == 0 {
		return false
	}
	ts.mu.Lock()
	defer ts.mu.Unlock()
	kept := ts.byFile[id]
	i := firstAfter(kept, at)
	if i == len(kept) || at < kept[i].at || at+int64(len(b)) > kept[i].end() || ts.closed[id] && !evenIfClosed {
		return false
	}
	t := kept[i]
	copy(b, t.bytes[at-t.at:])
	if len(b) == len(t.bytes) && len(b) > shortTail {
		kept[i] = tail{t.end() - shortTail, bytes.Clone(b[len(b)-shortTail:])}
		ts.bytes.Add(shortTail)
		ts.release(t)
	}
	return true
}
