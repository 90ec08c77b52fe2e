package objstore

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
)

// dirStore keeps objects as files under an absolute directory, which the first Put creates.
type dirStore struct {
	root     string
	existing string       // Options.Existing
	seen     *atomic.Bool // root is known to have existed

	mount   *mount
	waiting func(error) // Options.Waiting
	held    *heldFolder // nil unless the store is from HoldShare
}

func newDirStore(root string, o Options) dirStore {
	d := dirStore{root, o.Existing, new(atomic.Bool), mountAt(root), o.Waiting, nil}
	d.seen.Store(o.Existing != "")
	return d
}

// MakeFolder creates a folder of a directory store, for others to open as Options.Existing. S3 has no folders.
func (p RetryingStore) MakeFolder(ctx context.Context, name string) error {
	d, ok := p.store.(dirStore)
	if !ok {
		return nil
	}
	return fileError("create", filepath.Join(d.root, name), d.change(ctx, func(context.Context) error {
		return d.within(true, func(root folder) error { return root.makeDirs(name) })
	}))
}

// RemoveFolder removes a folder of a directory store, if it is empty. Its parent stays, so that the store does not look like a bare mount point.
func (p RetryingStore) RemoveFolder(ctx context.Context, folder string) error {
	if d, ok := p.store.(dirStore); ok {
		return d.removeEmpty(ctx, []string{folder})
	}
	return nil
}

func (d dirStore) path(ctx context.Context, name string) (string, error) {
	return filepath.Join(d.root, filepath.FromSlash(name)), errors.Join(ctx.Err(), checkName(name))
}

func (d dirStore) Read(ctx context.Context, name string, offset, length int64) (Object, error) {
	path, err := d.path(ctx, name)
	if err != nil {
		return Object{}, err
	}
	return detach(ctx, d, func() (Object, error) { return d.open(ctx, name, path, offset, length) }, func(o Object) { _ = o.Close() })
}

func (d dirStore) open(ctx context.Context, name, path string, offset, length int64) (Object, error) {
	var f *os.File
	err := d.within(false, func(root folder) (err error) {
		f, err = root.open(name, os.O_RDONLY)
		return err
	})
	if err != nil {
		return Object{}, fileError("read", path, err)
	}
	info, err := f.Stat()
	switch {
	case err != nil:
	case info.IsDir():
		err = errNoObject
	case offset >= info.Size() && isRange(offset, length):
		err = ErrOutOfRange
	}
	if err != nil {
		return Object{}, errors.Join(fileError("read", path, err), f.Close())
	}
	if rest := info.Size() - offset; length < 0 || length > rest {
		length = rest
	}
	return Object{ReadCloser: &fileBody{ctx: ctx, store: d, f: f, next: offset, end: offset + length}, Size: info.Size()}, nil
}

// maxFileRead bounds one read of a file, and so the buffer that a call on a dead mount keeps.
const maxFileRead = 1 << 20

// fileBody reads the bytes of f in [next, end).
type fileBody struct {
	ctx       context.Context
	f         *os.File
	next, end int64
	store     dirStore
	buffer    []byte // an abandoned read may still fill it, so it is not used after an error
}

// Close does not wait, since closing a file can hang too.
func (b *fileBody) Close() error {
	go func() { _ = b.f.Close() }() // nothing was written
	return nil
}

func (b *fileBody) Read(p []byte) (int, error) {
	if b.next == b.end {
		return 0, io.EOF
	}
	if err := b.ctx.Err(); err != nil {
		return 0, err
	}
	size := int(min(int64(len(p)), b.end-b.next, maxFileRead))
	if len(b.buffer) < size {
		b.buffer = make([]byte, size)
	}
	buffer, offset := b.buffer[:size], b.next
	n, err := detach(b.ctx, b.store, func() (int, error) { return b.f.ReadAt(buffer, offset) }, nil)
	copy(p, buffer[:n])
	if b.next += int64(n); err != nil {
		b.buffer = nil
	}
	if errors.Is(err, io.EOF) {
		err = io.ErrUnexpectedEOF // the file shrank
	}
	return n, err
}

// Put waits for its system calls whatever becomes of ctx, so that its caller knows when no object can arrive any more.
func (d dirStore) Put(ctx context.Context, name string, body io.ReadSeeker) error {
	return d.put(ctx, name, body, folder.rename)
}

func (d dirStore) PutNew(ctx context.Context, name string, body io.ReadSeeker) error {
	return d.putDetached(ctx, name, body, folder.link) // unlike a rename, a link never replaces
}

// putDetached is a put that returns when ctx ends. It then publishes nothing, unless that very call had begun.
func (d dirStore) putDetached(ctx context.Context, name string, body io.ReadSeeker, publish publisher) error {
	if _, err := body.Seek(0, io.SeekStart); err != nil {
		return fileError("write", name, err)
	}
	content, err := io.ReadAll(body)
	if err != nil {
		return fileError("write", name, err)
	}
	return d.change(ctx, func(ctx context.Context) error {
		return d.put(ctx, name, bytes.NewReader(content), func(root folder, from, to string) error {
			if err := ctx.Err(); err != nil { // the caller has left
				return err
			}
			return publish(root, from, to)
		})
	})
}

func (d dirStore) put(ctx context.Context, name string, body io.ReadSeeker, publish publisher) error {
	path, err := d.path(ctx, name)
	if err != nil {
		return err
	}
	if _, err := body.Seek(0, io.SeekStart); err != nil {
		return fileError("write", path, err)
	}
	return fileError("write", path, d.within(true, func(root folder) error { return root.write(name, body, publish) }))
}

func (d dirStore) Delete(ctx context.Context, name string) error {
	path, err := d.path(ctx, name)
	if err != nil {
		return err
	}
	err = d.change(ctx, func(context.Context) error {
		return d.within(false, func(root folder) error {
			if err := root.unlink(name, 0); err != nil {
				return err
			}
			return root.syncDir(filepath.Dir(name))
		})
	})
	return fileError("delete", path, unlessMissing(err))
}

func (dirStore) Close() error { return nil }

// fileError sorts a file system error into this package's causes. It returns nil for nil.
func fileError(verb, path string, err error) error {
	switch {
	case err == nil:
		return nil
	case errors.Is(err, fs.ErrPermission), errors.Is(err, syscall.EROFS):
		err = fmt.Errorf("%w: check the permissions of the file and its directories", ErrDenied)
	case errors.Is(err, fs.ErrExist):
		err = fs.ErrExist
	case verb == "read" && (errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR)):
		err = errNoObject
	case errors.Is(err, syscall.ENOTDIR):
		err = fmt.Errorf("%w: part of the path is not a directory", fs.ErrInvalid)
	}
	return fmt.Errorf("%s %s: %w", verb, path, err)
}
