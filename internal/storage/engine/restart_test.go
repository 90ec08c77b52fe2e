package engine

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/base/slowtest"
	"github.com/longshore-db/longshore/internal/storage/memdisk"
)

// crashes records what a kill and a power cut would leave before each change to a disk.
type crashes struct {
	vfs.FS
	disk *vfs.MemFS

	mu     sync.Mutex
	random *rand.Rand
	images map[string]*vfs.MemFS // nil unless recording
}

func watchCrashes(disk *vfs.MemFS) *crashes {
	c := &crashes{disk: disk, random: rand.New(rand.NewPCG(1, 2))}
	c.FS = errorfs.Wrap(memdisk.Live(disk), errorfs.InjectorFunc(c.record))
	return c
}

func (c *crashes) record(op errorfs.Op) error {
	if op.Kind == errorfs.OpCreate && isWriteAheadLog(op.Path) {
		time.Sleep(20 * time.Millisecond) // lets Pebble's clean-up run first, as a slow disk does
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.images == nil || op.Kind.ReadOrWrite() == errorfs.OpIsRead || op.Kind == errorfs.OpFileClose {
		return nil
	}
	step := fmt.Sprintf("step %d (kind %d, %s)", len(c.images)/2, op.Kind, op.Path)
	c.images["a kill at "+step] = c.killed()
	c.images["a power cut at "+step] = memdisk.Clone(c.disk, vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * c.random.IntN(2), RNG: c.random})
	return nil
}

// killed returns the disk with every change so far. CrashClone alone would bring removed files back.
func (c *crashes) killed() *vfs.MemFS {
	image := memdisk.Clone(c.disk, vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: c.random})
	for _, dir := range []string{logDir, dataDir, packDir} {
		dir = image.PathJoin(testDir, dir)
		live := must(c.disk.List(dir))
		for _, name := range must(image.List(dir)) {
			if !slices.Contains(live, name) {
				must(0, image.Remove(image.PathJoin(dir, name)))
			}
		}
	}
	return image
}

// during returns, by name, the disks that crashes in the course of work would leave.
func (c *crashes) during(work func()) map[string]*vfs.MemFS {
	images := map[string]*vfs.MemFS{}
	c.mu.Lock()
	c.images = images
	c.mu.Unlock()
	work()
	c.mu.Lock()
	defer c.mu.Unlock()
	c.images = nil
	return images
}

// expectWhole opens each image, which must be the disk id with one of the given contents.
func expectWhole(t *testing.T, images map[string]*vfs.MemFS, id uint64, allowed ...contents) {
	t.Helper()
	if len(images) < 4 {
		t.Fatalf("there were only %d crashes", len(images))
	}
	for name, image := range images {
		e, err := Open(testConfig(image))
		if err != nil {
			t.Fatalf("after %s: %v", name, err)
		}
		got, err := scanAll(must(e.Claim(everything)))
		check(t, e.Close())
		if err != nil || e.DiskID() != id || !slices.ContainsFunc(allowed, func(c contents) bool { return maps.Equal(c, got) }) {
			t.Fatalf("after %s, the disk has %d pairs and the error %v; it kept its identity: %t", name, len(got), err, e.DiskID() == id)
		}
	}
}

func TestACrashAtEachStepOfARestart(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	disk, id, data := usedDisk(t)
	watched := watchCrashes(disk)
	expectWhole(t, watched.during(func() {
		e := must(Open(testConfig(watched)))
		must(e.Claim(everything))
		check(t, errors.Join(e.Sweep(), e.Close()))
	}), id, data)
}

// manyFiles is enough for one record of the catalog or the MANIFEST to span blocks.
const manyFiles = 900

func TestACrashAtEachStepOfALoadAndADrop(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	disk, id, before := usedDisk(t)
	watched := watchCrashes(disk)
	e := open(t, testConfig(watched))
	old, lease := must(e.Claim(keys.TablesSpan(1, 3))), must(e.Claim(keys.TableSpan(4)))
	check(t, e.Sweep())
	added := randomTables(2, 4, 1, manyFiles, 1)
	after := maps.Clone(before)
	maps.Copy(after, added)
	pack, files := newPack(e, added, 1)
	expectWhole(t, watched.during(func() { check(t, errors.Join(lease.Attach(pack, files), pack.Close())) }), id, before, after)
	if size := must(disk.Stat(filesIn(disk, dataDir, catalogPrefix)[0])).Size(); size < 32<<10 {
		t.Fatalf("the catalog has only %d bytes", size)
	}
	expectWhole(t, watched.during(func() { check(t, errors.Join(lease.DropTable(4), e.tidy(true))) }), id, before, after)

	// This drop flushes the writes, and cuts the new file.
	for table := range uint64(3) {
		key := keys.Encode(1+table, []byte("new"))
		before[string(key)] = "new"
		check(t, old.Put(key, []byte("new")))
	}
	check(t, e.SyncData())
	after = maps.Clone(before)
	after.replace(keys.TableSpan(2), nil)
	expectWhole(t, watched.during(func() { check(t, errors.Join(old.DropTable(2), e.tidy(true))) }), id, before, after)
}

func TestOneFailedStepOfARestartSetsNothingAside(t *testing.T) {
	t.Parallel()
	original, id, data := usedDisk(t)
	for _, dir := range []string{logDir, dataDir} {
		disk := memdisk.Clone(original, vfs.CrashCloneCfg{})
		_, err := Open(testConfig(errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpCreate && isWriteAheadLog(op.Path) && strings.Contains(op.Path, dir+"/") {
				return syscall.ENOMEM
			}
			return nil
		}))))
		if !errors.Is(err, syscall.ENOMEM) {
			t.Fatalf("with no new log in %s, opening gave %v", dir, err)
		}
		e := open(t, testConfig(disk))
		if e.DiskID() != id {
			t.Fatalf("failing to make a log in %s cost the disk its identity", dir)
		}
		expect(t, must(e.Claim(everything)), data)
	}
}

func TestAFailedSwitchOfCatalogsSetsNothingAside(t *testing.T) {
	t.Parallel()
	disk, id, data := usedDisk(t)
	var marked atomic.Bool
	e := open(t, testConfig(errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpCreate && strings.Contains(op.Path, catalogMarker) {
			marked.Store(true)
		} else if op.Kind == errorfs.OpOpenDir && marked.Swap(false) {
			return syscall.ENOMEM
		}
		return nil
	}))))
	pack, files := newPack(e, randomTables(2, 4, 1, 1, 1), 1)
	if err := must(e.Claim(keys.TableSpan(4))).Attach(pack, files); !errors.Is(err, syscall.ENOMEM) {
		t.Fatalf("attaching gave %v", err)
	}
	check(t, pack.Close())
	_ = e.Close() // it tries the switch again
	if e = open(t, testConfig(disk)); e.DiskID() != id {
		t.Fatal("the disk lost its identity")
	}
	expect(t, must(e.Claim(everything)), data)
}

func TestChangedOptionsDoNotStopAStart(t *testing.T) {
	t.Parallel()
	disk, id, data := usedDisk(t)
	for _, dir := range []string{logDir, dataDir} {
		editFile(disk, filesIn(disk, dir, optionsPrefix)[0], func(b []byte) []byte {
			return bytes.Replace(b, []byte(pebble.DefaultComparer.Name), []byte("changed"), 1)
		})
	}
	e := open(t, testConfig(disk))
	if e.DiskID() != id {
		t.Fatal("the disk lost its identity")
	}
	expect(t, must(e.Claim(everything)), data)
}
