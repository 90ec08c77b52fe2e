package fspath

import (
	"fmt"

	"golang.org/x/sys/unix"
)

// Identity names one file during one boot, or is "" if that cannot be told. A copy has another, even in an image of the disk.
func Identity(path string) string {
	boot, err := unix.Sysctl("kern.bootsessionuuid")
	var file unix.Stat_t
	if err != nil || unix.Stat(path, &file) != nil {
		return ""
	}
	return fmt.Sprint(boot, " ", file.Dev, file.Ino, file.Btim.Sec, file.Btim.Nsec)
}
