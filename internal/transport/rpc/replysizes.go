package rpc

import (
	"hash/crc32"
	"sync/atomic"
)

// replySizes predicts the size of a read's reply, which is not known until the value is in memory.
// A prediction jumps to the size of a larger reply, and falls by an eighth with each smaller one.
// It is only a guide, so updates may race.
type replySizes struct {
	// byTable is indexed by a hash of the name, and is zero for a table that has not been read.
	byTable [1024]atomic.Int64
	// overall stands in for those. It begins at the worst case, so that a burst of first reads is bounded too.
	overall atomic.Int64
}

func newReplySizes() *replySizes {
	s := new(replySizes)
	s.overall.Store(MaxMessage)
	return s
}

func (s *replySizes) of(table string) *atomic.Int64 {
	return &s.byTable[crc32.ChecksumIEEE([]byte(table))%uint32(len(s.byTable))]
}

func (s *replySizes) expect(table string) int64 {
	if size := s.of(table).Load(); size != 0 {
		return size
	}
	return s.overall.Load()
}

func (s *replySizes) note(table string, size int64) {
	for _, prediction := range []*atomic.Int64{s.of(table), &s.overall} {
		// Nothing under the allowance matters, and a steady value spares the cores a contended write.
		if old := prediction.Load(); old != allowance || size > allowance {
			prediction.Store(max(size, old-old/8, allowance))
		}
	}
}
