package importer

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
)

// Text is read by two plain downloads, one after the other. That asks no more of a store or gateway than one does: no ranges, no
// versions, and no second request meanwhile, which might wait in a queue behind the first.

// maxBlock is the most bytes that are compared before any of them is used.
const maxBlock = 1 << 20

func (o object) open(ctx context.Context) (io.ReadCloser, error) {
	block := int64(maxBlock)
	if o.size >= 0 {
		block = min(block, o.size+1)
	}
	body, err := o.readAfterSumming(ctx, block)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", o.name, err)
	}
	return body, nil
}

// wrongSize refuses a download of another size than was listed. A gateway can end one early, and leave no sign.
func (o object) wrongSize(got int64) error {
	return fmt.Errorf("the download had %d of the object's %d bytes, so it was cut or the object has changed; try again", got, o.size)
}

// readAfterSumming keeps a checksum of each block of one download, and then checks another by them.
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
