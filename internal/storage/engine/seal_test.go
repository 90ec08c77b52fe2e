package engine

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/base/slowtest"
	"github.com/longshore-db/longshore/internal/storage/memdisk"
)

// writeBoth syncs count values of 32 KiB into each database.
func writeBoth(t *testing.T, e *Engine, count int) {
	lease, value := must(e.Claim(everything)), make([]byte, 32<<10)
	for i := range count {
		check(t, errors.Join(lease.Put(keys.Encode(1, userKey(i)), value), e.SyncData()))
		check(t, e.LogDB().Set(fmt.Append(nil, "r", i), value, pebble.Sync))
	}
}

// Memtables start small, so a database soon has several logs that it has not flushed.
func TestHarmToAnOlderLogIsNoticed(t *testing.T) {
	t.Parallel()
	original := vfs.NewCrashableMem()
	e := openSwept(t, original)
	writeBoth(t, e, 30)
	for _, dir := range []string{dataDir, logDir} {
		logs := filesIn(original, dir, ".log")
		if len(logs) < 3 {
			t.Fatalf("the %s database has only the logs %v", dir, logs)
		}
		for _, path := range logs[:len(logs)-1] {
			for name, harm := range harmsTo(original, path) {
				disk := memdisk.Clone(original, vfs.CrashCloneCfg{})
				harm(disk)
				if open(t, testConfig(disk)).DiskID() == e.DiskID() {
					t.Errorf("the disk kept its identity with %s %s", path, name)
				}
			}
		}
	}
}

// The log database may lose its latest writes, as a rolled-back disk does, but never earlier ones alone.
func TestHarmToTheLogDatabaseLeavesNoHole(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	original := vfs.NewCrashableMem()
	d := must(OpenDisk(testConfig(original)))
	for i := range 30 { // enough after the last flush for its log to be reused
		check(t, d.LogDB().Set(fmt.Appendf(nil, "r%02d", i), make([]byte, 64<<10), pebble.Sync))
		if i == 1 || i == 3 {
			check(t, d.LogDB().Flush())
		}
	}
	image := memdisk.Clone(original, vfs.CrashCloneCfg{})
	check(t, d.Close())
	for _, path := range filesIn(image, logDir, "") {
		for name, harm := range harmsTo(image, path) {
			disk := memdisk.Clone(image, vfs.CrashCloneCfg{})
			harm(disk)
			again := must(OpenDisk(testConfig(disk)))
			var held []string
			iter := must(again.LogDB().NewIter(&pebble.IterOptions{LowerBound: []byte("r")}))
			for iter.First(); iter.Valid(); iter.Next() {
				held = append(held, string(iter.Key()))
			}
			if iter.Close() == nil && len(held) > 0 && held[len(held)-1] != fmt.Sprintf("r%02d", len(held)-1) {
				t.Errorf("with %s %s, the database holds %v", path, name, held)
			}
			check(t, again.Close())
		}
	}
}

// Nothing syncs the log database here, which holds the note on the MANIFEST.
func TestHarmToTheRecordOfAFlushLeavesNoHole(t *testing.T) {
	t.Parallel()
	original := vfs.NewCrashableMem()
	e := openSwept(t, original)
	lease := must(e.Claim(everything))
	const count = 24 // enough after the flush for its log to be reused
	for i := range count {
		check(t, errors.Join(lease.Put(keys.Encode(1, userKey(i)), make([]byte, 64<<10)), e.SyncData()))
		if i == 1 {
			check(t, e.flush())
		}
	}
	path := filesIn(original, dataDir, "MANIFEST-")[0]
	for name, harm := range harmsTo(original, path) {
		disk := memdisk.Clone(original, vfs.CrashCloneCfg{})
		harm(disk)
		again := open(t, testConfig(disk))
		if got := must(scanAll(must(again.Claim(everything)))); again.DiskID() == e.DiskID() && len(got) != count {
			t.Errorf("with %s %s, the disk kept its identity with %d of %d pairs", path, name, len(got), count)
		}
	}
}

// Logs are closed, removed and reused here, and power is cut around each change to one or its seal.
func TestSealsSurvivePowerCuts(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	disk := vfs.NewCrashableMem()
	var mu sync.Mutex
	var images []*vfs.MemFS
	var armed bool
	seen, rng := map[errorfs.OpKind]bool{}, rand.New(rand.NewPCG(1, 2))
	watched := errorfs.Wrap(memdisk.Live(disk), errorfs.InjectorFunc(func(op errorfs.Op) error {
		mu.Lock()
		defer mu.Unlock()
		changesName := (isWriteAheadLog(op.Path) || strings.Contains(op.Path, "SEAL-")) && (op.Kind == errorfs.OpCreate || op.Kind == errorfs.OpRemove || op.Kind == errorfs.OpReuseForWrite)
		syncsDir := op.Kind == errorfs.OpFileSync && (strings.HasSuffix(op.Path, logDir) || strings.HasSuffix(op.Path, dataDir))
		if armed && (changesName || syncsDir) {
			seen[op.Kind] = true
			images = append(images, memdisk.Clone(disk, vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: rng}))
		}
		return nil
	}))
	e := openSwept(t, watched)
	mu.Lock()
	armed = true
	mu.Unlock()
	writeBoth(t, e, 12)
	for range 3 {
		check(t, errors.Join(e.flush(), e.LogDB().Flush(), e.SyncData(), e.LogDB().Set([]byte("r"), nil, pebble.Sync)))
	}
	check(t, e.Close())
	check(t, must(Open(testConfig(watched))).Close())
	if len(seen) != 4 {
		t.Fatalf("power was cut only at the operations %v", seen)
	}
	for i, image := range images {
		again := must(Open(testConfig(image)))
		if again.DiskID() != e.DiskID() {
			t.Errorf("power cut %d of %d was taken for damage", i, len(images))
		}
		check(t, again.Close())
	}
	for _, dir := range []string{dataDir, logDir} {
		seals, journals := filesIn(disk, dir, "SEAL-"), slices.DeleteFunc(must(disk.List(disk.PathJoin(testDir, dir))), func(name string) bool {
			return !journalName.MatchString(name)
		})
		if len(seals) > len(journals) {
			t.Errorf("the seals %v outnumber the journals %v", seals, journals)
		}
	}
}
