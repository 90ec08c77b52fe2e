package engine

import (
	"encoding/binary"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/longshore-db/longshore/internal/base/keys"
)

// samplePiece is the most of one value that a sampler encodes at once. A writer keeps three copies of its largest block.
const samplePiece = 1 << 20

// A sampler finds how large some pairs would be in a file.
type sampler struct {
	options sstable.WriterOptions
	pairs   *sstable.Writer
	size    byteCounter // which pairs feeds from another goroutine
	// pieces is the size of the large values, which are encoded apart, and last that of the latest pair's, if it had one.
	pieces, last int64
}

func newSampler(options sstable.WriterOptions) *sampler {
	s := &sampler{options: options}
	s.pairs = sstable.NewWriter(&s.size, options)
	return s
}

func (s *sampler) set(key, value []byte) error {
	s.last = 0
	if len(value) <= samplePiece {
		return s.pairs.Set(key, value)
	}
	var size byteCounter
	apart := sstable.NewWriter(&size, s.options)
	var err error
	for i, piece := range slices.Collect(slices.Chunk(value, samplePiece)) {
		err = errors.Join(err, apart.Set(keys.Encode(1, binary.BigEndian.AppendUint32(nil, uint32(i))), piece))
	}
	err = errors.Join(err, apart.Close(), s.pairs.Set(key, nil))
	s.last = int64(size)
	s.pieces += s.last
	return err
}

// sizeBefore returns about the size of all but the latest pair, which has so many bytes and is not compressed yet.
func (s *sampler) sizeBefore(length int64) int64 {
	if s.last > 0 {
		length = s.last
	}
	return int64(s.pairs.Raw().EstimatedSize()) + s.pieces - length
}

func (s *sampler) close() (size int64, _ error) {
	err := s.pairs.Close()
	return int64(s.size) + s.pieces, err
}
