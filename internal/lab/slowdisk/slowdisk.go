// Package slowdisk gives a process a disk whose writes are capped.
package slowdisk

import (
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/longshore-db/longshore/internal/lab/links"
)

// FS makes the writes to all its files share one rate. Reads and syncs cost nothing extra.
type FS struct {
	vfs.FS
	writes links.Bucket
}

// New caps the writes through inner, in bytes a second.
func New(inner vfs.FS, rate int64) *FS {
	f := &FS{FS: inner}
	f.writes.SetRate(rate)
	return f
}

// Unwrap implements vfs.FS.
func (f *FS) Unwrap() vfs.FS { return f.FS }

// Create implements vfs.FS.
func (f *FS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return f.wrap(f.FS.Create(name, category))
}

// OpenReadWrite implements vfs.FS.
func (f *FS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return f.wrap(f.FS.OpenReadWrite(name, category, options...))
}

// ReuseForWrite implements vfs.FS.
func (f *FS) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return f.wrap(f.FS.ReuseForWrite(oldName, newName, category))
}

func (f *FS) wrap(opened vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return file{opened, links.Path{&f.writes}}, nil
}

type file struct {
	vfs.File
	path links.Path
}

func (f file) Write(p []byte) (int, error) {
	f.path.Carry(len(p))
	return f.File.Write(p)
}

func (f file) WriteAt(p []byte, offset int64) (int, error) {
	f.path.Carry(len(p))
	return f.File.WriteAt(p, offset)
}
