package engine

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/longshore-db/longshore/internal/base/limits"
	"github.com/longshore-db/longshore/internal/pace/budget"
)

// The page cache costs more than hashing does: each page is allocated, cleared, copied to, written back and evicted. A direct
// write avoids all that, but must be large and aligned, and small files are neither. So they are gathered in memory,
// a slot of the pack at a time, and each slot goes to the disk once it is full.
//
// A slot is untouched, then perhaps gathered, and then in the file for good. The file is never read or written where
// a slot is gathered, which keeps the page cache coherent.
const slotSize = coldBufferSize

// slots holds the state of a part's slots, by their offsets in it.
type slots struct {
	cached atomic.Int64 // bytes that have gone through the page cache, since the last Cool

	mu      sync.Mutex
	touched map[int64]*slot // nil for one that is in the file
}

// A slot is one that is gathered. Its fields are guarded by slots.mu until it is leaving.
type slot struct {
	start, end int64 // in the part
	buffer     *ColdBuffer
	filled     ranges        // of buffer
	users      int           // calls that are filling it
	warm       bool          // some of its bytes may be read soon
	leaving    chan struct{} // set once it is on its way to the file, and closed when it is there
}

// mostGathered returns how many slots an engine may gather at once. That covers the requests in flight and the disk's backlog.
func mostGathered() int64 {
	const perCore, memoryPerByte = 32, 64
	return min(perCore*int64(limits.Cores()), limits.Memory()/memoryPerByte/slotSize)
}

// Gather writes a whole backup file that will not be read soon, past the page cache. It has fill put the file's bytes straight
// into the pack's memory, in order, until that fails. A failure to write them fails Sync.
//
// It returns how many bytes it has taken. It may stop anywhere with no error, and the caller then writes the rest with WriteAt.
func (p *Pack) Gather(offset, size int64, fill func([]byte) (int, error)) (n int64, err error) {
	file, at, err := p.locate(offset, size)
	if err != nil {
		return 0, err
	}
	part := p.partAt(offset)
	err = p.whileOpen(func() (err error) {
		if !part.gathers() {
			return nil
		}
		p.engine.packs.tails.forget(file.id, at, size)
		tail := newTail(size, at+size)
		take := func(room []byte) (filled int) {
			filled, err = fill(room)
			if skipped := max(tail.at-at-n, 0); skipped < int64(filled) {
				copy(tail.bytes[at+n+skipped-tail.at:], room[skipped:filled])
			}
			n += int64(filled)
			return filled
		}
		for more := true; more && n < size && err == nil; {
			more = p.fillSlot(part, at+n, min(budget.Slice, size-n), false, take)
		}
		if n == size {
			p.engine.packs.tails.keep(file.id, tail)
		} else {
			tail.release()
		}
		return err
	})
	return n, err
}

// fillSlot calls fill for as many of the bytes as lie in their first slot, unless that belongs in the file.
func (p *Pack) fillSlot(part *packPart, at, length int64, warm bool, fill func([]byte) int) bool {
	slots, start := part.slots, at-at%slotSize
	slots.mu.Lock()
	s, touched := slots.settled(start)
	if !touched {
		if !warm {
			s = p.newSlot(start, min(start+slotSize, part.end-part.start))
		}
		slots.touched[start] = s
	}
	if s == nil {
		slots.mu.Unlock()
		return false
	}
	from, to := at-start, min(at+length, s.end)-start
	s.users, s.warm, s.filled = s.users+1, s.warm || warm, s.filled.without(from, to)
	slots.mu.Unlock()

	n := fill(s.buffer.Bytes[from:to])

	slots.mu.Lock()
	s.users, s.filled = s.users-1, s.filled.with(from, from+int64(n))
	full := s.users == 0 && slices.Equal(s.filled, ranges{{0, s.end - s.start}})
	if full {
		s.leaving = make(chan struct{})
	}
	slots.mu.Unlock()
	if full {
		p.writeSlot(part, s)
	}
	return true
}

// settled returns a slot once it is not on its way to the file. The caller holds mu, which is let go meanwhile.
func (ss *slots) settled(start int64) (s *slot, touched bool) {
	if s = ss.touched[start]; s != nil && s.leaving != nil {
		ss.mu.Unlock()
		<-s.leaving
		ss.mu.Lock()
	}
	s, touched = ss.touched[start]
	return s, touched
}

// newSlot returns nil if there is no memory to spare.
func (p *Pack) newSlot(start, end int64) *slot {
	if p.engine.packs.gathered.Add(1) <= mostGathered() {
		if buffer, err := NewColdBuffer(); err == nil {
			return &slot{start: start, end: end, buffer: buffer}
		}
	}
	p.engine.packs.gathered.Add(-1)
	return nil
}

// dropSlot gives back the memory of a slot. The caller holds slots.mu.
func (p *Pack) dropSlot(part *packPart, s *slot) {
	part.slots.touched[s.start] = nil
	s.buffer.Release()
	p.engine.packs.gathered.Add(-1)
	if s.leaving != nil {
		close(s.leaving)
	}
}

// writeSlot hands the disk a full slot. The slot waits for its turn in the budget, and its writer only if memory is running short.
func (p *Pack) writeSlot(part *packPart, s *slot) {
	writer, size := part.file.writer, s.end-s.start
	arrived := func() {
		part.slots.mu.Lock()
		defer part.slots.mu.Unlock()
		p.dropSlot(part, s)
	}
	if s.warm {
		if _, err := p.writeCached(part, s.buffer.Bytes[:size], s.start); err != nil {
			writer.fail(err)
		}
		arrived()
		return
	}
	padded := s.buffer.Bytes[:inSectors(size)]
	clear(padded[size:])
	var left atomic.Int64
	left.Store(int64(len(padded)))
	for from := int64(0); from < size; from += part.chunks.size {
		chunk := padded[from:min(from+part.chunks.size, int64(len(padded)))]
		p.flushing.Go(func() {
			end := p.engine.budget.Begin(p.context(), int64(len(chunk)))
			_, err := writer.writeDirect(chunk, s.start+from)
			if end(); err != nil { // the file system may want another alignment
				_, err = writer.WriteAt(chunk, s.start+from)
			}
			if err != nil {
				writer.fail(err)
			}
			if left.Add(-int64(len(chunk))) == 0 {
				arrived()
			}
		})
	}
	if p.engine.packs.gathered.Load() > mostGathered()*3/4 {
		<-s.leaving
	}
}

// inSectors rounds size up to what a direct write needs.
func inSectors(size int64) int64 { return (size + sector - 1) / sector * sector }

// readSlot copies b from the slot that holds it, if that is gathered.
func (ss *slots) readSlot(b []byte, at int64) bool {
	ss.mu.Lock()
	defer ss.mu.Unlock()
	s := ss.touched[at-at%slotSize]
	if s != nil {
		copy(b, s.buffer.Bytes[at-s.start:])
	}
	return s != nil
}

// spill returns once the files have all the bytes of the writes that have returned.
func (p *Pack) spill() error {
	p.eachSlot(func(part *packPart, s *slot) {
		for _, r := range s.filled {
			if _, err := part.file.writer.WriteAt(s.buffer.Bytes[r.from:r.to], s.start+r.from); err != nil {
				part.file.writer.fail(err)
			}
		}
		if s.warm = true; s.users == 0 {
			p.dropSlot(part, s)
		}
	})
	for _, part := range p.parts {
		if failure := part.file.writer.failure.Load(); failure != nil {
			return *failure
		}
	}
	return nil
}

// eachSlot waits for the slots that are on their way to the file, and calls visit for the other gathered ones, under their lock.
func (p *Pack) eachSlot(visit func(*packPart, *slot)) {
	for i := range p.parts {
		part := &p.parts[i]
		if part.slots == nil {
			continue
		}
		part.slots.mu.Lock()
		for start := int64(0); start < part.end-part.start; start += slotSize {
			if s, _ := part.slots.settled(start); s != nil {
				visit(part, s)
			}
		}
		part.slots.mu.Unlock()
	}
}

// ranges is a set of offsets. Its ranges are in order, and none is empty or touches another.
type ranges []struct{ from, to int64 }

func (rs ranges) without(from, to int64) ranges {
	for i := 0; i < len(rs); i++ {
		if r := rs[i]; r.from < to && from < r.to {
			rest := slices.DeleteFunc(ranges{{r.from, from}, {to, r.to}}, func(r struct{ from, to int64 }) bool { return r.from >= r.to })
			rs = slices.Replace(rs, i, i+1, rest...)
			i += len(rest) - 1
		}
	}
	return rs
}

func (rs ranges) with(from, to int64) ranges {
	if from == to {
		return rs
	}
	first := 0
	for first < len(rs) && rs[first].to < from {
		first++
	}
	end := first
	for ; end < len(rs) && rs[end].from <= to; end++ {
		from, to = min(from, rs[end].from), max(to, rs[end].to)
	}
	return slices.Replace(rs, first, end, ranges{{from, to}}...)
}
