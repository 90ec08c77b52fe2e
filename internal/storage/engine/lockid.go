package engine

import (
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/longshore-db/longshore/internal/base/fspath"
)

// LockID names the lock that this process holds on its directory, or is "" if that cannot be told. Two processes with the
// same LockID cannot have the disk open at once. A copy of the directory has another, and so has the directory after a reboot.
func (d *Disk) LockID() string {
	if simulated, ok := vfs.Root(d.fs).(interface{ LockID(path string) string }); ok {
		return simulated.LockID(d.path(lockFile))
	} else if vfs.Root(d.fs) != vfs.Default {
		return ""
	}
	return fspath.Identity(d.path(lockFile))
}
