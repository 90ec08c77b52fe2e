package engine

import (
	"sync"
)

// recycler has a restore use the same pages of the page cache again and again. Left alone, the kernel would first take all
// free memory, which a virtual machine may have to get from its host at several times the cost of the write, and would then
// evict what clients read. So each write to a pack first frees as many pages of an earlier one that nothing is about to read.
type recycler struct {
	mu    sync.Mutex
	spent []extent // oldest first
	bytes int64    // of spent
	owed  int64    // bytes that have been written, and not yet been freed
}

const (
	// The latest packs keep one part in keptShare of the memory, so that a small restore is served from the cache.
	keptShare = 32
	// recycleStep is the largest page that the cache has. Only whole ones can be freed.
	recycleStep = hugePageSize
)

// Cool says that the pack's bytes need not stay in the page cache. Close does so too.
func (p *Pack) Cool() {
	r := &p.engine.packs.recycler
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, part := range p.parts {
		if size := part.end - part.start; part.slots != nil && part.slots.cached.Swap(0) > size/2 {
			r.spent, r.bytes = append(r.spent, extent{part.file.id, 0, size}), r.bytes+size
		}
	}
}

// next notes a write of n bytes, and returns a range to free if one is due.
func (r *recycler) next(n, kept int64) (x extent, due bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.bytes <= kept {
		return x, false
	}
	if r.owed += n; r.owed <= 0 {
		return x, false
	}
	oldest := &r.spent[0]
	x = extent{oldest.pack, oldest.offset, min(oldest.size, recycleStep)}
	oldest.offset, oldest.size, r.bytes, r.owed = oldest.offset+x.size, oldest.size-x.size, r.bytes-x.size, r.owed-x.size
	if oldest.size == 0 {
		r.spent = r.spent[1:]
	}
	return x, true
}

// recycle frees pages for a write of n bytes.
func (s *packStore) recycle(n int64) {
	x, due := s.recycler.next(n, s.keptCached)
	if !due {
		return
	}
	if file, reader, err := s.startRead(x.pack); err == nil { // a pack that is gone has freed its own
		defer s.endRead(file)
		dropCached(reader.Fd(), x.offset, x.size)
	}
}
