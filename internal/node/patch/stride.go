package patch

import (
	"slices"
	"sync/atomic"
	"time"
)

const (
	// strideTime is about how long one try should take. Writes that queue for much longer time out together, and are all sent again.
	strideTime = 2 * time.Second
	// firstStride is small, since one that is too large can hold a slow link up for minutes. Each quick try doubles it.
	firstStride = 64 << 10
	leastStride = 4 << 10
)

// A stride is how many bytes of a window are sent at once. It follows the pace of the links and disks. Its zero value is ready.
type stride struct {
	beyondFirst atomic.Int64
	// latency is how long the last try of the least size took, unless a later one was quicker or has failed. If syncs are slow, sending less would not shorten a try.
	latency atomic.Int64
}

func (s *stride) bytes() int { return firstStride + int(s.beyondFirst.Load()) }

// take divides batches into those to send now, which have at least one write, and the rest. It also returns the size of the first.
func (s *stride) take(batches []pending) (sent, rest []pending, size int) {
	limit := s.bytes()
	for i, p := range batches {
		for j, w := range p.Writes {
			if size > 0 && size+len(w.Key)+len(w.Value) > limit {
				sent, rest = slices.Clone(batches[:i]), slices.Clone(batches[i:])
				if p.Writes, rest[0].Writes = p.Writes[:j], p.Writes[j:]; j > 0 {
					sent = append(sent, p)
				}
				return sent, rest, size
			}
			size += len(w.Key) + len(w.Value)
		}
	}
	return batches, nil, size
}

// learn takes the time of a try with so many bytes. A quick try says little of large ones if it was small, and nothing if it has failed.
func (s *stride) learn(size int, took time.Duration, failed bool) {
	if failed {
		s.latency.Store(0)
	} else if size <= leastStride || int64(took) < s.latency.Load() {
		s.latency.Store(int64(took))
	}
	next, target := s.bytes(), max(strideTime, 3*time.Duration(s.latency.Load()))
	if took > target {
		next = int(float64(size) * target.Seconds() / took.Seconds())
	} else if took < target/2 && !failed {
		next = max(next, 2*size)
	}
	s.beyondFirst.Store(int64(min(max(next, leastStride), windowBytes) - firstStride))
}
