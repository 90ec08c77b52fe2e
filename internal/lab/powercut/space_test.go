package powercut

import (
	"errors"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func emptyDisk(t *testing.T) (dir string, disk *FS, file vfs.File) {
	dir = filepath.Join(t.TempDir(), "data")
	disk = must(Open(dir))
	check(disk.MkdirAll(dir, 0o700))
	file = must(disk.Create(filepath.Join(dir, "file"), vfs.WriteCategoryUnspecified))
	t.Cleanup(func() { check(file.Close()) })
	return dir, disk, file
}

func TestSmallDiskFillsAndDeletesFreeIt(t *testing.T) {
	const mib = 1 << 20
	dir, disk, file := emptyDisk(t)
	check(SetSize(dir, 10*mib, 7*mib))
	must(file.Write(make([]byte, 2*mib)))
	if _, err := file.Write(make([]byte, 2*mib)); !errors.Is(err, syscall.ENOSPC) {
		t.Errorf("a write past the disk's size ended with %v", err)
	}
	if usage := must(disk.GetDiskUsage(dir)); usage.TotalBytes != 10*mib || usage.UsedBytes/mib != 9 {
		t.Errorf("the full disk reports %+v", usage)
	}
	check(disk.Remove(filepath.Join(dir, "file")))
	if usage := must(disk.GetDiskUsage(dir)); usage.UsedBytes/mib != 7 {
		t.Errorf("after a delete, the disk reports %+v", usage)
	}
}

func TestFrozenDiskHoldsSyncsUntilThawed(t *testing.T) {
	dir, _, file := emptyDisk(t)
	check(Freeze(dir))
	synced := make(chan error)
	go func() { synced <- file.Sync() }()
	select {
	case err := <-synced:
		t.Fatalf("a sync on a frozen disk ended with %v", err)
	case <-time.After(100 * time.Millisecond):
	}
	check(Thaw(dir))
	check(<-synced)
}
