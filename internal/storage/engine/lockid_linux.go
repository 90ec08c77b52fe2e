package engine

import (
	"fmt"
	"os"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

func (d *Disk) systemLockID() string {
	boot, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err != nil || vfs.Root(d.fs) != vfs.Default {
		return ""
	}
	var file unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, d.path(lockFile), 0, unix.STATX_INO|unix.STATX_BTIME, &file) != nil || file.Mask&unix.STATX_INO == 0 {
		return ""
	}
	// The time of birth tells the file from a copy that was given its inode number after it was deleted.
	return fmt.Sprint(strings.TrimSpace(string(boot)), " ", file.Dev_major, file.Dev_minor, file.Ino, file.Btime.Sec, file.Btime.Nsec)
}
