package engine

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func deleteSetAside(t *testing.T, e *Engine) {
	t.Helper()
	all, err := e.ListSetAside()
	if check(t, err); len(all) != 1 {
		t.Fatalf("set aside: %v", all)
	}
	check(t, e.DeleteSetAside(all[0]))
}

func named(disk vfs.FS, name string) Config {
	cfg := testConfig(disk)
	cfg.Name = name
	return cfg
}

// joinedDisk returns the closed disk of n1, which has followed a catalog.
func joinedDisk(t *testing.T) (*vfs.MemFS, Identity) {
	disk := vfs.NewMem()
	e := open(t, named(disk, "n1"))
	check(t, e.TakeName(false))
	check(t, e.UpdateIdentity(func(id *Identity) { id.Follow(History{Cluster: 1 << 63, Lineage: 2, TableMark: 3}) }))
	check(t, e.Close())
	return disk, e.Identity()
}

func TestAFolderIsRefusedUnderAnotherNameEvenIfDamaged(t *testing.T) {
	t.Parallel()
	disk, id := joinedDisk(t)
	for _, damaged := range []bool{false, true} {
		if damaged {
			check(t, disk.RemoveAll(testDir+"/"+logDir))
		}
		before := disk.String()
		if _, err := Open(named(disk, "n2")); !errors.Is(err, ErrOtherName) || disk.String() != before {
			t.Fatalf("%v, and the folder went from\n%s\nto\n%s", err, before, disk)
		}
	}
	e := open(t, named(disk, "n1"))
	check(t, e.TakeName(false))
	aside, err := e.ListSetAside()
	if check(t, err); len(aside) != 1 || aside[0].Identity != id || e.Identity() != (Identity{Name: "n1", Disk: e.DiskID()}) {
		t.Fatalf("%v was set aside as %v, and the empty disk is %v", id, aside, e.Identity())
	}
}

func TestAFolderThatNeverJoinedIsANewDiskUnderANewName(t *testing.T) {
	t.Parallel()
	disk := vfs.NewMem()
	run := func(name string) uint64 {
		e := open(t, named(disk, name))
		check(t, errors.Join(e.TakeName(false), e.Close()))
		return e.DiskID()
	}
	if image, first, second := run("image"), run("n1"), run("n1"); image == first || first != second {
		t.Fatalf("the image had the id %d, and its copy %d and then %d", image, first, second)
	}
	if err := open(t, named(disk, "n2")).TakeName(true); !errors.Is(err, ErrOtherName) {
		t.Fatalf("a disk that has joined under an earlier release: %v", err)
	}
}

// A process that stated no cluster would be taken in by any.
func TestVolumesKeepTheirClusterUnderAnotherDataFolder(t *testing.T) {
	t.Parallel()
	volumes, want := joinedDisk(t)
	other := vfs.NewCrashableMem()
	e := open(t, named(other, "n1"))
	check(t, errors.Join(e.TakeName(false), e.UpdateIdentity(func(id *Identity) { id.Cluster = 5 }), e.Close()))
	e = open(t, named(withFolders(other, volumes, nodeFolders...), "n1"))
	if check(t, e.TakeName(true)); e.Identity().Cluster != want.Cluster || e.Identity().Disk != want.Disk {
		t.Fatalf("the volumes of %v have become %v", want, e.Identity())
	}
}

// A volume may be mounted just as a process marks the empty folder under it as unfinished.
func TestAStrayMarkerErasesNoDiskThatWasFinished(t *testing.T) {
	t.Parallel()
	disk, want := joinedDisk(t)
	check(t, must(disk.Create(testDir+"/"+unfinishedFile, vfs.WriteCategoryUnspecified)).Close())
	if e := open(t, named(disk, "n1")); e.DiskID() != want.Disk {
		t.Fatal("the disk has started empty")
	}
}
