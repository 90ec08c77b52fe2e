package memdisk

import (
	"io"
	"io/fs"
	"maps"
	"path"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// file is an open file or folder of an FS.
type file struct {
	fs     *FS
	node   *inode
	name   string
	offset int64
}

func (f *file) Read(p []byte) (int, error) {
	n, err := f.ReadAt(p, f.offset)
	if f.offset += int64(n); n > 0 {
		return n, nil
	}
	return 0, err
}

func (f *file) ReadAt(p []byte, offset int64) (int, error) {
	f.fs.mu.Lock()
	defer f.fs.mu.Unlock()
	n := copy(p, f.node.data[min(int(offset), len(f.node.data)):])
	if n < len(p) {
		return n, io.EOF
	}
	return n, nil
}

func (f *file) Write(p []byte) (int, error) {
	n, err := f.WriteAt(p, f.offset)
	f.offset += int64(n)
	return n, err
}

func (f *file) WriteAt(p []byte, offset int64) (int, error) {
	defer f.fs.beginChange(false)()
	n, start, end := f.node, int(offset), int(offset)+len(p)
	if err := f.fs.allocate(n, int64(end)); err != nil {
		return 0, &fs.PathError{Op: "write", Path: f.name, Err: err}
	}
	if start < n.synced {
		n.undo = append(n.undo, overwrite{start, slices.Clone(n.data[start:min(end, n.synced)])})
	}
	if end > len(n.data) {
		n.data = append(n.data, make([]byte, end-len(n.data))...)
	}
	n.modified = time.Now()
	return copy(n.data[start:], p), nil
}

func (f *file) Preallocate(offset, length int64) error {
	defer f.fs.beginChange(false)()
	return f.fs.allocate(f.node, offset+length)
}

func (f *file) Sync() error {
	defer f.fs.beginChange(true)()
	f.node.sync()
	return nil
}

func (n *inode) sync() { n.synced, n.undo, n.syncedEntries = len(n.data), nil, maps.Clone(n.entries) }

func (f *file) Stat() (vfs.FileInfo, error) {
	f.fs.mu.Lock()
	defer f.fs.mu.Unlock()
	i := info{name: path.Base(f.name), size: int64(len(f.node.data)), mode: 0o600, modified: f.node.modified}
	if f.node.entries != nil {
		i.mode = fs.ModeDir | 0o700
	}
	return i, nil
}

func (f *file) SyncData() error                     { return f.Sync() }
func (*file) SyncTo(int64) (fullSync bool, _ error) { return false, nil }
func (*file) Prefetch(_, _ int64) error             { return nil }
func (*file) Fd() uintptr                           { return vfs.InvalidFd }
func (*file) Close() error                          { return nil }

type info struct {
	name     string
	size     int64
	mode     fs.FileMode
	modified time.Time
}

func (i info) Name() string         { return i.name }
func (i info) Size() int64          { return i.size }
func (i info) Mode() fs.FileMode    { return i.mode }
func (i info) ModTime() time.Time   { return i.modified }
func (i info) IsDir() bool          { return i.mode.IsDir() }
func (info) Sys() any               { return nil }
func (info) DeviceID() vfs.DeviceID { return vfs.DeviceID{} }
