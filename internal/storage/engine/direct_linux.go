package engine

import (
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// bypassCache has a descriptor's writes go straight to the disk, where the file system can do that.
func bypassCache(fd uintptr) { _, _ = unix.FcntlInt(fd, unix.F_SETFL, unix.O_DIRECT) }

// allocateBlocks gives a file blocks for size bytes, and leaves its length as it is. It reports whether it has.
// A file system in memory has no blocks, and would only clear its pages so early that they left the processor's cache.
func allocateBlocks(fd uintptr, size int64) bool {
	var fs unix.Statfs_t
	if fd == vfs.InvalidFd || unix.Fstatfs(int(fd), &fs) != nil || fs.Type == unix.TMPFS_MAGIC {
		return false
	}
	return unix.Fallocate(int(fd), unix.FALLOC_FL_KEEP_SIZE, 0, size) == nil
}

// lengthenFile gives a file a length of at least size bytes, with their blocks, and reports whether it has.
func lengthenFile(fd uintptr, size int64) bool { return unix.Fallocate(int(fd), 0, 0, size) == nil }

// dropCached takes a range of a file out of the page cache, but for pages that are not yet written. A length of 0 means the rest.
func dropCached(fd uintptr, offset, length int64) {
	_ = unix.Fadvise(int(fd), offset, length, unix.FADV_DONTNEED)
}

// preferHugePages has untouched memory come in huge pages, where the kernel has some to give.
func preferHugePages(memory []byte) { _ = unix.Madvise(memory, unix.MADV_HUGEPAGE) }

// flushRange writes a range of a file from the page cache to the disk, and waits for that. It does not make it durable.
func flushRange(file vfs.File, offset, length int64) error {
	if file.Fd() == vfs.InvalidFd {
		_, err := file.SyncTo(offset + length)
		return err
	}
	return unix.SyncFileRange(int(file.Fd()), offset, length, unix.SYNC_FILE_RANGE_WRITE_AND_WAIT)
}
