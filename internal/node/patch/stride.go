package patch

import (
	"sync/atomic"
	"time"
)

const (
	// strideTime is about how long one try should take. Writes that queue for much longer time out together, and are all sent again.
	strideTime  = 2 * time.Second
	firstStride = windowBytes / 4
)

// A stride is how many bytes of a window are sent at once. It follows the pace of the links and disks. Its zero value is ready.
type stride struct{ beyondFirst atomic.Int64 }

func (s *stride) bytes() int { return firstStride + int(s.beyondFirst.Load()) }

// take returns how many of the first batches to send, which is at least one, and their size.
func (s *stride) take(batches []pending) (count, size int) {
	for limit := s.bytes(); count < len(batches) && (count == 0 || size+batches[count].Size() <= limit); count++ {
		size += batches[count].Size()
	}
	return count, size
}

// learn takes the time of a try with so many bytes. A small, quick try says little of large ones.
func (s *stride) learn(size int, took time.Duration) {
	next := s.bytes()
	if took > strideTime {
		next = int(float64(size) * strideTime.Seconds() / took.Seconds())
	} else if took < strideTime/2 {
		next = max(next, 2*size)
	}
	s.beyondFirst.Store(int64(min(next, windowBytes) - firstStride))
}
