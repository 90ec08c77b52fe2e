package engine

import (
	"errors"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/base/mounts"
	"github.com/longshore-db/longshore/internal/base/slowtest"
	"github.com/longshore-db/longshore/internal/storage/memdisk"
	"github.com/longshore-db/longshore/internal/storage/space"
)

// mountedFS is a disk of 1 GiB, one of whose folders is the mount point of another such.
type mountedFS struct {
	vfs.FS
	folder string
	used   uint64 // of the mounted volume
}

func (m mountedFS) holds(path string) bool {
	return strings.HasPrefix(path+"/", m.PathJoin(testDir, m.folder)+"/")
}

func (m mountedFS) Rename(from, to string) error {
	if from == m.PathJoin(testDir, m.folder) {
		return syscall.EBUSY
	} else if m.holds(from) != m.holds(to) {
		return syscall.EXDEV
	}
	return m.FS.Rename(from, to)
}

func (m mountedFS) Link(from, to string) error {
	if m.holds(from) != m.holds(to) {
		panic("a link across volumes, which Pebble would replace with a copy that nothing has made room for")
	}
	return m.FS.Link(from, to)
}

func (m mountedFS) RemoveAll(path string) error {
	if path == m.PathJoin(testDir, m.folder) {
		return syscall.EBUSY
	}
	return m.FS.RemoveAll(path)
}

func (m mountedFS) Stat(path string) (vfs.FileInfo, error) {
	info, err := m.FS.Stat(path)
	if err == nil && m.holds(path) {
		info = onOtherDevice{info}
	}
	return info, err
}

type onOtherDevice struct{ vfs.FileInfo }

// DeviceID borrows a real one, since all files in memory have the same and Pebble cannot make another.
func (onOtherDevice) DeviceID() vfs.DeviceID { return must(vfs.Default.Stat(".")).DeviceID() }

func (m mountedFS) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	const size = 1 << 30
	if m.holds(path) {
		return vfs.DiskUsage{TotalBytes: size, UsedBytes: m.used, AvailBytes: size - m.used}, nil
	}
	return vfs.DiskUsage{TotalBytes: size, AvailBytes: size}, nil
}

var nodeFolders = []string{logDir, dataDir, packDir}

// mountPoints returns a disk with nothing but empty folders.
func mountPoints(folders ...string) *vfs.MemFS {
	disk := vfs.NewCrashableMem()
	for _, folder := range folders {
		must(0, disk.MkdirAll(disk.PathJoin(testDir, folder), dirMode))
	}
	return disk
}

func expectDisk(t *testing.T, disk vfs.FS, id uint64, data contents) {
	t.Helper()
	e := open(t, testConfig(disk))
	if e.DiskID() != id {
		t.Fatal("the disk lost its identity")
	}
	expect(t, must(e.Claim(everything)), data)
}

func TestAStartBeforeAVolumeIsMountedLosesNothing(t *testing.T) {
	t.Parallel()
	disk, id, data := usedDisk(t)
	for _, folders := range [][]string{{dataDir}, {logDir}, {packDir}, {logDir, dataDir}, nodeFolders} {
		unmounted := withFolders(disk, mountPoints(folders...), folders...)
		if _, err := Open(testConfig(unmounted)); !errors.Is(err, ErrNotMounted) {
			t.Fatalf("without %v, opening gave %v", folders, err)
		}
		expectDisk(t, withFolders(unmounted, disk, folders...), id, data)
	}
}

// asReleased removes the files that tie a disk's folders together, which earlier releases did not make.
func asReleased(disk *vfs.MemFS) *vfs.MemFS {
	for _, folder := range append([]string{""}, nodeFolders...) {
		for _, name := range filesIn(disk, folder, ownerPrefix) {
			must(0, disk.Remove(name))
		}
		must(0, SyncDir(disk, disk.PathJoin(testDir, folder)))
	}
	return disk
}

func TestAnUpgradeWaitsForThePacksThatItsTablesAreIn(t *testing.T) {
	t.Parallel()
	disk, id, data := usedDisk(t)
	unmounted := withFolders(asReleased(disk), mountPoints(packDir), packDir)
	for range 2 {
		if _, err := Open(testConfig(unmounted)); !errors.Is(err, ErrNotMounted) {
			t.Fatalf("opening gave %v", err)
		}
	}
	expectDisk(t, withFolders(unmounted, disk, packDir), id, data)
}

func TestAnUpgradeNeedsNoPacksOnceTheirTablesAreDropped(t *testing.T) {
	t.Parallel()
	disk, id, _ := usedDisk(t)
	e := open(t, testConfig(disk))
	check(t, errors.Join(must(e.Claim(everything)).Clear(), e.Close()))
	expectDisk(t, withFolders(asReleased(disk), mountPoints(packDir), packDir), id, contents{})
}

func TestANewVolumeIsAcceptedOnceItHasAFile(t *testing.T) {
	t.Parallel()
	disk, id, _ := usedDisk(t)
	for _, folder := range nodeFolders {
		replaced := withFolders(disk, mountPoints(folder), folder)
		check(t, must(replaced.Create(replaced.PathJoin(testDir, folder, "NEW"), vfs.WriteCategoryUnspecified)).Close())
		// Lost packs are damage to their replicas alone.
		if kept := open(t, testConfig(replaced)).DiskID() == id; kept != (folder == packDir) {
			t.Errorf("with a new %s, the disk kept its identity: %t", folder, kept)
		}
	}
}

func TestACoordinatorWaitsForItsVolumesToo(t *testing.T) {
	t.Parallel()
	disk := vfs.NewCrashableMem()
	check(t, must(OpenDisk(testConfig(disk))).Close())
	for _, folder := range []string{logDir, CheckpointDir} {
		if _, err := OpenDisk(testConfig(withFolders(disk, mountPoints(folder), folder))); !errors.Is(err, ErrNotMounted) {
			t.Errorf("without %s, opening gave %v", folder, err)
		}
	}
}

func TestAnOldCopyUnderAMountPointIsNotTakenForTheVolume(t *testing.T) {
	t.Parallel()
	for _, folder := range nodeFolders {
		disk, id, data := usedDisk(t)
		hidden := memdisk.Clone(disk, vfs.CrashCloneCfg{})
		check(t, open(t, testConfig(mountedFS{FS: disk, folder: folder})).Close())
		unmounted := withFolders(disk, hidden, folder)
		if _, err := Open(testConfig(unmounted)); !errors.Is(err, ErrNotMounted) {
			t.Fatalf("without %s, opening gave %v", folder, err)
		}
		expectDisk(t, mountedFS{FS: withFolders(unmounted, disk, folder), folder: folder}, id, data)

		check(t, disk.Remove(disk.PathJoin(testDir, mountPrefix+folder))) // as the error advises after a move
		expectDisk(t, disk, id, data)
	}
}

func TestADiskBeginsOnEmptyVolumes(t *testing.T) {
	t.Parallel()
	for _, folder := range nodeFolders {
		disk := mountedFS{FS: mountPoints(folder + "/lost+found"), folder: folder}
		e, data := openSwept(t, disk), randomTables(1, 1, 1, 10, 100)
		check(t, errors.Join(must(e.Claim(everything)).AttachCopy(newPack(e, data, 1000)), e.Close()))
		expectDisk(t, disk, e.DiskID(), data)
	}
}

func TestADiskWithAMountedFolderCanBeSetAside(t *testing.T) {
	t.Parallel()
	for _, folder := range nodeFolders {
		disk, id, _ := usedDisk(t)
		old := memdisk.Clone(disk, vfs.CrashCloneCfg{})
		check(t, open(t, testConfig(disk)).Close())
		mixed := withFolders(disk, old, dataDir)
		stored := len(filesIn(mixed, folder, ""))
		e := open(t, testConfig(mountedFS{FS: mixed, folder: folder}))
		if e.DiskID() == id {
			t.Fatal("an old data folder was believed")
		}
		expect(t, must(e.Claim(everything)), contents{})
		aside := filesIn(mixed, folder, "damaged-")
		if len(aside) != 1 || folder != logDir && len(must(mixed.List(aside[0]))) < stored {
			t.Fatalf("the %d files of %s were not kept in %v", stored, folder, aside)
		}
		if folder == logDir { // it was open before the verdict, and may have been compacted into fewer files
			kept := must(pebble.Open(aside[0], &pebble.Options{FS: mixed, ReadOnly: true}))
			_, value, err := kept.Get([]byte("owner"))
			check(t, err)
			check(t, errors.Join(value.Close(), kept.Close()))
		}
		deleteSetAside(t, e)
		if left := append(filesIn(mixed, folder, "damaged-"), filesIn(mixed, "", "damaged-")...); len(left) > 0 {
			t.Fatalf("%v are left", left)
		}
	}
}

func TestACrashAtEachStepOfSettingAside(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	disk, id, _ := usedDisk(t)
	check(t, must(disk.Create(disk.PathJoin(testDir, damagedFile), vfs.WriteCategoryUnspecified)).Close())
	check(t, SyncDir(disk, testDir))
	watched := watchCrashes(disk)
	for name, image := range watched.during(func() { check(t, must(Open(testConfig(mountedFS{FS: watched, folder: dataDir}))).Close()) }) {
		e, err := Open(testConfig(mountedFS{FS: image, folder: dataDir}))
		if err != nil || e.DiskID() == id {
			t.Fatalf("after %s, the disk was not set aside: %v", name, err)
		}
		expect(t, must(e.Claim(everything)), contents{})
		check(t, e.Close())
	}
}

func TestEachVolumeIsMeasuredAndTested(t *testing.T) {
	t.Parallel()
	for _, folder := range nodeFolders {
		disk, _, _ := usedDisk(t)
		e := open(t, testConfig(mountedFS{disk, folder, 1000 << 20}))
		if usage := must(e.Usage()); !usage.Above(space.Writes) {
			t.Errorf("with a full %s, the disk counts as %d%% full", folder, usage.Percent())
		}
		check(t, e.Close())

		e = open(t, testConfig(mountedFS{disk, folder, 512 << 20}))
		if percent := must(e.Usage()).Percent(); percent != 50 && folder != logDir || percent != 0 && folder == logDir {
			t.Errorf("with a half-full %s, the disk counts as %d%% full", folder, percent)
		}
		if check(t, e.probe()); len(filesIn(disk, folder, reserveFile)) == 0 || len(filesIn(disk, folder, probeFile)) == 0 {
			t.Errorf("%s has no reserve or no probe", folder)
		}
	}
}

// fillingFS is a mountedFS whose mounted volume, once full is set, has no free byte and takes no new file.
type fillingFS struct {
	mountedFS
	full *atomic.Bool
}

func (m fillingFS) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	if m.full.Load() {
		m.used = 1 << 30
	}
	return m.mountedFS.GetDiskUsage(path)
}

func (m fillingFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if m.full.Load() && m.holds(path) {
		return nil, syscall.ENOSPC
	}
	return m.FS.Create(path, category)
}

// A drop writes to both databases. It needs no room among the packs, which it frees.
func TestADropNeedsRoomOnTheVolumeOfEachDatabase(t *testing.T) {
	t.Parallel()
	for _, folder := range nodeFolders {
		disk, _, _ := usedDisk(t)
		var full atomic.Bool
		e := open(t, testConfig(fillingFS{mountedFS{disk, folder, 0}, &full}))
		full.Store(true)
		if room := e.HasRoomToDrop(); room != (folder == packDir) {
			t.Errorf("with a full %s, there is room to drop: %v", folder, room)
		}
		if full.Store(false); !e.HasRoomToDrop() {
			t.Errorf("there is no room to drop once %s has been emptied", folder)
		}
	}
}

// smallDataFS has data/ on a volume of 1 MiB that stays empty, and all else on one of 1 GiB.
type smallDataFS struct{ mountedFS }

func (m smallDataFS) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	if m.holds(path) {
		return vfs.DiskUsage{TotalBytes: 1 << 20, AvailBytes: 1 << 20}, nil
	}
	return m.mountedFS.GetDiskUsage(path)
}

func TestPacksCountOnTheVolumeThatCompactionsMoveThemTo(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	const size = 500 << 10
	cfg := testConfig(smallDataFS{mountedFS{FS: mountPoints(dataDir), folder: dataDir}})
	e := open(t, cfg)
	load(t, e, keys.TableSpan(1), randomTables(1, 1, 1, 1, size))
	for _, when := range []string{"after a load", "after a restart"} {
		if _, err := e.CreatePack(space.Loads, size); !errors.Is(err, ErrDiskFull) {
			t.Fatalf("%s, a second pack that data/ has no room for gave %v", when, err)
		}
		check(t, must(e.CreatePack(space.Loads, size/2)).Close())
		if used := must(e.Usage()).Used; used != 0 {
			t.Errorf("%s, %d bytes count against clients' writes", when, used)
		}
		check(t, e.Close())
		e = open(t, cfg)
	}
	check(t, e.Sweep())
	eventually(t, "a deleted pack no longer counts", func() bool { return must(e.Committed()).Used == 0 })
}

func TestACompactionNeedsRoomOnItsOwnVolume(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	for _, full := range []string{logDir, dataDir} {
		e := open(t, testConfig(mountedFS{mountPoints(full), full, 1 << 30}))
		var err error
		for range 2 { // the first table is only moved
			check(t, e.LogDB().Set([]byte("key"), nil, nil))
			check(t, e.LogDB().Flush())
			err = e.LogDB().Compact(t.Context(), []byte("a"), []byte("z"), false)
		}
		if errors.Is(err, ErrDiskFull) != (full == logDir) {
			t.Errorf("with a full %s, compacting the log database gave %v", full, err)
		}
	}
}

func TestTheVolumeOfEachDatabaseIsMeasuredForPuts(t *testing.T) {
	t.Parallel()
	const used = 900 << 20
	for _, folder := range nodeFolders {
		e := open(t, testConfig(mountedFS{mountPoints(folder), folder, used}))
		seen := slices.Contains(e.DatabaseVolumes(), space.Usage{Total: 1 << 30, Used: used})
		if seen != (folder != packDir) {
			t.Errorf("the volume of %s counts for puts: %v", folder, seen)
		}
	}
}

func TestABareMountPointIsNotTakenForANewDisk(t *testing.T) {
	for _, folder := range []string{"", dataDir} {
		disk := vfs.NewMem()
		cfg := testConfig(disk)
		check(t, disk.MkdirAll("/etc", dirMode))
		table := must(disk.Create(mounts.Table, vfs.WriteCategoryUnspecified))
		must(table.Write([]byte("/dev/sdb " + disk.PathJoin(cfg.Dir, folder) + " ext4 nofail\n")))
		check(t, table.Close())
		if _, err := Open(cfg); !errors.Is(err, mounts.ErrUnmounted) {
			t.Errorf("with %q unmounted: %v", folder, err)
		}
		if _, err := disk.Stat(cfg.Dir); err == nil {
			t.Error("the folder was made")
		}
	}
}

func TestANewRootWaitsForThePacksOfItsVolumes(t *testing.T) {
	t.Parallel()
	disk, id, data := usedDisk(t)
	root := vfs.NewCrashableMem()
	check(t, errors.Join(root.MkdirAll(testDir, dirMode), SyncDir(root, root.PathDir(testDir))))
	partly := withFolders(root, disk, logDir, dataDir)
	for range 2 {
		if _, err := Open(testConfig(partly)); !errors.Is(err, ErrNotMounted) {
			t.Fatalf("opening gave %v", err)
		}
	}
	expectDisk(t, withFolders(partly, disk, packDir), id, data)
}
