package engine

import "golang.org/x/sys/unix"

// bypassCache has a descriptor's writes go straight to the disk, where the file system can do that.
func bypassCache(fd uintptr) { _, _ = unix.FcntlInt(fd, unix.F_SETFL, unix.O_DIRECT) }

// preferHugePages has untouched memory come in huge pages, where the kernel has some to give.
func preferHugePages(memory []byte) { _ = unix.Madvise(memory, unix.MADV_HUGEPAGE) }
