package parquet

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"sync"

	"github.com/andybalholm/brotli"
	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/snappy"
	"github.com/klauspost/compress/zstd"
	"github.com/parquet-go/parquet-go/format"
	"github.com/pierrec/lz4/v4"
)

// A codec decompresses pages.
type codec struct {
	// decode fills dst, whose length is the size that the page's header gives. It never takes more memory because src says so.
	decode func(dst, src []byte) ([]byte, error)
	// ratio is more than the bytes that one stored byte can stand for.
	ratio int64
}

var codecs = map[format.CompressionCodec]*codec{
	format.Uncompressed: {func(dst, src []byte) ([]byte, error) { return append(dst[:0], src...), nil }, 1},
	format.Snappy:       {decodeSnappy, 32},
	format.Gzip:         {streaming(func() resettable { return new(gzip.Reader) }), 1100},
	format.Brotli:       {streaming(func() resettable { return new(brotli.Reader) }), maxPage},
	format.Zstd:         {decodeZstd, 1 << 16},
	format.Lz4:          {decodeOldLZ4, 256},
	format.Lz4Raw:       {decodeLZ4, 256},
}

var errOtherSize = errors.New("a page has another size than its header gives")

func decodeSnappy(dst, src []byte) ([]byte, error) {
	if size, err := snappy.DecodedLen(src); err == nil && size != len(dst) {
		return nil, errOtherSize
	}
	return snappy.Decode(dst, src)
}

var zstdDecoder = sync.OnceValues(func() (*zstd.Decoder, error) {
	return zstd.NewReader(nil, zstd.WithDecoderConcurrency(0), zstd.WithDecodeAllCapLimit(true))
})

func decodeZstd(dst, src []byte) ([]byte, error) {
	decoder, err := zstdDecoder()
	if err != nil {
		return nil, err
	}
	return decoder.DecodeAll(src, dst[:0])
}

type resettable interface {
	io.Reader
	Reset(io.Reader) error
}

// streaming makes a codec's function of its readers, which it uses again once they have succeeded.
func streaming(newReader func() resettable) func(dst, src []byte) ([]byte, error) {
	readers := sync.Pool{New: func() any { return newReader() }}
	return func(dst, src []byte) ([]byte, error) {
		r := readers.Get().(resettable)
		if err := r.Reset(bytes.NewReader(src)); err != nil {
			return nil, err
		}
		if _, err := io.ReadFull(r, dst); err != nil {
			return nil, err
		}
		if _, err := io.ReadFull(r, make([]byte, 1)); err == nil {
			return nil, errOtherSize
		} else if !errors.Is(err, io.EOF) {
			return nil, err
		}
		readers.Put(r)
		return dst, nil
	}
}

func decodeLZ4(dst, src []byte) ([]byte, error) {
	n, err := lz4.UncompressBlock(src, dst)
	return dst[:n], err
}

// decodeOldLZ4 reads the two forms that have one codec's name: Hadoop's frames, and the plain block of early Arrow.
func decodeOldLZ4(dst, src []byte) ([]byte, error) {
	if fillFromFrames(dst, src) {
		return dst, nil
	}
	return decodeLZ4(dst, src)
}

// fillFromFrames reports whether src is frames that fill dst exactly. Each is a size and then the blocks that make it up, with their own sizes.
func fillFromFrames(dst, src []byte) bool {
	var done, frameEnd int
	for len(src) >= 4 {
		size := int(binary.BigEndian.Uint32(src))
		if src = src[4:]; done == frameEnd {
			frameEnd += size
			continue
		}
		if size > len(src) {
			return false
		}
		n, err := lz4.UncompressBlock(src[:size], dst[done:])
		if err != nil {
			return false
		}
		done, src = done+n, src[size:]
	}
	return len(src) == 0 && done == frameEnd && done == len(dst)
}
