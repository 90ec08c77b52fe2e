package node_test

import (
	"io"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Three methods of Pebble's MemFS take its read lock twice, and so deadlock with a CrashClone that begins in between.
// cloning keeps them apart.
var cloning sync.RWMutex

// crashImage returns what a power cut would leave of a disk, which may be in use through a liveDisk.
func crashImage(disk *vfs.MemFS) *vfs.MemFS {
	cloning.Lock()
	defer cloning.Unlock()
	return disk.CrashClone(vfs.CrashCloneCfg{})
}

type liveDisk struct{ *vfs.MemFS }

func (d liveDisk) Link(from, to string) error {
	cloning.RLock()
	defer cloning.RUnlock()
	return d.MemFS.Link(from, to)
}

func (d liveDisk) ReuseForWrite(from, to string, category vfs.DiskWriteCategory) (vfs.File, error) {
	cloning.RLock()
	defer cloning.RUnlock()
	return d.MemFS.ReuseForWrite(from, to, category)
}

func (d liveDisk) Lock(name string) (io.Closer, error) {
	cloning.RLock()
	defer cloning.RUnlock()
	return d.MemFS.Lock(name)
}
