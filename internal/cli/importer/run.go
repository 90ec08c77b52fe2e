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

func newRunWriter(w io.Writer) *s2.Writer {
	return s2.NewWriter(w, s2.WriterConcurrency(1), s2.WriterBlockSize(runBlock))
}

// A runReader reads a record's value only when asked, so that a merge holds one
// large value and not one per run.
type runReader struct {
	in   io.Reader
	head record // without its value
}

func newRunReader(run *io.SectionReader) *runReader {
	return &runReader{in: s2.NewReader(bufio.NewReaderSize(run, runBlock), s2.ReaderMaxBlockSize(runBlock))}
}

// advance reads up to the next record's value, or reports the run's end.
func (r *runReader) advance() (_ bool, err error) {
	if r.head, err = r.readTo(r.head[:0], headerSize); errors.Is(err, io.EOF) {
		return false, nil
	} else if err == nil {
		r.head, err = r.readTo(r.head, r.head.keyEnd())
	}
	return err == nil, err
}

// whole returns the current record with its value, in buffer if it fits.
func (r *runReader) whole(buffer record) (record, error) {
	return r.readTo(append(buffer[:0], r.head...), r.head.size())
}

// readTo extends a part of a record to a size.
func (r *runReader) readTo(part record, size int) (record, error) {
	have := len(part)
	part = slices.Grow(part, size-have)[:size]
	_, err := io.ReadFull(r.in, part[have:])
	return part, spillError(err)
}
