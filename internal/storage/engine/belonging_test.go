package engine

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/base/slowtest"
	"github.com/longshore-db/longshore/internal/storage/memdisk"
)

// withFolders returns a copy of disk that has other's dirs in place of its own.
func withFolders(disk, other *vfs.MemFS, dirs ...string) *vfs.MemFS {
	mixed := memdisk.Clone(disk, vfs.CrashCloneCfg{})
	for _, dir := range dirs {
		path := mixed.PathJoin(testDir, dir)
		must(0, mixed.RemoveAll(path))
		must(vfs.Clone(other, mixed, path, path, vfs.CloneSync))
	}
	must(0, SyncDir(mixed, testDir))
	return mixed
}

func TestFoldersOfDifferentTimesAreSetAside(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	disk, id, _ := usedDisk(t)
	stopped := memdisk.Clone(disk, vfs.CrashCloneCfg{})
	e := open(t, testConfig(disk))
	running := memdisk.Clone(disk, vfs.CrashCloneCfg{})
	check(t, errors.Join(must(e.Claim(everything)).Put(keys.Encode(1, []byte("new")), nil), e.SyncData()))
	check(t, errors.Join(e.LogDB().Set([]byte("r"), nil, pebble.Sync), e.Close()))

	watched := watchCrashes(disk)
	for name, later := range watched.during(func() { check(t, must(Open(testConfig(watched))).Close()) }) {
		for _, old := range []*vfs.MemFS{stopped, running} {
			e := must(Open(testConfig(withFolders(later, old, dataDir))))
			if check(t, e.Close()); e.DiskID() == id {
				t.Fatalf("an old data folder was believed after %s", name)
			}
		}
	}
	for _, old := range []*vfs.MemFS{stopped, running} {
		if open(t, testConfig(withFolders(disk, old, logDir))).DiskID() == id {
			t.Fatal("an old log folder was believed")
		}
	}
}

func TestAnotherDisksFoldersAreRefusedAndLeftAlone(t *testing.T) {
	t.Parallel()
	disk, id, data := usedDisk(t)
	other, otherID, _ := usedDisk(t)
	for _, dirs := range [][]string{{dataDir}, {packDir}, {dataDir, packDir}} {
		mixed := withFolders(disk, other, dirs...)
		if _, err := Open(testConfig(mixed)); !errors.Is(err, ErrForeignFolder) {
			t.Fatalf("with another disk's %v, opening gave %v", dirs, err)
		}
		for id, putBack := range map[uint64]*vfs.MemFS{id: withFolders(mixed, disk, dirs...), otherID: withFolders(other, mixed, dirs...)} {
			e := open(t, testConfig(putBack))
			if e.DiskID() != id {
				t.Fatalf("a disk lost its identity after %v went astray", dirs)
			}
			expect(t, must(e.Claim(everything)), data)
		}
	}
}

func TestAnEmptiedDiskTakesOverItsPackFolder(t *testing.T) {
	t.Parallel()
	disk, _, _ := usedDisk(t)
	check(t, errors.Join(disk.RemoveAll(disk.PathJoin(testDir, logDir)), disk.RemoveAll(disk.PathJoin(testDir, dataDir))))
	packs := len(filesIn(disk, packDir, packSuffix))
	first := openSwept(t, disk)
	aside := must(first.ListSetAside())
	if len(aside) != 1 || packs == 0 || len(filesIn(disk, disk.PathJoin(disk.PathBase(aside[0].Paths[0]), packDir), packSuffix)) != packs {
		t.Fatalf("its %d packs are not all in %v", packs, aside)
	}
	check(t, first.Close())
	if open(t, testConfig(disk)).DiskID() != first.DiskID() {
		t.Fatal("the disk lost its new identity")
	}
}

func TestADiskThatStartsEmptyLeavesAnotherDisksFoldersAlone(t *testing.T) {
	t.Parallel()
	disk, _, _ := usedDisk(t)
	other, otherID, data := usedDisk(t)
	for foreign, lost := range map[string][]string{packDir: {logDir, dataDir}, dataDir: {logDir}, logDir: {dataDir}} {
		mixed := withFolders(disk, other, foreign)
		for _, dir := range lost {
			check(t, mixed.RemoveAll(mixed.PathJoin(testDir, dir)))
		}
		if _, err := Open(testConfig(mixed)); !errors.Is(err, ErrForeignFolder) {
			t.Fatalf("with another disk's %s and no %v, opening gave %v", foreign, lost, err)
		}
		expectDisk(t, withFolders(other, mixed, foreign), otherID, data)
	}
}

func TestAnOlderLogFolderOfTheSameRunIsSetAside(t *testing.T) {
	t.Parallel()
	for _, flushes := range []bool{false, true} { // which moves on to another write-ahead log
		disk, id, _ := usedDisk(t)
		e := open(t, testConfig(disk))
		old := memdisk.Clone(disk, vfs.CrashCloneCfg{})
		if check(t, e.LogDB().Set([]byte("r"), nil, pebble.Sync)); flushes {
			check(t, errors.Join(e.LogDB().Flush(), e.LogDB().Set([]byte("r"), nil, pebble.Sync)))
		}
		check(t, errors.Join(must(e.Claim(everything)).Put(keys.Encode(1, []byte("new")), nil), e.SyncData()))
		killed, cut := watchCrashes(disk).killed(), memdisk.Clone(disk, vfs.CrashCloneCfg{})
		check(t, e.Close())
		for _, later := range []*vfs.MemFS{killed, cut, disk} {
			if open(t, testConfig(withFolders(later, old, logDir))).DiskID() == id {
				t.Error("an old log folder was believed")
			}
			if open(t, testConfig(later)).DiskID() != id {
				t.Error("its own log folder was not")
			}
		}
	}
}
