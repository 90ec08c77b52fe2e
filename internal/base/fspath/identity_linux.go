package fspath

import (
	"fmt"
	"os"
	"strings"

	"golang.org/x/sys/unix"
)

// Identity names one file during one boot, or is "" if that cannot be told. A copy has another, even in an image of the disk.
func Identity(path string) string {
	boot, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	var file unix.Statx_t
	if err != nil || unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_INO|unix.STATX_BTIME, &file) != nil || file.Mask&unix.STATX_INO == 0 {
		return ""
	}
	// The time of birth tells the file from a copy that was given its inode number after it was deleted.
	return fmt.Sprint(strings.TrimSpace(string(boot)), " ", file.Dev_major, file.Dev_minor, file.Ino, file.Btime.Sec, file.Btime.Nsec)
}
