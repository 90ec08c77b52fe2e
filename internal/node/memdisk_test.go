package node_test

import (
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/longshore-db/longshore/internal/storage/memdisk"
)

// crashImage returns what a power cut would leave of a disk, which may be in use.
func crashImage(disk *vfs.MemFS) *vfs.MemFS { return memdisk.Clone(disk, vfs.CrashCloneCfg{}) }
