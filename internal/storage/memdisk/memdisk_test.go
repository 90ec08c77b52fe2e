package memdisk

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func linkReuseAndLock(fs vfs.FS) error {
	lock, err := fs.Lock("lock")
	if err != nil {
		return err
	}
	if err := errors.Join(lock.Close(), fs.Link("lock", "linked")); err != nil {
		return err
	}
	file, err := fs.ReuseForWrite("linked", "reused", vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return file.Close()
}

// With the plain MemFS, this deadlocks.
func TestADiskIsClonedWhileItIsInUse(t *testing.T) {
	disk, done := vfs.NewCrashableMem(), make(chan error, 1)
	go func() {
		var err error
		for i, fs := 0, Live(disk); i < 2000 && err == nil; i++ {
			err = linkReuseAndLock(fs)
		}
		done <- err
	}()
	for len(done) == 0 {
		Clone(disk, vfs.CrashCloneCfg{})
	}
	if err := <-done; err != nil {
		t.Error(err)
	}
}
