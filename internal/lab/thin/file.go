package thin

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"math"
	"slices"
	"sync"

	"github.com/klauspost/compress/s2"
)

const (
	extentSize   = 512 << 10
	extentHeader = 16 // its offset in the file, its length there, and the length of its compressed operations
)

// A Log holds the extents of a [File], one after another.
type Log interface {
	io.ReaderAt
	io.WriterAt
}

// A File is the index of a log of extents, of which later ones cover earlier ones. Each call takes the log, so that
// several descriptors can share an index. The zero value is an empty file. It is safe for concurrent use.
type File struct {
	mu      sync.Mutex
	extents []extent      // only ever appended to
	open    []*openExtent // not yet in the log; they do not overlap
	size    int64
	logEnd  int64
}

type extent struct {
	offset, at     int64 // in the file, and of its operations in the log
	length, stored uint32
}

type openExtent struct {
	offset, length int64
	ops            []byte
}

var buffers = sync.Pool{New: func() any { return new([]byte) }}

func takeBuffer(n int) *[]byte {
	b := buffers.Get().(*[]byte)
	*b = slices.Grow((*b)[:0], n)[:n]
	return b
}

// load reads a log's index. It ignores a torn last extent.
func load(log Log) (*File, error) {
	f, r := new(File), bufio.NewReaderSize(io.NewSectionReader(log, 0, math.MaxInt64), 32<<10)
	for header := make([]byte, extentHeader); ; {
		_, err := io.ReadFull(r, header)
		e := extent{int64(le.Uint64(header)), f.logEnd + extentHeader, le.Uint32(header[8:]), le.Uint32(header[12:])}
		if err == nil {
			_, err = r.Discard(int(e.stored))
		}
		if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			return f, nil
		} else if err != nil {
			return nil, err
		}
		f.extents, f.logEnd, f.size = append(f.extents, e), e.at+int64(e.stored), max(f.size, e.offset+int64(e.length))
	}
}

// Size returns the file's length.
func (f *File) Size() int64 {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.size
}

// write returns by how much the file has grown. The bytes may reach the log only with flush.
func (f *File) write(log Log, b []byte, offset int64) (grown int64, _ error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	end := offset + int64(len(b))
	if err := f.store(log, overlapping(offset, end)); err != nil {
		return 0, err
	}
	i := slices.IndexFunc(f.open, func(o *openExtent) bool { return o.offset+o.length == offset })
	if i < 0 {
		i, f.open = len(f.open), append(f.open, &openExtent{offset: offset, ops: make([]byte, 0, 6<<10)})
	}
	o := f.open[i]
	o.ops, o.length = encode(o.ops, b), end-o.offset
	grown = max(0, end-f.size)
	f.size += grown
	return grown, f.store(log, func(o *openExtent) bool { return o.length >= extentSize })
}

func overlapping(from, to int64) func(*openExtent) bool {
	return func(o *openExtent) bool { return o.offset < to && from < o.offset+o.length }
}

// store appends the chosen open extents to the log. It needs mu.
func (f *File) store(log Log, chosen func(*openExtent) bool) (err error) {
	f.open = slices.DeleteFunc(f.open, func(o *openExtent) bool {
		if err != nil || !chosen(o) {
			return false
		}
		b := takeBuffer(extentHeader + s2.MaxEncodedLen(len(o.ops)))
		defer buffers.Put(b)
		e := extent{o.offset, f.logEnd + extentHeader, uint32(o.length), uint32(len(s2.Encode((*b)[extentHeader:], o.ops)))}
		le.PutUint64(*b, uint64(e.offset))
		le.PutUint32((*b)[8:], e.length)
		le.PutUint32((*b)[12:], e.stored)
		if _, err = log.WriteAt((*b)[:extentHeader+e.stored], f.logEnd); err == nil {
			f.extents, f.logEnd = append(f.extents, e), e.at+int64(e.stored)
		}
		return err == nil
	})
	return err
}

func (f *File) flush(log Log) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.store(log, overlapping(0, f.size))
}

// read returns the start of out, filled as far as the file goes.
func (f *File) read(log Log, out []byte, offset int64) ([]byte, error) {
	f.mu.Lock()
	out = out[:max(0, min(int64(len(out)), f.size-offset))]
	end := offset + int64(len(out))
	err := f.store(log, overlapping(offset, end))
	extents := f.extents
	f.mu.Unlock()
	clear(out)
	for _, e := range extents {
		if err == nil && e.offset < end && offset < e.offset+int64(e.length) {
			err = e.read(log, out[max(0, e.offset-offset):], int(max(0, offset-e.offset)))
		}
	}
	return out, err
}

func (e extent) read(log Log, out []byte, skip int) (err error) {
	packed, ops := takeBuffer(int(e.stored)), takeBuffer(0)
	defer buffers.Put(packed)
	defer buffers.Put(ops)
	if _, err = log.ReadAt(*packed, e.at); err != nil {
		return err
	}
	if *ops, err = s2.Decode(*ops, *packed); err != nil {
		return err
	}
	return decode(out, *ops, skip)
}

// A Buffer is a thin file in memory. It is written, closed, and then read by any number of goroutines.
type Buffer struct {
	File
	log memoryLog
}

func (b *Buffer) Write(p []byte) (int, error) {
	_, err := b.write(&b.log, p, b.Size())
	return len(p), err
}

// Close ends the writing.
func (b *Buffer) Close() error { return b.flush(&b.log) }

// ReadAt implements io.ReaderAt.
func (b *Buffer) ReadAt(p []byte, offset int64) (int, error) {
	got, err := b.read(&b.log, p, offset)
	if err == nil && len(got) < len(p) {
		err = io.EOF
	}
	return len(got), err
}

// memoryLog is only ever written at its end.
type memoryLog []byte

func (m *memoryLog) ReadAt(p []byte, at int64) (int, error) { return bytes.NewReader(*m).ReadAt(p, at) }

func (m *memoryLog) WriteAt(p []byte, at int64) (int, error) {
	*m = append((*m)[:at], p...)
	return len(p), nil
}
