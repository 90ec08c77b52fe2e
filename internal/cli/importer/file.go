package importer

import (
	"context"
	"errors"
	"io"
	"os"

	"github.com/longshore-db/longshore/internal/storage/objstore"
)

// A file is an input that can be read more than once, and from any offset.
type file interface {
	open(ctx context.Context) (io.ReadCloser, error)
	readAt(ctx context.Context, p []byte, offset int64) (int, error)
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

type object struct {
	store objstore.RetryingStore
	name  string
}

func (o object) open(ctx context.Context) (io.ReadCloser, error) { return o.store.Get(ctx, o.name) }

func (o object) readAt(ctx context.Context, p []byte, offset int64) (int, error) {
	body, err := o.store.GetRange(ctx, o.name, offset, int64(len(p)))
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
