package engine

import (
	"bytes"
	"errors"
	"log/slog"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/longshore-db/longshore/internal/base/slowtest"
	"github.com/longshore-db/longshore/internal/storage/memdisk"
)

func TestWritesOutlastAShortageOfFileDescriptors(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	for _, errno := range []syscall.Errno{syscall.ENFILE, syscall.EMFILE} {
		t.Run(errno.Error(), func(t *testing.T) {
			t.Parallel()
			var short atomic.Bool
			var mu sync.Mutex
			random, disk := rand.New(rand.NewPCG(uint64(errno), 0)), vfs.NewCrashableMem()
			e := open(t, testConfig(errorfs.Wrap(memdisk.Live(disk), errorfs.InjectorFunc(func(op errorfs.Op) error {
				mu.Lock()
				defer mu.Unlock()
				switch op.Kind {
				case errorfs.OpCreate, errorfs.OpOpen, errorfs.OpOpenDir, errorfs.OpReuseForWrite, errorfs.OpList:
					if short.Load() && random.IntN(4) == 0 {
						return errno
					}
				}
				return nil
			}))))
			lease, data := must(e.Claim(everything)), randomTables(1, 1, 1, 8, 10)
			short.Store(true)
			for key, value := range data { // each flush switches to a new or a reused write-ahead log
				check(t, lease.Put([]byte(key), []byte(value)))
				check(t, e.flush())
				check(t, e.LogDB().Set([]byte("key"), nil, pebble.Sync))
				check(t, e.LogDB().Flush())
			}
			short.Store(false)
			check(t, e.Close())
			expect(t, must(open(t, testConfig(memdisk.Clone(disk, vfs.CrashCloneCfg{}))).Claim(everything)), data)
		})
	}
}

// reuseFailsFS fails once in the middle of ReuseForWrite, as the operating system's does when it has no descriptor.
type reuseFailsFS struct {
	vfs.FS
	failed *atomic.Bool
}

func (f reuseFailsFS) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if !f.failed.Swap(true) {
		return nil, errors.Join(f.Rename(oldName, newName), syscall.ENFILE)
	}
	return f.FS.ReuseForWrite(oldName, newName, category)
}

func TestALogIsReusedThoughItsFirstOpenFails(t *testing.T) {
	t.Parallel()
	disk := reuseFailsFS{vfs.Default, new(atomic.Bool)}
	cfg := testConfig(disk)
	cfg.Dir = t.TempDir()
	e := open(t, cfg)
	eventually(t, "a log is reused", func() bool {
		check(t, e.LogDB().Set([]byte("key"), nil, pebble.Sync))
		check(t, e.LogDB().Flush())
		return disk.failed.Load()
	})
}

func TestAFatalFailureOfAJournalIsLoggedInWords(t *testing.T) {
	t.Parallel()
	for _, kind := range []errorfs.OpKind{errorfs.OpCreate, errorfs.OpFileWrite, errorfs.OpFileSyncData} {
		var log bytes.Buffer
		cfg := testConfig(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == kind && isWriteAheadLog(op.Path) {
				return syscall.ENXIO
			}
			return nil
		})))
		cfg.Log = slog.New(slog.NewTextHandler(&log, nil))
		options := newDisk(cfg).logOptions()
		check(t, options.FS.MkdirAll(testDir, dirMode))
		if db, err := pebble.Open(testDir, options); err == nil {
			batch := db.NewBatch() // a plain synced write would panic
			check(t, batch.Set([]byte("key"), nil, nil))
			check(t, db.ApplyNoSyncWait(batch, pebble.Sync))
			_, _ = batch.SyncWait(), db.Close()
		}
		if !strings.Contains(log.String(), syscall.ENXIO.Error()) {
			t.Errorf("after a failure of operation %d, the log says %q", kind, log.String())
		}
	}
}
