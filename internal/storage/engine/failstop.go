package engine

import (
	"errors"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// After a failed sync the kernel may drop the data and let the next sync succeed, so no file is trusted again after one.
// A table or pack is discarded, and Pebble ends the process for a write-ahead log or MANIFEST. But it tries again with its
// catalog of attached files and with a folder, and then writes a MANIFEST that depends on them.

// A failStopFile ends the process if a write or sync fails.
type failStopFile struct {
	vfs.File
	disk *Disk
}

func (f failStopFile) Write(p []byte) (int, error) {
	n, err := f.File.Write(p)
	select {
	case <-f.disk.closing: // it has stopped waiting for room, and Pebble adds nothing after a failed write
		return n, err
	default:
		return n, f.disk.failStop(err)
	}
}

func (f failStopFile) Sync() error { return f.disk.failStop(f.File.Sync()) }

// A failStopDir is a folder that ends the process if a sync fails, unless its volume is read-only and so began none.
type failStopDir struct {
	vfs.File
	disk *Disk
}

func (f failStopDir) Sync() error {
	err := f.File.Sync()
	if errors.Is(err, syscall.EROFS) {
		return err
	}
	return f.disk.failStop(err)
}

func (f countingFS) OpenDir(name string) (vfs.File, error) {
	dir, err := f.FS.OpenDir(name)
	if err != nil {
		return nil, err
	}
	return failStopDir{dir, f.disk}, nil
}

// failStop ends the process if err is not nil. While the disk is being opened it only returns err, which fails that.
func (d *Disk) failStop(err error) error {
	if err == nil || !d.opened.Load() {
		return err
	}
	// A panic on this goroutine would first release Pebble's locks, and let others go on as if all were synced.
	go pebbleLogger{d.log}.Fatalf("%v", err)
	select {}
}
