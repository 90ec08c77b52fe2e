package importer

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"io"
	"slices"

	"github.com/klauspost/compress/s2"
)

// runBlock is small because a merge holds one block of every run.
const runBlock = 64 << 10

// A record is a pair or a declaration, in the form that is sorted.
type record struct {
	rank int64 // see [OnDuplicate.rank]
	// sortKey is the table name with 1 added to each byte, a zero, and the key.
	// UTF-8 has no byte 0xff, so the name has no zero, and bytewise order is by
	// table and then by key. A declaration has no key and leads its table.
	sortKey []byte
	value   []byte
}

func appendSortKey(dst []byte, table string, key []byte) []byte {
	for i := range len(table) {
		dst = append(dst, table[i]+1)
	}
	return append(append(dst, 0), key...)
}

// split returns the parts of the sort key: see [tableName].
func (r *record) split() (table, key []byte) {
	table, key, _ = bytes.Cut(r.sortKey, []byte{0})
	return table, key
}

// tableName decodes the table part of a sort key.
func tableName(table []byte) string {
	name := make([]byte, len(table))
	for i, b := range table {
		name[i] = b - 1
	}
	return string(name)
}

func (r *record) compare(other *record) int {
	if order := bytes.Compare(r.sortKey, other.sortKey); order != 0 {
		return order
	}
	return cmp.Compare(r.rank, other.rank)
}

// A run is a compressed, checksummed stream of records. Each has this header,
// then its sort key and its value.
const headerSize = 8 + 4 + 4 // rank, sort key length, value length

type runWriter struct {
	out    *s2.Writer
	header [headerSize]byte
}

func newRunWriter(w io.Writer) *runWriter {
	return &runWriter{out: s2.NewWriter(w, s2.WriterConcurrency(1), s2.WriterBlockSize(runBlock))}
}

func (w *runWriter) add(r *record) error {
	binary.LittleEndian.PutUint64(w.header[:], uint64(r.rank))
	binary.LittleEndian.PutUint32(w.header[8:], uint32(len(r.sortKey)))
	binary.LittleEndian.PutUint32(w.header[12:], uint32(len(r.value)))
	for _, part := range [...][]byte{w.header[:], r.sortKey, r.value} {
		if _, err := w.out.Write(part); err != nil {
			return err
		}
	}
	return nil
}

func (w *runWriter) close() error { return w.out.Close() }

// A runReader reads a record's value only when asked, so that a merge holds one
// large value and not one per run.
type runReader struct {
	in        io.Reader
	header    [headerSize]byte
	head      record // without its value
	valueSize int
}

func newRunReader(run *io.SectionReader) *runReader {
	return &runReader{in: s2.NewReader(bufio.NewReaderSize(run, runBlock), s2.ReaderMaxBlockSize(runBlock))}
}

// advance reads up to the next record's value, or reports the run's end.
func (r *runReader) advance() (bool, error) {
	if _, err := io.ReadFull(r.in, r.header[:]); errors.Is(err, io.EOF) {
		return false, nil
	} else if err != nil {
		return false, spillError(err)
	}
	r.head.rank = int64(binary.LittleEndian.Uint64(r.header[:]))
	r.valueSize = int(binary.LittleEndian.Uint32(r.header[12:]))
	var err error
	r.head.sortKey, err = r.read(r.head.sortKey, int(binary.LittleEndian.Uint32(r.header[8:])))
	return err == nil, err
}

// read returns the next size bytes, in buffer if they fit.
func (r *runReader) read(buffer []byte, size int) ([]byte, error) {
	buffer = slices.Grow(buffer[:0], size)[:size]
	_, err := io.ReadFull(r.in, buffer)
	return buffer, spillError(err)
}
