package engine

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// ErrRemounted refuses to use a path that no longer leads to the folder which the process opened.
var ErrRemounted = errors.New("a volume was mounted or unmounted under the running process, or its folder was moved; put the right one in place, and start the process again")

// pins remembers which folders a disk's paths led to when it was opened.
type pins struct {
	folders atomic.Pointer[[]pin] // the data directory comes last; nil until the opening begins
	moved   atomic.Bool
	abort   func(error) // see Config.Abort
}

type pin struct {
	prefix string // a clean path, and a separator
	info   os.FileInfo
}

// Pin returns fsys, for the caller's own files in the data directory. Its operations fail with ErrRemounted as the disk's do.
func (d *Disk) Pin(fsys vfs.FS) vfs.FS { return pinnedFS{fsys, &d.pins} }

// pinFolders pins those of the disk's folders that exist, unless any that was pinned before has changed.
func (d *Disk) pinFolders() error {
	if vfs.Root(d.fs) != vfs.Default {
		return nil // a file system in memory has no mounts
	}
	var folders []pin
	for _, name := range append(slices.Clone(d.folders), "") {
		info, err := os.Stat(d.path(name))
		if err := d.pins.check(d.path(name)); err != nil {
			return err
		}
		if err == nil {
			folders = append(folders, pin{d.path(name) + "/", info})
		} else if name == "" || !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	d.pins.folders.Store(&folders)
	return nil
}

// check fails if the folder that holds path is no longer the one that was opened, or any other has been found not to be.
func (p *pins) check(path string) error {
	folders := p.folders.Load()
	if folders == nil {
		return nil
	}
	for i, folder := range *folders {
		if i == len(*folders)-1 || strings.HasPrefix(filepath.Clean(path)+"/", folder.prefix) {
			if info, err := os.Stat(folder.prefix); errors.Is(err, fs.ErrNotExist) || err == nil && !os.SameFile(info, folder.info) {
				p.moved.Store(true)
			}
			break
		}
	}
	if !p.moved.Load() {
		return nil
	}
	err := &fs.PathError{Op: "use", Path: path, Err: ErrRemounted} // which is never taken for damage
	if p.abort != nil {
		p.abort(err)
		select {} // Pebble would panic on the error
	}
	return err
}

// pinnedFS checks each path just before it is used. Reads are checked too, since another volume's files would pass for damage.
type pinnedFS struct {
	vfs.FS
	pins *pins
}

func checked[T any](f pinnedFS, path string, use func() (T, error)) (none T, _ error) {
	if err := f.pins.check(path); err != nil {
		return none, err
	}
	return use()
}

func (f pinnedFS) change(path string, change func() error) error {
	if err := f.pins.check(path); err != nil {
		return err
	}
	return change()
}

func (f pinnedFS) Unwrap() vfs.FS { return f.FS }

func (f pinnedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return checked(f, name, func() (vfs.File, error) { return f.FS.Create(name, category) })
}

func (f pinnedFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	return checked(f, name, func() (vfs.File, error) { return f.FS.Open(name, options...) })
}

func (f pinnedFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return checked(f, name, func() (vfs.File, error) { return f.FS.OpenReadWrite(name, category, options...) })
}

func (f pinnedFS) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return checked(f, newName, func() (vfs.File, error) { return f.FS.ReuseForWrite(oldName, newName, category) })
}

func (f pinnedFS) List(dir string) ([]string, error) {
	return checked(f, dir, func() ([]string, error) { return f.FS.List(dir) })
}

func (f pinnedFS) Stat(name string) (vfs.FileInfo, error) {
	return checked(f, name, func() (vfs.FileInfo, error) { return f.FS.Stat(name) })
}

func (f pinnedFS) Link(oldName, newName string) error {
	return f.change(newName, func() error { return f.FS.Link(oldName, newName) })
}

func (f pinnedFS) Rename(oldName, newName string) error {
	return f.change(newName, func() error { return f.FS.Rename(oldName, newName) })
}

func (f pinnedFS) Remove(name string) error {
	return f.change(name, func() error { return f.FS.Remove(name) })
}

func (f pinnedFS) RemoveAll(name string) error {
	return f.change(name, func() error { return f.FS.RemoveAll(name) })
}

func (f pinnedFS) MkdirAll(dir string, mode os.FileMode) error {
	return f.change(dir, func() error { return f.FS.MkdirAll(dir, mode) })
}
