package importer

import (
	"bufio"
	"errors"
	"io"
	"slices"

	"github.com/klauspost/compress/s2"
)

// A run is a compressed, checksummed stream of sorted records. runBlock is small because a merge holds one block of every run.
const runBlock = 64 << 10

// writeRun writes the records that each gives.
func writeRun(out io.Writer, each func(use func(record) error) error) error {
	w := s2.NewWriter(out, s2.WriterConcurrency(1), s2.WriterBlockSize(runBlock))
	if err := each(func(r record) error { _, err := w.Write(r); return spillError(err) }); err != nil {
		return err
	}
	return spillError(w.Close())
}

// A runReader reads a large value only when asked, so that a merge holds one and not one per run.
type runReader struct {
	in     io.Reader
	buffer []byte
	rest   []byte // of the buffer, from the current record
	head   record // which may lack some of its value
}

func newRunReader(run *io.SectionReader) *runReader {
	return &runReader{in: s2.NewReader(bufio.NewReaderSize(run, runBlock), s2.ReaderMaxBlockSize(runBlock))}
}

// advance reads up to the next record's value, or reports the run's end.
func (r *runReader) advance() (bool, error) {
	err := r.fill(headerSize)
	if errors.Is(err, io.EOF) && len(r.rest) == 0 {
		return false, nil
	} else if err == nil {
		err = r.fill(record(r.rest).keyEnd())
	}
	r.head = r.rest
	return err == nil, spillError(err)
}

// fill reads until the rest of the buffer has a size.
func (r *runReader) fill(size int) error {
	if len(r.rest) >= size {
		return nil
	}
	const usual = 16 << 10 // the buffers of all runs should fit in a cache
	have := len(r.rest)
	r.buffer = slices.Grow(append(r.buffer[:0], r.rest...), max(size, usual)-have)
	n, err := io.ReadAtLeast(r.in, r.buffer[have:cap(r.buffer)], size-have)
	r.rest = r.buffer[:have+n]
	return err
}

// take returns the current record with its value, until the next call of advance. It uses large for one that is not all in the buffer.
func (r *runReader) take(large *[]byte) (record, error) {
	size, have := r.head.size(), len(r.rest)
	if size <= have {
		r.rest = r.rest[size:]
		return r.head[:size], nil
	}
	*large, r.rest = slices.Grow(append((*large)[:0], r.rest...), size-have)[:size], nil
	_, err := io.ReadFull(r.in, (*large)[have:])
	return *large, spillError(err)
}
