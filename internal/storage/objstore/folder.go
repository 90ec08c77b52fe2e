package objstore

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"slices"

	"golang.org/x/sys/unix"
)

// TempPrefix starts the name of a file that a directory store is still writing.
const TempPrefix = ".partial-"

// errNoDirSync is a lasting refusal: without that sync, a power cut could take files from a finished backup.
var errNoDirSync = fmt.Errorf("%w: the file system cannot sync a directory: use another file system, or an object store", fs.ErrInvalid)

// A folder is the descriptor of an open directory. Names are resolved from it, so all calls reach the same file system,
// whatever is mounted or unmounted at its path meanwhile. Unlike an [os.Root], it follows links that lead out of it.
type folder int

// anywhere resolves absolute paths.
const anywhere folder = unix.AT_FDCWD

// uninterrupted repeats a system call that a signal has interrupted, as package os does.
func uninterrupted(call func() error) error {
	for {
		if err := call(); !errors.Is(err, unix.EINTR) {
			return err
		}
	}
}

func (f folder) descriptor(name string, flags int) (fd int, err error) {
	err = uninterrupted(func() error {
		fd, err = unix.Openat(int(f), name, flags|unix.O_CLOEXEC, 0o600)
		return err
	})
	return fd, err
}

func (f folder) enter(name string) (folder, error) {
	fd, err := f.descriptor(name+"/.", searchOnly|unix.O_DIRECTORY) // the dot has an automounter mount it
	return folder(fd), err
}

func (f folder) close() { _ = unix.Close(int(f)) } // nothing was written to it

func (f folder) open(name string, flags int) (*os.File, error) {
	fd, err := f.descriptor(name, flags)
	if err != nil {
		return nil, err
	}
	return os.NewFile(uintptr(fd), name), nil
}

func (f folder) stat(name string, flags int) (info unix.Stat_t, err error) {
	err = uninterrupted(func() error { return unix.Fstatat(int(f), name, &info, flags) })
	return info, err
}

func (f folder) rename(from, to string) error {
	return uninterrupted(func() error { return unix.Renameat(int(f), from, int(f), to) })
}

func (f folder) link(from, to string) error {
	return uninterrupted(func() error { return unix.Linkat(int(f), from, int(f), to, 0) })
}

func (f folder) unlink(name string, flags int) error {
	return uninterrupted(func() error { return unix.Unlinkat(int(f), name, flags) })
}

// A publisher gives a finished file its name.
type publisher func(f folder, from, to string) error

// write writes r beside name, syncs it, gives it that name and syncs the directory.
func (f folder) write(name string, r io.Reader, publish publisher) error {
	dir := path.Dir(name)
	temp := path.Join(dir, TempPrefix+rand.Text())
	file, err := f.create(temp)
	if err != nil {
		return err
	}
	_, err = io.Copy(file, r)
	if err = errors.Join(err, file.Sync(), file.Close()); err == nil {
		err = publish(f, temp, name)
	}
	_ = f.unlink(temp, 0) // already gone after a rename
	if err != nil {
		return err
	}
	return f.syncDir(dir)
}

// create makes a file and its directories. A sweep may remove those while they are still empty, so it tries a few times.
func (f folder) create(name string) (file *os.File, err error) {
	for range 3 {
		if err = f.makeDirs(path.Dir(name)); err == nil {
			file, err = f.open(name, os.O_WRONLY|os.O_CREATE|os.O_EXCL)
		}
		if !errors.Is(err, fs.ErrNotExist) {
			break
		}
	}
	return file, err
}

// makeDirs is os.MkdirAll that also syncs each new entry.
func (f folder) makeDirs(dir string) error {
	parent := path.Dir(dir)
	if _, err := f.stat(dir, 0); !errors.Is(err, fs.ErrNotExist) || parent == dir {
		return err
	}
	if err := f.makeDirs(parent); err != nil {
		return err
	}
	if err := uninterrupted(func() error { return unix.Mkdirat(int(f), dir, 0o700) }); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return f.syncDir(parent)
}

func (f folder) syncDir(dir string) error {
	file, err := f.open(dir, os.O_RDONLY)
	if err != nil {
		return err
	}
	if err = file.Sync(); errors.Is(err, unix.EINVAL) || errors.Is(err, errors.ErrUnsupported) {
		err = errNoDirSync
	}
	return errors.Join(err, file.Close())
}

// walk visits dir and then all that is under it, in order of name. It leaves out what is missing or is deleted meanwhile.
func (f folder) walk(dir string, wanted func(name string) bool, visit func(e Entry, isDir bool)) error {
	var names []string
	file, err := f.open(dir, os.O_RDONLY|unix.O_DIRECTORY)
	if err == nil {
		names, err = file.Readdirnames(0)
		err = errors.Join(err, file.Close())
	}
	if err != nil {
		return unlessMissing(err)
	}
	visit(Entry{Name: dir}, true)
	if wanted != nil {
		names = slices.DeleteFunc(names, func(name string) bool { return !wanted(dir + "/" + name) })
	}
	slices.Sort(names)
	for _, name := range names {
		name = path.Join(dir, name)
		info, err := f.stat(name, unix.AT_SYMLINK_NOFOLLOW)
		if err == nil && info.Mode&unix.S_IFMT == unix.S_IFDIR {
			err = f.walk(name, wanted, visit)
		} else if err == nil {
			visit(Entry{Name: name, Size: info.Size}, false)
		}
		if err := unlessMissing(err); err != nil {
			return err
		}
	}
	return nil
}

func unlessMissing(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}
