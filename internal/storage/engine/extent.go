package engine

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"strconv"
	"strings"
	"sync"
	"syscall"

	"github.com/cockroachdb/pebble/v2/objstorage"
	"github.com/cockroachdb/pebble/v2/objstorage/remote"
)

// This file presents packs to Pebble as read-only remote storage.

const packLocator remote.Locator = "pack"

// extent is one file inside a pack. Its name is all that Pebble stores, so a pack needs no index.
type extent struct {
	pack         uint64
	offset, size int64
}

func (x extent) name() string { return fmt.Sprintf("%x-%x-%x", x.pack, x.offset, x.size) }

// parseExtent reads a name from Pebble's checksummed catalog. A bad one names a missing pack.
func parseExtent(name string) (x extent) {
	name, _, _ = strings.Cut(name, summaryMark)
	pack, rest, _ := strings.Cut(name, "-")
	offset, size, _ := strings.Cut(rest, "-")
	x.pack, _ = strconv.ParseUint(pack, 16, 64)
	x.offset, _ = strconv.ParseInt(offset, 16, 64)
	x.size, _ = strconv.ParseInt(size, 16, 64)
	return x
}

// extentReader holds no descriptor between reads, so Pebble may cache many of them.
type extentReader struct {
	store *packStore
	extent
}

func (r extentReader) ReadAt(_ context.Context, p []byte, offset int64) error {
	return readTable(func() error { return r.readOnce(p, offset) })
}

func (r extentReader) readOnce(p []byte, offset int64) error {
	if offset < 0 || int64(len(p)) > r.size-offset {
		return fmt.Errorf("read past the end of %s: %w", r.name(), io.ErrUnexpectedEOF)
	}
	if n, err := r.store.readAt(r.pack, p, r.offset+offset); n < len(p) {
		if err == nil || errors.Is(err, io.EOF) {
			err = io.ErrUnexpectedEOF
		}
		r.store.readFailures.Add(1)
		return fmt.Errorf("read %s: %w", r.store.path(r.pack), err)
	}
	return nil
}

func (extentReader) Close() error  { return nil }
func (r extentReader) Size() int64 { return r.size }

func (r extentReader) NewReadHandle(objstorage.ReadBeforeSize) objstorage.ReadHandle {
	handle := objstorage.MakeNoopReadHandle(r)
	return &handle
}

// scanWindow is small enough to stay in a core's cache.
const scanWindow = 128 << 10

var scanWindows = sync.Pool{New: func() any { return new([scanWindow]byte) }}

// scanReader reads ahead in a file, for one goroutine.
type scanReader struct {
	objstorage.Readable
	buffer     *[scanWindow]byte
	start, end int64 // what buffer holds
}

func newScanReader(file objstorage.Readable) *scanReader {
	return &scanReader{Readable: file, buffer: scanWindows.Get().(*[scanWindow]byte)}
}

func (r *scanReader) ReadAt(ctx context.Context, p []byte, offset int64) error {
	data, err := r.peek(ctx, offset, len(p))
	if data == nil && err == nil {
		return r.Readable.ReadAt(ctx, p, offset)
	}
	copy(p, data)
	return err
}

// peek implements peekable.
func (r *scanReader) peek(ctx context.Context, offset int64, size int) ([]byte, error) {
	if end := offset + int64(size); offset < r.start || end > r.end {
		if end >= min(offset+scanWindow, r.Size()) {
			return nil, nil
		}
		if err := r.fill(ctx, offset); err != nil {
			return nil, err
		}
	}
	return r.buffer[offset-r.start:][:size], nil
}

// readEnd reads all of a small file, and of a larger one what opening it needs. That goes backwards from the footer, which would take four reads.
func (r *scanReader) readEnd(ctx context.Context) error {
	const indexAndProperties = 8 << 10 // of a file of a few megabytes
	if r.Size() <= scanWindow {
		return r.fill(ctx, 0)
	}
	return r.fill(ctx, r.Size()-indexAndProperties)
}

// fill reads the window that begins at offset.
func (r *scanReader) fill(ctx context.Context, offset int64) error {
	end := min(offset+scanWindow, r.Size())
	r.start, r.end = 0, 0
	if err := r.Readable.ReadAt(ctx, r.buffer[:end-offset], offset); err != nil {
		return err
	}
	r.start, r.end = offset, end
	return nil
}

func (r *scanReader) NewReadHandle(objstorage.ReadBeforeSize) objstorage.ReadHandle {
	return new(objstorage.MakeNoopReadHandle(r))
}

func (r *scanReader) Close() error {
	scanWindows.Put(r.buffer)
	return r.Readable.Close()
}

func (s *packStore) ReadObject(ctx context.Context, name string) (remote.ObjectReader, int64, error) {
	r := s.attached(parseExtent(name))
	r.noting.Store(ctx.Value(pastCacheKey{}) == nil)
	return r, r.size, nil
}

func (*packStore) Size(name string) (int64, error) { return parseExtent(name).size, nil }

// IsNotExistError picks the errors that Pebble reports as corruption.
func (*packStore) IsNotExistError(err error) bool {
	return errors.Is(err, fs.ErrNotExist) || errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, syscall.EIO)
}

// Pebble never creates, lists or deletes external files.

func (*packStore) CreateObject(string) (io.WriteCloser, error) { return nil, errors.ErrUnsupported }
func (*packStore) List(_, _ string) ([]string, error)          { return nil, errors.ErrUnsupported }
func (*packStore) Delete(string) error                         { return errors.ErrUnsupported }
