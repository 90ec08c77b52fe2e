package engine

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/colblk"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/base/slowtest"
	"github.com/longshore-db/longshore/internal/storage/memdisk"
	"github.com/longshore-db/longshore/internal/storage/space"
)

// reopenWatching opens an engine whose damage reports go to the returned channel.
func reopenWatching(t *testing.T, disk vfs.FS) (*Engine, chan keys.Span) {
	reports := make(chan keys.Span, 1000)
	cfg := testConfig(disk)
	cfg.OnDamage = func(span keys.Span, _ error) { reports <- span }
	return open(t, cfg), reports
}

func TestDamagedPackIsReportedAndReplaced(t *testing.T) {
	slowtest.SkipIfShort(t)
	harms := map[string]func(vfs.FS, string){
		"missing":   func(disk vfs.FS, path string) { must(0, disk.Remove(path)) },
		"truncated": func(disk vfs.FS, path string) { editFile(disk, path, func(b []byte) []byte { return b[:len(b)/2] }) },
		"zeroed":    func(disk vfs.FS, path string) { editFile(disk, path, func(b []byte) []byte { clear(b); return b }) },
		"data":      func(disk vfs.FS, path string) { editFile(disk, path, flipAt(0.1)) },
		"footer":    func(disk vfs.FS, path string) { editFile(disk, path, flipAt(1)) },
	}
	for name, harm := range harms {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			disk := vfs.NewMem()
			badSpan, goodSpan := keys.TablesSpan(1, 3), keys.TablesSpan(4, 3)
			bad, good := randomTables(1, 1, 3, 100, 1000), randomTables(2, 4, 3, 100, 1000)
			e := openSwept(t, disk)
			load(t, e, badSpan, bad)
			path := filesIn(disk, packDir, packSuffix)[0]
			load(t, e, goodSpan, good)
			check(t, e.Close())
			harm(disk, path)

			e, reports := reopenWatching(t, disk)
			badLease, goodLease := must(e.Claim(badSpan)), must(e.Claim(goodSpan))
			check(t, e.Sweep())
			if _, err := badLease.Totals(t.Context()); !errors.Is(err, ErrDamaged) {
				t.Fatalf("reading damaged data: %v", err)
			}
			for key, want := range bad {
				if value, _, err := badLease.Get([]byte(key)); !errors.Is(err, ErrDamaged) && string(value) != want {
					t.Fatalf("a wrong value for %x, with error %v", key, err)
				}
			}
			if span := <-reports; !bytes.Equal(span.Start, badSpan.Start) {
				t.Fatalf("damage was reported in %x", span)
			}
			expect(t, goodLease, good)
			check(t, badLease.Release())
			expect(t, load(t, e, badSpan, bad), bad)
		})
	}
}

func TestMissingPackIsReportedWithoutARead(t *testing.T) {
	t.Parallel()
	disk := vfs.NewMem()
	e := openSwept(t, disk)
	load(t, e, keys.TableSpan(1), randomTables(1, 1, 1, 10, 10))
	check(t, e.Close())
	check(t, disk.Remove(filesIn(disk, packDir, packSuffix)[0]))
	e, reports := reopenWatching(t, disk)
	must(e.Claim(keys.TableSpan(1)))
	eventually(t, "the damage is reported", func() bool { return len(reports) > 0 })
}

func TestCorruptFileAcrossTwoLeases(t *testing.T) {
	t.Parallel()
	disk := vfs.NewMem()
	data := randomTables(1, 1, 2, 100, 100)
	e := openSwept(t, disk)
	pack, files := newPack(e, data, 1000)
	check(t, must(e.Claim(keys.TablesSpan(1, 2))).AttachCopy(pack, files))
	check(t, e.Close())
	editFile(disk, filesIn(disk, dataDir, ".sst")[0], flipAt(1))

	e, reports := reopenWatching(t, disk)
	left, right := must(e.Claim(keys.TableSpan(1))), must(e.Claim(keys.TableSpan(2)))
	check(t, e.Sweep())
	eventually(t, "both owners are told", func() bool { return len(reports) >= 2 })
	check(t, left.Release())
	if _, err := scanAll(right); !errors.Is(err, ErrDamaged) {
		t.Fatalf("the neighbour must stay damaged, not become empty: %v", err)
	}
	check(t, right.Release())
	expect(t, must(e.Claim(keys.TablesSpan(1, 2))), contents{})
}

func TestCorruptBlockAtAnEdgeDoesNotEmptyTheNeighbour(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	disk := vfs.NewMem()
	e := openSwept(t, disk)
	pack, files := newPack(e, randomTables(1, 1, 2, 101, 1000), 1000)
	check(t, must(e.Claim(keys.TablesSpan(1, 2))).AttachCopy(pack, files))
	check(t, e.Close())
	editFile(disk, filesIn(disk, dataDir, ".sst")[0], flipAt(0.5))

	e = open(t, testConfig(disk))
	left, right := must(e.Claim(keys.TableSpan(1))), must(e.Claim(keys.TableSpan(2)))
	check(t, errors.Join(e.Sweep(), left.Release()))
	if pairs, err := scanAll(right); !errors.Is(err, ErrDamaged) {
		t.Fatalf("the neighbour holds %d pairs, with the error %v", len(pairs), err)
	}
}

func TestExcisedDamageIsNotBlamedOnTheNextOwner(t *testing.T) {
	t.Parallel()
	disk, span, data := vfs.NewMem(), keys.TableSpan(1), randomTables(1, 1, 1, 1, smallPack)
	e := openSwept(t, disk)
	load(t, e, span, data)
	check(t, errors.Join(e.Close(), disk.Remove(filesIn(disk, packDir, packSuffix)[0])))

	e = open(t, testConfig(disk))
	old := must(e.Claim(span))
	view := must(old.View())
	check(t, errors.Join(e.Sweep(), old.Release()))
	next := load(t, e, span, data)
	_, err := view.Totals(t.Context(), span)
	if info := pebble.ExtractDataCorruptionInfo(err); info == nil || next.damageIsNews(info.Path) {
		t.Fatalf("the new lease is blamed for %v", err)
	}
}

// usedDisk returns a closed disk with attached, flushed and merely synced data in tables 1 to 3.
func usedDisk(t *testing.T) (disk *vfs.MemFS, id uint64, data contents) {
	disk, data = vfs.NewCrashableMem(), randomTables(1, 1, 2, 20, 100)
	e := openSwept(t, disk)
	lease := must(e.Claim(keys.TableSpan(3)))
	for i := range 20 {
		key := keys.Encode(3, userKey(i))
		data[string(key)] = "written"
		check(t, lease.Put(key, []byte("written")))
		check(t, e.SyncData())
		if i == 10 {
			check(t, errors.Join(e.flush(), e.LogDB().Flush()))
		}
	}
	for table := range uint64(2) {
		span := keys.TableSpan(1 + table)
		load(t, e, span, data.within(span))
	}
	check(t, e.LogDB().Set([]byte("owner"), nil, pebble.Sync))
	check(t, e.Close())
	return disk, e.DiskID(), data
}

// harmsTo returns, by name, the ways to harm one of original's files in a copy of it.
func harmsTo(original vfs.FS, path string) map[string]func(vfs.FS) {
	harms := map[string]func(vfs.FS){"removed": func(disk vfs.FS) { must(0, disk.Remove(path)) }}
	if must(original.Stat(path)).Size() == 0 {
		return harms
	}
	for _, share := range []float64{0, 0.3, 0.6, 0.8, 0.97} {
		harms[fmt.Sprint("flipped at ", share)] = func(disk vfs.FS) { editFile(disk, path, flipAt(share)) }
		harms[fmt.Sprint("cut at ", share)] = func(disk vfs.FS) {
			editFile(disk, path, func(b []byte) []byte { return b[:int(share*float64(len(b)))] })
		}
	}
	return harms
}

// Whichever file is harmed, the disk is whole, reports damage, or starts empty under a new identity.
func TestNoHarmGoesUnnoticed(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	original, id, data := usedDisk(t)
	for _, path := range append(filesIn(original, dataDir, ""), filesIn(original, logDir, "")...) {
		for name, harm := range harmsTo(original, path) {
			t.Run(path+" "+name, func(t *testing.T) {
				disk := memdisk.Clone(original, vfs.CrashCloneCfg{})
				harm(disk)
				e := open(t, testConfig(disk))
				got, err := scanAll(must(e.Claim(keys.TablesSpan(1, 3))))
				switch {
				case errors.Is(err, ErrDamaged):
				case err != nil:
					t.Fatal(err)
				case e.DiskID() == id && !maps.Equal(got, data):
					t.Fatalf("the disk kept its identity with %d of %d pairs", len(got), len(data))
				case e.DiskID() != id && (len(got) > 0 || len(filesIn(disk, "", "damaged-")) != 1):
					t.Fatal("a new identity must come with an empty disk, and the old contents set aside")
				}
			})
		}
	}
}

func TestLostDatabaseGivesANewIdentity(t *testing.T) {
	t.Parallel()
	for _, dir := range []string{logDir, dataDir} {
		disk, id, _ := usedDisk(t)
		check(t, disk.RemoveAll(disk.PathJoin(testDir, dir)))
		e := open(t, testConfig(disk))
		if e.DiskID() == id {
			t.Fatalf("the identity outlived the %s database", dir)
		}
		expect(t, must(e.Claim(everything)), contents{})
	}
}

func TestPassingErrorsSetNothingAside(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	original, id, data := usedDisk(t)
	for failFrom, failed := int64(1), true; failed; failFrom++ {
		disk := memdisk.Clone(original, vfs.CrashCloneCfg{})
		var writes atomic.Int64
		full := errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind != errorfs.OpCreate && op.Kind != errorfs.OpFileWrite {
				return nil
			}
			// Open waits for a flush that keeps failing, so the trouble has to end.
			if n := writes.Add(1); n >= failFrom && n < failFrom+2 {
				return &fs.PathError{Op: "write", Path: op.Path, Err: syscall.ENOSPC}
			}
			return nil
		}))
		e, err := Open(testConfig(full))
		if failed = writes.Load() >= failFrom; err == nil {
			check(t, e.SyncData())
			check(t, e.Close())
		} else if !errors.Is(err, syscall.ENOSPC) {
			t.Fatalf("write %d: %v", failFrom, err)
		}
		if e = open(t, testConfig(disk)); e.DiskID() != id {
			t.Fatalf("a disk that was full from write %d on lost its identity", failFrom)
		}
		expect(t, must(e.Claim(everything)), data)
	}
}

func TestSecondOpenIsRefused(t *testing.T) {
	t.Parallel()
	disk := vfs.NewMem()
	openSwept(t, disk)
	if _, err := Open(testConfig(disk)); err == nil || len(filesIn(disk, "", "damaged-")) > 0 {
		t.Fatalf("opening a locked disk: %v", err)
	}
}

func TestMistakenFoldersAreLeftAlone(t *testing.T) {
	t.Parallel()
	node, coordinator, other := vfs.NewMem(), vfs.NewMem(), vfs.NewMem()
	check(t, errors.Join(must(Open(testConfig(node))).Close(), must(OpenDisk(testConfig(coordinator))).Close()))
	check(t, other.MkdirAll(testDir+"/log/apache", dirMode))
	_, asCoordinator := OpenDisk(testConfig(node))
	_, asNode := Open(testConfig(coordinator))
	_, asStranger := Open(testConfig(other))
	for disk, err := range map[vfs.FS]error{node: asCoordinator, coordinator: asNode, other: asStranger} {
		if err == nil || len(filesIn(disk, "", "damaged-")) > 0 {
			t.Errorf("opening a folder with %v: %v", filesIn(disk, "", ""), err)
		}
	}
}

func TestForeignTablesAreRefused(t *testing.T) {
	t.Parallel()
	table := func(options sstable.WriterOptions, deleteRange bool) []byte {
		var object objstorage.MemObj
		writer := sstable.NewWriter(&object, options)
		check(t, writer.Set([]byte("k"), nil))
		if deleteRange {
			check(t, writer.DeleteRange([]byte("a"), []byte("z")))
		}
		check(t, writer.Close())
		return object.Data()
	}
	otherSchema := backup.WriterOptions()
	otherSchema.KeySchema = new(colblk.DefaultKeySchema(sstable.DefaultComparer, 8))
	e := openSwept(t, vfs.NewMem())
	lease := must(e.Claim(keys.TableSpan(1)))
	for name, file := range map[string][]byte{
		"another key schema": table(otherSchema, false),
		"a range deletion":   table(backup.WriterOptions(), true),
		"text":               bytes.Repeat([]byte("text"), 100),
	} {
		pack := must(e.CreatePack(space.Loads, int64(len(file))))
		must(pack.WriteAt(file, 0))
		files := []File{{Table: 1, Size: int64(len(file)), FirstKey: []byte("k"), LastKey: []byte("k")}}
		for _, err := range []error{lease.Attach(pack, files), lease.AttachCopy(pack, files)} {
			if bad, _ := errors.AsType[BadFiles](err); len(bad) != 1 || bad[0].Table != 1 {
				t.Errorf("attaching a file with %s: %v", name, err)
			}
		}
	}
	expect(t, lease, contents{})
}

func TestWritesWaitOutAFullDisk(t *testing.T) {
	t.Parallel()
	var refusals atomic.Int64
	e := openSwept(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileWrite && strings.HasSuffix(op.Path, ".log") && refusals.Add(-1) >= 0 {
			return syscall.ENOSPC
		}
		return nil
	})))
	refusals.Store(2)
	check(t, must(e.Claim(everything)).Put(keys.Encode(1, []byte("k")), nil))
	check(t, e.SyncData())
	if refusals.Load() >= 0 {
		t.Fatal("the write was not repeated")
	}
}

// flushedLog returns a closed disk whose log database has a table file, and that disk's id.
func flushedLog(t *testing.T) (*vfs.MemFS, uint64) {
	disk := vfs.NewMem()
	d := must(OpenDisk(testConfig(disk)))
	for key, value := range randomTables(1, 'r'<<56, 1, 1000, 100) {
		check(t, d.LogDB().Set([]byte(key), []byte(value), pebble.NoSync))
	}
	check(t, errors.Join(d.LogDB().Flush(), d.Close()))
	return disk, d.DiskID()
}

func TestALogThatRottedWhileClosedIsSetAside(t *testing.T) {
	t.Parallel()
	disk, id := flushedLog(t)
	editFile(disk, filesIn(disk, logDir, ".sst")[0], flipAt(0.5))
	d := must(OpenDisk(testConfig(disk)))
	if d.DiskID() == id {
		t.Error("the rotten disk kept its identity")
	}
	check(t, d.Close())
}

func TestCorruptLogIsSetAsideAtTheNextOpen(t *testing.T) {
	t.Parallel()
	disk, _ := flushedLog(t)
	d := must(OpenDisk(testConfig(disk)))
	flipInPlace(disk, filesIn(disk, logDir, ".sst")[0])
	iter := must(d.LogDB().NewIter(nil))
	for valid := iter.First(); valid; {
		valid = iter.Next()
	}
	if iter.Close() == nil {
		t.Fatal("the corrupt block was read without an error")
	}
	<-d.Broken()
	check(t, d.Close())
	next := must(OpenDisk(testConfig(disk)))
	if next.DiskID() == d.DiskID() {
		t.Fatal("the broken disk kept its identity")
	}
	check(t, next.Close())
}

func TestACrashInTheFirstOpenIsNoDamage(t *testing.T) {
	t.Parallel()
	disk := vfs.NewCrashableMem()
	var mu sync.Mutex
	var images []*vfs.MemFS
	watched := errorfs.Wrap(memdisk.Live(disk), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData {
			mu.Lock()
			defer mu.Unlock()
			images = append(images, memdisk.Clone(disk, vfs.CrashCloneCfg{}))
		}
		return nil
	}))
	check(t, must(Open(testConfig(watched))).Close())
	for i, image := range images {
		e := must(Open(testConfig(image)))
		expect(t, must(e.Claim(everything)), contents{})
		check(t, e.Close())
		names := must(image.List(testDir))
		if slices.ContainsFunc(names, func(name string) bool { return strings.HasPrefix(name, "damaged-") || name == unfinishedFile }) {
			t.Errorf("a crash at sync %d of %d left %v", i, len(images), names)
		}
	}
}

// Two such spans could otherwise each wait for the other to be removed.
func TestDamageBeyondASoundEdgeStopsNoRemoval(t *testing.T) {
	t.Parallel()
	disk, middle := vfs.NewMem(), contents{}
	e := openSwept(t, disk)
	for _, table := range []uint64{1, 5} {
		pack, files := newPack(e, randomTables(table, table, 1, 10, 100), 1000)
		check(t, must(e.Claim(keys.TableSpan(table))).AttachCopy(pack, files))
	}
	bad := filesIn(disk, dataDir, ".sst")
	lease := must(e.Claim(keys.TablesSpan(2, 3)))
	for table := range uint64(3) {
		key := keys.Encode(2+table, userKey(0))
		middle[string(key)] = "written"
		check(t, lease.Put(key, []byte("written")))
	}
	check(t, errors.Join(e.flush(), e.Close()))
	for _, path := range bad {
		editFile(disk, path, flipAt(0.1))
	}

	e = open(t, testConfig(disk))
	var leases []*Lease
	for table := range uint64(5) {
		leases = append(leases, must(e.Claim(keys.TableSpan(1+table))))
	}
	check(t, errors.Join(e.Sweep(), leases[2].Release()))
	again, err := e.Claim(keys.TableSpan(3))
	check(t, err)
	expect(t, again, contents{})
	for _, i := range []int{1, 3} {
		expect(t, leases[i], middle.within(leases[i].Span()))
	}
	for _, i := range []int{0, 4} {
		if _, err := scanAll(leases[i]); !errors.Is(err, ErrDamaged) {
			t.Errorf("table %d must stay damaged: %v", 1+i, err)
		}
	}
}

func TestPebbleMayReportDamageBeforeTheEngineIsOpen(t *testing.T) {
	e, packs, file := &Engine{Disk: newDisk(testConfig(vfs.NewMem()))}, new(packStore), extent{pack: 1, size: 100}
	e.dataOptions(packs).EventListener.DataCorruption(pebble.DataCorruptionInfo{IsRemote: true, Locator: "pack", Path: "remote-pack://" + file.name()})
	if !packs.attached(file).large.damage.any() {
		t.Error("the file is not noted as damaged")
	}
}
