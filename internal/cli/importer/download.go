package importer

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"sync"

	"github.com/longshore-db/longshore/internal/base/limits"
)

// A gateway may serve only so many requests at once, and queue the rest. So no download is left unread while its twin is awaited.

const (
	maxBlock    = 4 << 20 // bytes that are compared before any of them is used
	rangesAhead = 2
	// heldBlocks is about the most that all lanes hold: each has one in use, and for each range ahead one more and two growing copies.
	heldBlocks = maxLanes * (1 + 5*rangesAhead)
)

func (o object) open(ctx context.Context) (io.ReadCloser, error) {
	block := limits.Buffer(heldBlocks*maxBlock) / heldBlocks
	if o.size < 0 || o.size > block && (o.unversioned || !o.servesRanges(ctx)) {
		return o.readAfterSumming(ctx, block)
	}
	return o.readRanges(ctx, block), nil
}

// servesRanges is false behind a gateway that drops the Range header. A whole download meets any other error again.
func (o object) servesRanges(ctx context.Context) bool {
	_, err := o.pinned.ReadByteAt(ctx, o.name, 1)
	return err == nil
}

// readRanges reads an object of known size. Each range is downloaded to its end, whether or not the reader is ready for it.
func (o object) readRanges(ctx context.Context, block int64) io.ReadCloser {
	type result struct {
		data []byte
		err  error
	}
	ctx, cancel := context.WithCancel(ctx)
	var running sync.WaitGroup
	var ahead []chan result
	var next int64
	return &blockReader{
		next: func() ([]byte, error) {
			for ; len(ahead) < rangesAhead && next < max(o.size, 1); next += block {
				done, offset := make(chan result, 1), next
				ahead = append(ahead, done)
				running.Go(func() {
					data, err := o.readRange(ctx, offset, block)
					done <- result{data, err}
				})
			}
			got := <-ahead[0]
			ahead = ahead[1:]
			return got.data, got.err
		},
		close: func() error {
			cancel()
			running.Wait()
			return nil
		},
	}
}

// readRange returns a block, with io.EOF if it is the last. That one is asked for with a byte more, to see that the object ends there.
func (o object) readRange(ctx context.Context, offset, block int64) ([]byte, error) {
	if rest := o.size - offset; rest <= block {
		block = rest + 1
	}
	data := make([]byte, block)
	n, err := o.readAt(ctx, data, offset)
	ended := errors.Is(err, io.EOF)
	if err != nil && !ended {
		return nil, err
	}
	if got := offset + int64(n); got > o.size || ended && got < o.size {
		return nil, o.wrongSize(got)
	}
	return data[:n], err
}

// wrongSize refuses a download of another size than was listed. A gateway can end one early, and leave no sign.
func (o object) wrongSize(got int64) error {
	return fmt.Errorf("the download had %d of the object's %d bytes, so it was cut or the object has changed; try again", got, o.size)
}

// readAfterSumming needs no size, version or ranges. It keeps a checksum of each block of one download, and then checks another by them.
func (o object) readAfterSumming(ctx context.Context, block int64) (io.ReadCloser, error) {
	first, err := o.pinned.Get(ctx, o.name)
	if err != nil {
		return nil, err
	}
	type summary struct {
		length int
		sum    uint32
	}
	var blocks []summary
	var size int64
	buffer := make([]byte, block)
	for err == nil {
		var data []byte
		data, err = fill(first, buffer)
		blocks, size = append(blocks, summary{len(data), crc32.ChecksumIEEE(data)}), size+int64(len(data))
	}
	_ = first.Close() // it has ended or failed
	if !errors.Is(err, io.EOF) {
		return nil, err
	} else if o.size >= 0 && size != o.size {
		return nil, o.wrongSize(size)
	}
	second, err := o.pinned.Get(ctx, o.name)
	if err != nil {
		return nil, err
	}
	return &blockReader{close: second.Close, next: func() ([]byte, error) {
		data, err := fill(second, buffer)
		if err != nil && !errors.Is(err, io.EOF) {
			return nil, err
		} else if len(blocks) == 0 || blocks[0] != (summary{len(data), crc32.ChecksumIEEE(data)}) {
			return nil, errAltered
		}
		blocks = blocks[1:]
		return data, err
	}}, nil
}

// fill is [io.ReadFull], but passes on the reader's own error. It gives io.EOF only with a buffer that is not full.
func fill(r io.Reader, buffer []byte) (_ []byte, err error) {
	var have int
	for have < len(buffer) && err == nil {
		var n int
		n, err = r.Read(buffer[have:])
		have += n
	}
	if have == len(buffer) && errors.Is(err, io.EOF) {
		err = nil
	}
	return buffer[:have], err
}

// A blockReader joins the blocks that next returns, up to and including the first with an error.
type blockReader struct {
	next  func() ([]byte, error)
	close func() error
	rest  []byte
	err   error
}

func (r *blockReader) Read(p []byte) (int, error) {
	for len(r.rest) == 0 {
		if r.err != nil {
			return 0, r.err
		}
		r.rest, r.err = r.next()
	}
	n := copy(p, r.rest)
	r.rest = r.rest[n:]
	return n, nil
}

func (r *blockReader) Close() error { return r.close() }
