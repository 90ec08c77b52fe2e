package memdisk

import (
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// FS is a file system in memory that has a size, and knows what a power cut would leave of it.
// Unlike Pebble's, it copies nothing at a sync. It is safe for concurrent use.
type FS struct {
	// Before, if set, is called ahead of each change and sync, with no lock held. It may sleep.
	Before func(sync bool)
	// Boot names the machine, and its run since it last lost power.
	Boot string

	mu           sync.Mutex
	root         *inode
	locked       map[string]bool
	size, others int64 // the capacity, and how much of it other data takes
	used         int64 // by files that have a name
}

// An inode is a file, or a folder if it has entries.
type inode struct {
	entries, syncedEntries map[string]*inode

	data      []byte
	synced    int         // the length at the last sync
	undo      []overwrite // of bytes below that length, since then
	allocated int64       // at least len(data)
	names     int
	modified  time.Time
}

type overwrite struct {
	at  int
	was []byte
}

func newFolder() *inode { return &inode{entries: map[string]*inode{}} }

// New returns an empty file system of size bytes.
func New(size int64) *FS { return &FS{root: newFolder(), locked: map[string]bool{}, size: size} }

// Resize sets the capacity, and how much of it other data takes. Writes that need more fail with ENOSPC.
func (f *FS) Resize(size, others int64) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.size, f.others = size, others
}

// GetDiskUsage implements vfs.FS.
func (f *FS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	used := min(f.used+f.others, f.size)
	return vfs.DiskUsage{TotalBytes: uint64(f.size), UsedBytes: uint64(used), AvailBytes: uint64(f.size - used)}, nil
}

// beginChange takes the lock, and returns what releases it.
func (f *FS) beginChange(sync bool) (end func()) {
	if f.Before != nil {
		f.Before(sync)
	}
	f.mu.Lock()
	return f.mu.Unlock
}

func parts(name string) []string {
	return strings.FieldsFunc(path.Clean("/"+name), func(r rune) bool { return r == '/' })
}

// find needs the lock, as do the other unexported methods.
func (f *FS) find(name string) (*inode, error) {
	n := f.root
	for _, part := range parts(name) {
		if n.entries == nil {
			return nil, &fs.PathError{Op: "open", Path: name, Err: syscall.ENOTDIR}
		} else if n = n.entries[part]; n == nil {
			return nil, &fs.PathError{Op: "open", Path: name, Err: syscall.ENOENT}
		}
	}
	return n, nil
}

// bind makes a name stand for n, or for nothing if n is nil.
func (f *FS) bind(name string, n *inode) error {
	folder, err := f.find(path.Dir(path.Clean(name)))
	if err != nil {
		return err
	} else if folder.entries == nil {
		return &fs.PathError{Op: "open", Path: name, Err: syscall.ENOTDIR}
	}
	base := path.Base(name)
	if n != nil {
		n.names++
	}
	if old := folder.entries[base]; old != nil {
		f.release(old)
	}
	if folder.entries[base] = n; n == nil {
		delete(folder.entries, base)
	}
	return nil
}

func (f *FS) release(n *inode) {
	if n.names--; n.names == 0 {
		f.used -= n.allocated
		for _, entry := range n.entries {
			f.release(entry)
		}
	}
}

// allocate makes room for a file of so many bytes.
func (f *FS) allocate(n *inode, length int64) error {
	if more := length - n.allocated; more > 0 && n.names > 0 {
		if f.used+f.others+more > f.size {
			return syscall.ENOSPC
		}
		f.used, n.allocated = f.used+more, length
	}
	return nil
}

// Create implements vfs.FS.
func (f *FS) Create(name string, _ vfs.DiskWriteCategory) (vfs.File, error) {
	defer f.beginChange(false)()
	n := &inode{modified: time.Now()}
	if err := f.bind(name, n); err != nil {
		return nil, err
	}
	return &file{fs: f, node: n, name: name}, nil
}

// Open implements vfs.FS.
func (f *FS) Open(name string, _ ...vfs.OpenOption) (vfs.File, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	n, err := f.find(name)
	if err != nil {
		return nil, err
	}
	return &file{fs: f, node: n, name: name}, nil
}

// OpenDir implements vfs.FS.
func (f *FS) OpenDir(name string) (vfs.File, error) { return f.Open(name) }

// OpenReadWrite implements vfs.FS.
func (f *FS) OpenReadWrite(name string, category vfs.DiskWriteCategory, _ ...vfs.OpenOption) (vfs.File, error) {
	if opened, err := f.Open(name); err == nil {
		return opened, nil
	}
	return f.Create(name, category)
}

// ReuseForWrite implements vfs.FS.
func (f *FS) ReuseForWrite(from, to string, _ vfs.DiskWriteCategory) (vfs.File, error) {
	if err := f.Rename(from, to); err != nil {
		return nil, err
	}
	return f.Open(to)
}

// Link implements vfs.FS.
func (f *FS) Link(from, to string) error {
	defer f.beginChange(false)()
	n, err := f.find(from)
	if err != nil {
		return err
	} else if _, err := f.find(to); err == nil {
		return &os.LinkError{Op: "link", Old: from, New: to, Err: syscall.EEXIST}
	}
	return f.bind(to, n)
}

// Rename implements vfs.FS.
func (f *FS) Rename(from, to string) error {
	defer f.beginChange(false)()
	n, err := f.find(from)
	if old, _ := f.find(to); err != nil || old == n {
		return err
	} else if old != nil && len(old.entries) > 0 {
		return &os.LinkError{Op: "rename", Old: from, New: to, Err: syscall.ENOTEMPTY}
	} else if err := f.bind(to, n); err != nil {
		return err
	}
	return f.bind(from, nil)
}

// Remove implements vfs.FS.
func (f *FS) Remove(name string) error {
	defer f.beginChange(false)()
	if n, err := f.find(name); err != nil {
		return err
	} else if len(n.entries) > 0 {
		return &fs.PathError{Op: "remove", Path: name, Err: syscall.ENOTEMPTY}
	}
	return f.bind(name, nil)
}

// RemoveAll implements vfs.FS.
func (f *FS) RemoveAll(name string) error {
	defer f.beginChange(false)()
	_ = f.bind(name, nil) // fails only if there is nothing to remove
	return nil
}

// MkdirAll implements vfs.FS.
func (f *FS) MkdirAll(dir string, _ os.FileMode) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	n := f.root
	for _, part := range parts(dir) {
		if n.entries[part] == nil {
			n.entries[part] = &inode{entries: map[string]*inode{}, names: 1}
		}
		if n = n.entries[part]; n.entries == nil {
			return &fs.PathError{Op: "mkdir", Path: dir, Err: syscall.ENOTDIR}
		}
	}
	return nil
}

// Lock implements vfs.FS.
func (f *FS) Lock(name string) (io.Closer, error) {
	if _, err := f.OpenReadWrite(name, vfs.WriteCategoryUnspecified); err != nil {
		return nil, err
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.locked[name] {
		return nil, syscall.EAGAIN
	}
	f.locked[name] = true
	return fileLock{f, name}, nil
}

// LockID names a lock file in this boot. Its time of change, which Save and Load keep, tells it from a copy.
func (f *FS) LockID(name string) string {
	info, err := f.Stat(name)
	if err != nil {
		return ""
	}
	return fmt.Sprint(f.Boot, " ", info.ModTime().UnixNano())
}

type fileLock struct {
	fs   *FS
	name string
}

func (l fileLock) Close() error {
	l.fs.mu.Lock()
	defer l.fs.mu.Unlock()
	delete(l.fs.locked, l.name)
	return nil
}

// List implements vfs.FS.
func (f *FS) List(dir string) ([]string, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	n, err := f.find(dir + "/")
	if err != nil {
		return nil, err
	} else if n.entries == nil {
		return nil, &fs.PathError{Op: "readdir", Path: dir, Err: syscall.ENOTDIR}
	}
	return slices.Sorted(maps.Keys(n.entries)), nil
}

// Stat implements vfs.FS.
func (f *FS) Stat(name string) (vfs.FileInfo, error) {
	opened, err := f.Open(name)
	if err != nil {
		return nil, err
	}
	return opened.Stat()
}

// PathBase implements vfs.FS.
func (*FS) PathBase(name string) string { return path.Base(name) }

// PathJoin implements vfs.FS.
func (*FS) PathJoin(parts ...string) string { return path.Join(parts...) }

// PathDir implements vfs.FS.
func (*FS) PathDir(name string) string { return path.Dir(name) }

// Unwrap implements vfs.FS.
func (*FS) Unwrap() vfs.FS { return nil }
