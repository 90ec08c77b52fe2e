// Package powercut lets a real process lose what it has not synced, run out of room, or wait for a slow or frozen disk.
//
// The process works on its real files through an FS, which also keeps, in a second folder, what a
// disk would be bound to hold: each file as of its last sync, and each folder's entries as of its
// last sync. A killed process that is started again sees all that it wrote, as after any crash. If
// Cut is called in between, it sees only what was synced, in that run or an earlier one.
//
// The second folder holds:
//
//	held/INODE     a link to every file seen, which keeps its number from being reused
//	synced/INODE   the file's synced bytes
//	lists/PATH     a folder's synced entries
package powercut

import (
	"encoding/json"
	"errors"
	"io"
	"io/fs"
	"math"
	"net/url"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// syncTime is how long a sync takes, so that a crash can fall between a write and its sync.
const syncTime = time.Millisecond

// disk is the path of a process's data folder.
type disk string

func (d disk) shadow(parts ...string) string {
	return filepath.Join(append([]string{string(d) + ".durable"}, parts...)...)
}

func (d disk) list(dir string) string {
	relative, _ := filepath.Rel(string(d), dir) // both are absolute
	return d.shadow("lists", "_"+url.PathEscape(relative))
}

func (d disk) prepare() error {
	return errors.Join(os.MkdirAll(d.shadow("held"), 0o700), os.MkdirAll(d.shadow("synced"), 0o700), os.MkdirAll(d.shadow("lists"), 0o700))
}

func (d disk) full() bool {
	_, err := os.Stat(string(d) + ".full")
	return err == nil
}

// hold returns a file's identity, which no other file will have.
func (d disk) hold(path string) (string, error) {
	info, err := os.Lstat(path)
	if err != nil {
		return "", err
	}
	inode := strconv.FormatUint(info.Sys().(*syscall.Stat_t).Ino, 10)
	if err := os.Link(path, d.shadow("held", inode)); err != nil && !errors.Is(err, fs.ErrExist) {
		return "", err
	}
	return inode, nil
}

// entries maps a folder's names to inodes. A subfolder has none.
type entries map[string]string

func (d disk) syncDir(dir string) (entries, error) {
	found, err := os.ReadDir(dir)
	if err != nil {
		return nil, err
	}
	list := entries{}
	for _, entry := range found {
		if list[entry.Name()] = ""; !entry.IsDir() {
			if list[entry.Name()], err = d.hold(filepath.Join(dir, entry.Name())); err != nil {
				return nil, err
			}
		}
	}
	data, err := json.Marshal(list)
	if err != nil {
		return nil, err
	}
	if err := os.WriteFile(d.shadow("next"), data, 0o600); err != nil {
		return nil, err
	}
	return list, os.Rename(d.shadow("next"), d.list(dir))
}

type extent struct{ offset, length int64 }

var wholeFile = []extent{{0, math.MaxInt64}}

func (d disk) syncFile(inode string, extents []extent) error {
	from, err := os.Open(d.shadow("held", inode))
	if err != nil {
		return err
	}
	defer from.Close()
	to, err := os.OpenFile(d.shadow("synced", inode), os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	for _, e := range extents {
		if _, err := io.Copy(io.NewOffsetWriter(to, e.offset), io.NewSectionReader(from, e.offset, e.length)); err != nil {
			return errors.Join(err, to.Close())
		}
	}
	return to.Close()
}

// FS is the file system of one process. It takes absolute paths inside the data folder.
type FS struct {
	vfs.FS
	disk disk

	mu     sync.Mutex // held while names change, so that a folder's sync sees one moment
	inodes map[string]*inode

	gauge gauge
}

type inode struct {
	name    string
	syncing sync.Mutex // a sync waits for the one that took its extents
	mu      sync.Mutex
	dirty   []extent
}

// Open returns the file system for the data folder dir, an absolute path.
func Open(dir string) (*FS, error) {
	return &FS{FS: vfs.Default, disk: disk(dir), inodes: map[string]*inode{}}, disk(dir).prepare()
}

// Unwrap implements vfs.FS.
func (f *FS) Unwrap() vfs.FS { return f.FS }

func (f *FS) open(path string, open func() (vfs.File, error)) (vfs.File, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	opened, err := open()
	if err != nil {
		return nil, err
	}
	if info, err := opened.Stat(); err == nil && info.IsDir() {
		return &file{File: opened, fs: f, dir: path}, nil
	}
	name, err := f.disk.hold(path)
	if err != nil {
		return nil, errors.Join(err, opened.Close())
	}
	if f.inodes[name] == nil { // An earlier run may have left any of it unsynced.
		f.inodes[name] = &inode{name: name, dirty: []extent{wholeFile[0]}}
	}
	return &file{File: opened, fs: f, inode: f.inodes[name]}, nil
}

// Create implements vfs.FS.
func (f *FS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	f.disk.awaitThaw()
	return f.open(name, func() (vfs.File, error) { return f.FS.Create(name, category) })
}

// Open implements vfs.FS.
func (f *FS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	return f.open(name, func() (vfs.File, error) { return f.FS.Open(name, options...) })
}

// OpenReadWrite implements vfs.FS.
func (f *FS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return f.open(name, func() (vfs.File, error) { return f.FS.OpenReadWrite(name, category, options...) })
}

// OpenDir implements vfs.FS.
func (f *FS) OpenDir(name string) (vfs.File, error) {
	return f.open(name, func() (vfs.File, error) { return f.FS.OpenDir(name) })
}

// ReuseForWrite implements vfs.FS.
func (f *FS) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return f.open(newName, func() (vfs.File, error) { return f.FS.ReuseForWrite(oldName, newName, category) })
}

// GetDiskUsage implements vfs.FS.
func (f *FS) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	usage, err := f.FS.GetDiskUsage(path)
	if size, used := f.gauge.measure(f.disk, 0); size > 0 {
		used = min(used, size)
		usage = vfs.DiskUsage{TotalBytes: uint64(size), UsedBytes: uint64(used), AvailBytes: uint64(size - used)}
	}
	if f.disk.full() {
		usage.AvailBytes, usage.UsedBytes = 0, usage.TotalBytes
	}
	return usage, err
}

// Rename implements vfs.FS, for files.
func (f *FS) Rename(oldName, newName string) error {
	f.disk.awaitThaw()
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.FS.Rename(oldName, newName)
}

// Remove implements vfs.FS.
func (f *FS) Remove(name string) error {
	f.disk.awaitThaw()
	defer f.gauge.forget()
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.FS.Remove(name)
}

// RemoveAll implements vfs.FS. A folder's entries are gone at once, synced or not.
func (f *FS) RemoveAll(name string) error {
	f.disk.awaitThaw()
	defer f.gauge.forget()
	f.mu.Lock()
	defer f.mu.Unlock()
	return errors.Join(f.FS.RemoveAll(name), os.RemoveAll(f.disk.list(name)))
}

// file is an open file, or else the folder dir.
type file struct {
	vfs.File
	fs     *FS
	inode  *inode
	dir    string
	offset int64
}

func (f *file) Read(p []byte) (int, error) {
	n, err := f.File.Read(p)
	f.offset += int64(n)
	return n, err
}

func (f *file) Write(p []byte) (int, error) {
	if err := f.fs.admit(len(p)); err != nil {
		return 0, err
	}
	n, err := f.File.Write(p)
	f.inode.wrote(f.offset, n)
	f.offset += int64(n)
	return n, err
}

func (f *file) WriteAt(p []byte, offset int64) (int, error) {
	if err := f.fs.admit(len(p)); err != nil {
		return 0, err
	}
	n, err := f.File.WriteAt(p, offset)
	f.inode.wrote(offset, n)
	return n, err
}

func (i *inode) wrote(offset int64, n int) {
	i.mu.Lock()
	defer i.mu.Unlock()
	if last := len(i.dirty) - 1; last >= 0 && i.dirty[last].offset+i.dirty[last].length == offset {
		i.dirty[last].length += int64(n)
	} else {
		i.dirty = append(i.dirty, extent{offset, int64(n)})
	}
}

// Preallocate holds real blocks, so that deleting a process's reserve frees room on a small disk.
func (f *file) Preallocate(offset, length int64) error {
	if err := f.fs.admit(int(length)); err != nil {
		return err
	}
	return f.File.Preallocate(offset, length)
}

func (*file) SyncTo(int64) (fullSync bool, _ error) { return false, nil }

func (f *file) SyncData() error { return f.Sync() }

func (f *file) Sync() error {
	f.fs.disk.awaitThaw()
	time.Sleep(syncTime + f.fs.disk.syncDelay())
	if f.inode == nil {
		f.fs.mu.Lock()
		defer f.fs.mu.Unlock()
		if len(f.dir) < len(f.fs.disk) {
			return nil // It lies above the data folder.
		}
		_, err := f.fs.disk.syncDir(f.dir)
		return err
	}
	i := f.inode
	i.syncing.Lock()
	defer i.syncing.Unlock()
	i.mu.Lock()
	dirty := i.dirty
	i.dirty = nil
	i.mu.Unlock()
	return f.fs.disk.syncFile(i.name, dirty)
}
