package thin

import (
	"context"
	"errors"
	"fmt"
	iofs "io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
)

const (
	// A disk keeps its files in one of these subfolders, so that ordinary files are never taken for thin ones.
	tablesThinDir = "thin-tables"
	allThinDir    = "thin-all"

	unmountRetry = 100 * time.Millisecond
)

// ErrNoMount means that this machine or user cannot mount a thin disk.
var ErrNoMount = errors.New("cannot mount a thin disk, which needs FUSE, and root or fusermount3")

// A Disk describes a thin disk.
type Disk struct {
	Dir  string // the real folder that holds it
	At   string // where it is mounted
	Size int64  // that it claims to have; only thin files count as used
	// All makes every file thin, as a store needs. Otherwise only a node's packs and tables are.
	All bool
	// Meter, if set, caps and counts the disk's traffic.
	Meter *Meter
}

// volume is a mounted Disk.
type volume struct {
	Disk
	used  atomic.Int64
	files sync.Map // of *File, by the inode of the log
	// naming is held to change which names and inodes there are.
	naming sync.Mutex
}

func (v *volume) isThin(name string) bool {
	return v.All || strings.HasSuffix(name, ".pack") || strings.HasSuffix(name, ".sst")
}

// Serve mounts the disk through FUSE and calls ready. It returns once the disk has been unmounted, which it
// does itself when ctx has ended and nothing uses the disk. Thin files bypass the page cache.
func Serve(ctx context.Context, d Disk, ready func()) error {
	v, dir := &volume{Disk: d}, filepath.Join(d.Dir, tablesThinDir)
	if d.All {
		dir = filepath.Join(d.Dir, allThinDir)
	}
	if err := errors.Join(os.MkdirAll(dir, 0o700), os.MkdirAll(d.At, 0o700)); err != nil {
		return err
	}
	if entries, err := os.ReadDir(d.At); err != nil || len(entries) > 0 {
		return errors.Join(fmt.Errorf("%s must be an empty folder", d.At), err)
	}
	lock, err := os.Open(dir)
	if err != nil {
		return err
	}
	defer lock.Close()
	if err := syscall.Flock(int(lock.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		return fmt.Errorf("lock %s (is it mounted already?): %w", d.Dir, err)
	}
	if err := filepath.WalkDir(dir, v.index); err != nil {
		return err
	}
	root, err := fs.NewLoopbackRoot(dir)
	if err != nil {
		return err
	}
	options := &fs.Options{
		EntryTimeout: new(time.Second), AttrTimeout: new(time.Second),
		MountOptions: fuse.MountOptions{Name: "thin", DirectMount: true, DisableXAttrs: true, DisableReadDirPlus: true, DisableSplice: true, MaxWrite: 1 << 20},
	}
	system := fs.NewNodeFS(&node{root.(*fs.LoopbackNode), v}, options)
	if d.Meter != nil { // or the kernel would reach ordinary files by itself
		system, options.DisabledCapabilities = &metered{RawFileSystem: system, meter: d.Meter}, fuse.CAP_PASSTHROUGH
	}
	server, err := fuse.NewServer(system, d.At, &options.MountOptions)
	if err == nil {
		go server.Serve()
		err = server.WaitMount()
	}
	if err != nil {
		return fmt.Errorf("%s: %w: %w", d.At, ErrNoMount, err)
	}
	defer context.AfterFunc(ctx, func() {
		for server.Unmount() != nil {
			time.Sleep(unmountRetry)
		}
	})()
	ready()
	server.Wait()
	return nil
}

// index takes in a file of an earlier run.
func (v *volume) index(path string, entry iofs.DirEntry, err error) error {
	if err != nil || !entry.Type().IsRegular() || !v.isThin(path) {
		return err
	}
	known, stat := v.fileAt(path)
	if known != nil { // by another name
		return nil
	}
	log, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer log.Close()
	file, err := load(log)
	if err != nil {
		return err
	}
	v.files.Store(stat.Ino, file)
	if v.used.Add(file.size); stat.Size > file.logEnd {
		return log.Truncate(file.logEnd)
	}
	return nil
}

// fileAt returns the thin file whose log is at a path, or nil.
func (v *volume) fileAt(path string) (file *File, stat syscall.Stat_t) {
	if v.isThin(path) && syscall.Lstat(path, &stat) == nil {
		if known, ok := v.files.Load(stat.Ino); ok {
			file = known.(*File)
		}
	}
	return file, stat
}

// unname calls remove, which takes a name away, and forgets the file if it had no other.
func (v *volume) unname(path string, remove func() syscall.Errno) syscall.Errno {
	v.naming.Lock()
	defer v.naming.Unlock()
	file, stat := v.fileAt(path)
	errno := remove()
	if errno == 0 && file != nil && stat.Nlink == 1 {
		v.files.Delete(stat.Ino)
		v.used.Add(-file.Size())
	}
	return errno
}
