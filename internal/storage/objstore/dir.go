package objstore

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
)

// TempPrefix starts the name of a file that a directory store is still writing.
const TempPrefix = ".partial-"

// errNoDirSync is a lasting refusal: without that sync, a power cut could take files from a finished backup.
var errNoDirSync = fmt.Errorf("%w: the file system cannot sync a directory: use another file system, or an object store", fs.ErrInvalid)

// dirStore keeps objects as files under an absolute directory, which the first Put creates.
type dirStore struct {
	root     string
	existing string       // the path of Options.Existing, or else root
	made     *atomic.Bool // existing is known to have existed

	mount   *mount
	waiting func(error) // Options.Waiting
	held    *heldFolder // nil unless the store is from HoldShare
}

func newDirStore(root string, o Options) dirStore {
	d := dirStore{root, filepath.Join(root, filepath.FromSlash(o.Existing)), new(atomic.Bool), mountAt(root), o.Waiting, nil}
	d.made.Store(o.Existing != "")
	return d
}

// folderGone is the ErrNoBucket of a directory.
type folderGone string

func (f folderGone) Error() string {
	return "the backup's folder " + string(f) + " is not there: mount its share, at the same path for every process, or if it was deleted, cancel the job that uses it"
}
func (folderGone) Unwrap() error { return ErrNoBucket }

// FolderGone reports whether err is about a directory that has gone. Unlike a bucket, it may come back with its objects.
func FolderGone(err error) bool { return errors.As(err, new(folderGone)) }

// checkMounted fails if a directory that is known to have existed is now missing.
func (d dirStore) checkMounted() error {
	if !d.made.Load() { // before the look, since another put may make the directory just after it
		return d.held.check()
	}
	if _, err := os.Stat(d.existing); errors.Is(err, fs.ErrNotExist) {
		return folderGone(d.existing)
	}
	return nil
}

// MakeFolder creates a folder of a directory store, for others to open as Options.Existing. S3 has no folders.
func (p RetryingStore) MakeFolder(ctx context.Context, folder string) error {
	if d, ok := p.store.(dirStore); ok {
		path := filepath.Join(d.root, filepath.FromSlash(folder))
		if err := d.change(ctx, func(context.Context) error { return d.makeDirs(path) }); err != nil {
			return fileError("create", path, err)
		}
	}
	return nil
}

// RemoveFolder removes a folder of a directory store, and then its parent, if they are empty.
func (p RetryingStore) RemoveFolder(ctx context.Context, folder string) error {
	if d, ok := p.store.(dirStore); ok {
		return d.removeEmpty(ctx, []string{filepath.Dir(folder), folder})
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
	return detach(ctx, d, func() (Object, error) { return d.open(ctx, path, offset, length) }, func(o Object) { _ = o.Close() })
}

func (d dirStore) open(ctx context.Context, path string, offset, length int64) (Object, error) {
	f, err := os.Open(path)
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
	return Object{&fileBody{ctx: ctx, store: d, f: f, next: offset, end: offset + length}, info.Size()}, nil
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
	return d.put(ctx, name, body, os.Rename)
}

func (d dirStore) PutNew(ctx context.Context, name string, body io.ReadSeeker) error {
	return d.putDetached(ctx, name, body, os.Link) // unlike a rename, a link never replaces
}

// putDetached is a put that returns when ctx ends. It then publishes nothing, unless that very call had begun.
func (d dirStore) putDetached(ctx context.Context, name string, body io.ReadSeeker, publish func(from, to string) error) error {
	if _, err := body.Seek(0, io.SeekStart); err != nil {
		return fileError("write", name, err)
	}
	content, err := io.ReadAll(body)
	if err != nil {
		return fileError("write", name, err)
	}
	return d.change(ctx, func(ctx context.Context) error {
		return d.put(ctx, name, bytes.NewReader(content), func(from, to string) error {
			if err := ctx.Err(); err != nil { // the caller has left
				return err
			}
			return publish(from, to)
		})
	})
}

func (d dirStore) put(ctx context.Context, name string, body io.ReadSeeker, publish func(from, to string) error) error {
	path, err := d.path(ctx, name)
	if err != nil {
		return err
	}
	if _, err := body.Seek(0, io.SeekStart); err != nil {
		return fileError("write", path, err)
	}
	if err := d.checkMounted(); err != nil {
		return fileError("write", path, err)
	}
	if err := d.makeDirs(filepath.Dir(path)); err != nil {
		return fileError("write", path, err)
	}
	d.made.Store(true)
	if err := writeDurably(path, body, publish); err != nil {
		return fileError("write", path, err)
	}
	return nil
}

// writeDurably writes r beside path, syncs it, gives it its name and syncs the directory.
func writeDurably(path string, r io.Reader, publish func(from, to string) error) error {
	dir := filepath.Dir(path)
	f, err := os.OpenFile(filepath.Join(dir, TempPrefix+rand.Text()), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	_, err = io.Copy(f, r)
	if err = errors.Join(err, f.Sync(), f.Close()); err == nil {
		err = publish(f.Name(), path)
	}
	_ = os.Remove(f.Name()) // already gone after a rename
	if err != nil {
		return err
	}
	return syncDir(dir)
}

// makeDirs is os.MkdirAll that also syncs each new entry, and does not make an existing directory a second time.
func (d dirStore) makeDirs(dir string) error {
	if _, err := os.Stat(dir); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if (dir == d.existing || dir == d.root) && d.made.Load() {
		return d.checkMounted()
	}
	parent := filepath.Dir(dir)
	if err := d.makeDirs(parent); err != nil {
		return err
	}
	if err := os.Mkdir(dir, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return syncDir(parent)
}

func syncDir(dir string) error {
	f, err := os.Open(dir)
	if err != nil {
		return err
	}
	if err = f.Sync(); errors.Is(err, syscall.EINVAL) || errors.Is(err, errors.ErrUnsupported) {
		err = errNoDirSync
	}
	return errors.Join(err, f.Close())
}

func (d dirStore) Delete(ctx context.Context, name string) error {
	path, err := d.path(ctx, name)
	if err != nil {
		return err
	}
	err = d.change(ctx, func(context.Context) error {
		if err := os.Remove(path); errors.Is(err, fs.ErrNotExist) {
			return d.checkMounted()
		} else if err != nil {
			return err
		}
		return syncDir(filepath.Dir(path))
	})
	if FolderGone(err) || err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fileError("delete", path, err)
	}
	return nil
}

func (dirStore) Close() error { return nil }

// fileError sorts a file system error into this package's causes.
func fileError(verb, path string, err error) error {
	switch {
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
