//go:build !cgo

package engine

import (
	"encoding/binary"
	"errors"
	"sync"

	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/klauspost/compress/zstd"
)

// Without cgo, Pebble makes a new Zstandard decoder for every block, which costs as much as decoding it.
var zstdDecoders = sync.Pool{New: func() any {
	decoder, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1)) // fails only for a bad option
	return decoder
}}

// decompress is block.DecompressInto with decoders that are used again.
func decompress(compression block.CompressionIndicator, stored, plain []byte) error {
	if compression != block.ZstdCompressionIndicator {
		return block.DecompressInto(compression, stored, plain)
	}
	decoder := zstdDecoders.Get().(*zstd.Decoder)
	defer zstdDecoders.Put(decoder)
	_, lengthBytes := binary.Uvarint(stored)
	got, err := decoder.DecodeAll(stored[lengthBytes:], plain[:0])
	if err == nil && len(got) != len(plain) {
		err = errors.New("a block does not have the length that it states")
	}
	return err
}
