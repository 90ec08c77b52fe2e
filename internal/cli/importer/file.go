package importer

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"

	"golang.org/x/sys/unix"

	"github.com/longshore-db/longshore/internal/storage/objstore"
)

// A file is an input that can be read more than once, and from any offset.
type file interface {
	open(ctx context.Context) (io.ReadCloser, error)
	readAt(ctx context.Context, p []byte, offset int64) (int, error)
	// stat returns its present size and ETag.
	stat(ctx context.Context) (objstore.Entry, error)
}

// A localFile is a path. It holds no descriptor between reads.
type localFile string

func (f localFile) open(context.Context) (io.ReadCloser, error) { return os.Open(string(f)) }

func (f localFile) readAt(_ context.Context, p []byte, offset int64) (int, error) {
	file, err := os.Open(string(f))
	if err != nil {
		return 0, err
	}
	defer file.Close()
	return file.ReadAt(p, offset)
}

func (f localFile) stat(context.Context) (objstore.Entry, error) { return statLocal(string(f), "") }

// statLocal returns a file's entry under a name. Its ETag is the time of change that programs can set, and then the one that they cannot.
func statLocal(path, name string) (objstore.Entry, error) {
	var info unix.Stat_t
	if err := unix.Stat(path, &info); err != nil {
		return objstore.Entry{}, &fs.PathError{Op: "stat", Path: path, Err: err}
	}
	return objstore.Entry{Name: name, Size: info.Size, ETag: fmt.Sprintf("%d.%d %d", info.Mtim.Sec, info.Mtim.Nsec, info.Ctim.Nano()), Written: info.Mtim.Nano()}, nil
}

var errChanged = errors.New("the file changed while it was being read; try again once nothing writes to it")

// watchFile returns a check that fails if in is an open file that has been written to since.
func watchFile(in io.Reader) (check func() error) {
	if f, ok := in.(*os.File); ok {
		if before, err := f.Stat(); err == nil && before.Mode().IsRegular() {
			return func() error {
				now, err := f.Stat()
				if err == nil && (now.Size() != before.Size() || !now.ModTime().Equal(before.ModTime())) {
					return errChanged
				}
				return err
			}
		}
	}
	return func() error { return nil }
}

// An object is a file in a bucket.
type object struct {
	store objstore.RetryingStore
	// pinned is the store for its contents, which come in many answers that must all be of one version.
	pinned objstore.RetryingStore
	name   string
	size   int64 // as it was listed; negative if the store does not say
}

// stat takes the size from a listing if a read does not state it, and the listing is allowed.
func (o object) stat(ctx context.Context) (objstore.Entry, error) {
	e, err := o.store.Stat(ctx, o.name)
	if err != nil || e.Size != objstore.UnknownSize {
		return e, err
	}
	err = o.store.ListPart(ctx, o.name, "", func(first objstore.Entry) bool {
		if first.Name == o.name {
			e.Size = first.Size
		}
		return false
	})
	if errors.Is(err, objstore.ErrDenied) || errors.Is(err, fs.ErrInvalid) {
		return e, nil
	}
	return e, err
}

func (o object) readAt(ctx context.Context, p []byte, offset int64) (int, error) {
	body, err := openTwice(func() (io.ReadCloser, error) { return o.pinned.GetRange(ctx, o.name, offset, int64(len(p))) })
	if err != nil {
		return 0, err
	}
	defer body.Close()
	n, err := io.ReadFull(body, p)
	if errors.Is(err, io.ErrUnexpectedEOF) {
		err = io.EOF
	}
	return n, err
}

func (in Input) readerAt(ctx context.Context) io.ReaderAt {
	return readerAt(func(p []byte, offset int64) (int, error) { return in.file.readAt(ctx, p, offset) })
}

// readerAt makes an [io.ReaderAt] of a function.
type readerAt func(p []byte, offset int64) (int, error)

func (r readerAt) ReadAt(p []byte, offset int64) (int, error) { return r(p, offset) }
