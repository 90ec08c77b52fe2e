//go:build !linux

package engine

import "github.com/cockroachdb/pebble/v2/vfs"

func bypassCache(uintptr) {}

func allocateBlocks(uintptr, int64) bool { return false }

func lengthenFile(uintptr, int64) bool { return false }

func dropCached(uintptr, int64, int64) {}

func preferHugePages([]byte) {}

func flushRange(file vfs.File, offset, length int64) error {
	_, err := file.SyncTo(offset + length)
	return err
}
