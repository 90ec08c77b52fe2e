// Package memdisk lets a test cut the power of a disk in memory while that is in use. [FS] is such a disk, which can also fill up.
//
// Pebble's MemFS is another. Three of its methods take its read lock twice, and so deadlock with a CrashClone that begins in between.
// [Live] and [Clone] keep them apart.
package memdisk

import (
	"io"
	"sync"
	"weak"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// locks has a *sync.RWMutex for each disk. Its keys are weak, so that it keeps no disk in memory.
var locks sync.Map

func lockOf(disk *vfs.MemFS) *sync.RWMutex {
	lock, _ := locks.LoadOrStore(weak.Make(disk), new(sync.RWMutex))
	return lock.(*sync.RWMutex)
}

// Clone is CrashClone for a disk that may be in use through [Live].
func Clone(disk *vfs.MemFS, config vfs.CrashCloneCfg) *vfs.MemFS {
	cloning := lockOf(disk)
	cloning.Lock()
	defer cloning.Unlock()
	return disk.CrashClone(config)
}

// Live returns the file system through which to use a disk that [Clone] may copy at any moment.
func Live(disk *vfs.MemFS) vfs.FS { return live{disk, lockOf(disk)} }

type live struct {
	*vfs.MemFS
	cloning *sync.RWMutex
}

func (d live) Link(from, to string) error {
	d.cloning.RLock()
	defer d.cloning.RUnlock()
	return d.MemFS.Link(from, to)
}

func (d live) ReuseForWrite(from, to string, category vfs.DiskWriteCategory) (vfs.File, error) {
	d.cloning.RLock()
	defer d.cloning.RUnlock()
	return d.MemFS.ReuseForWrite(from, to, category)
}

func (d live) Lock(name string) (io.Closer, error) {
	d.cloning.RLock()
	defer d.cloning.RUnlock()
	return d.MemFS.Lock(name)
}
