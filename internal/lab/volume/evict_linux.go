package volume

import (
	"os"

	"golang.org/x/sys/unix"
)

// Evict asks the kernel to drop a file's clean pages from the page cache, so that reads go to the disk.
func Evict(file *os.File) { _ = unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED) }
