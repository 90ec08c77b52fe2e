package engine

import (
	"bytes"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/storage/space"
)

const sizedTotal = 100 << 20

// sizedFS is a file system of sizedTotal bytes, of which the test says how many are used.
type sizedFS struct {
	vfs.FS
	used *atomic.Int64
}

func newSizedFS(percent int64) sizedFS {
	f := sizedFS{vfs.NewMem(), new(atomic.Int64)}
	f.fill(percent)
	return f
}

func (f sizedFS) fill(percent int64) { f.used.Store(percent * sizedTotal / 100) }

func (f sizedFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	used := uint64(f.used.Load())
	return vfs.DiskUsage{TotalBytes: sizedTotal, UsedBytes: used, AvailBytes: sizedTotal - used}, nil
}

func TestPacksStopAtTheirLimitTogether(t *testing.T) {
	t.Parallel()
	disk := newSizedFS(75)
	e := openSwept(t, disk)
	first := must(e.CreatePack(space.Loads, 6<<20))
	if _, err := e.CreatePack(space.Loads, 6<<20); !errors.Is(err, ErrDiskFull) {
		t.Fatalf("a second pack, which fits only if the unwritten first is ignored: %v", err)
	}
	check(t, must(e.CreatePack(space.Emergency, 6<<20)).Close())

	for range 2 { // a repeated write takes no more room, and gives none back
		must(first.WriteAt(make([]byte, 6<<20), 0))
	}
	disk.fill(81)
	if _, err := e.CreatePack(space.Loads, 4<<20+1); !errors.Is(err, ErrDiskFull) {
		t.Fatalf("a pack of one byte too many: %v", err)
	}
	check(t, errors.Join(must(e.CreatePack(space.Loads, 4<<20)).Close(), first.Close()))
	if promised := e.promised.Load(); promised != 0 {
		t.Errorf("%d bytes are still set aside for closed packs", promised)
	}
}

func TestSnapshotsStopAtTheirLimit(t *testing.T) {
	t.Parallel()
	e := openSwept(t, newSizedFS(85))
	source := load(t, openSwept(t, vfs.NewMem()), keys.TableSpan(1), randomTables(1, 1, 1, 10, 100))
	var stream bytes.Buffer
	check(t, must(source.View()).Stream(t.Context(), &stream))
	if _, err := e.Stage(t.Context(), bytes.NewReader(stream.Bytes()), space.Loads); !errors.Is(err, ErrDiskFull) {
		t.Fatalf("a snapshot for a disk at its limit: %v", err)
	}
	must(e.Stage(t.Context(), &stream, space.Emergency)).Discard()
}

func TestCompactionsLeaveTheLastBytesForLogs(t *testing.T) {
	t.Parallel()
	disk := newSizedFS(50)
	e := openSwept(t, disk)
	data := randomTables(1, 1, 1, 100, 1000)
	lease := load(t, e, keys.TableSpan(1), data)
	key := keys.Encode(1, userKey(0))
	delete(data, string(key))
	disk.used.Store(sizedTotal - 1<<20)
	check(t, errors.Join(lease.Delete(key), e.SyncData()))
	if err := e.Compact(t.Context()); !errors.Is(err, ErrDiskFull) {
		t.Fatalf("a compaction into the last MiB: %v", err)
	}
	expect(t, lease, data)
	disk.fill(96)
	check(t, e.Compact(t.Context()))
	expect(t, lease, data)
}

func TestAFullDiskOpensOnItsReserve(t *testing.T) {
	t.Parallel()
	disk, data := newSizedFS(50), randomTables(1, 1, 1, 10, 100)
	e := openSwept(t, disk)
	load(t, e, keys.TableSpan(1), data)
	check(t, errors.Join(e.probe(), e.Close()))
	hasReserve := func() bool { return len(filesIn(disk, "", reserveFile)) > 0 }
	if !hasReserve() {
		t.Fatal("a disk with room has no reserve")
	}

	disk.fill(100)
	e = open(t, testConfig(errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileWrite && hasReserve() {
			t.Error("a write met a full disk, although the reserve could have been freed")
		}
		return nil
	}))))
	lease := must(e.Claim(keys.TableSpan(1)))
	expect(t, lease, data)
	check(t, errors.Join(lease.DropTable(1), e.probe()))
	if hasReserve() {
		t.Fatal("the reserve was taken back from a full disk")
	}
	disk.fill(50)
	if check(t, e.adjustReserve()); !hasReserve() {
		t.Fatal("the reserve was not taken back")
	}
	disk.fill(99)
	if check(t, e.adjustReserve()); hasReserve() {
		t.Fatal("the reserve was kept when the disk filled again")
	}
}

func TestOnlyASilentDiskIsFrozen(t *testing.T) {
	t.Parallel()
	e := openSwept(t, vfs.NewMem())
	pack := must(e.CreatePack(space.Loads, 1))
	probed, ticks, done := make(chan error), make(chan time.Time), make(chan struct{})
	go func() {
		defer close(done)
		e.awaitProbe(probed, ticks)
	}()
	pass := func(count int) {
		for range count {
			ticks <- time.Time{}
		}
	}
	for range 10 {
		if pass(frozenTicks - 2); e.State() == DiskFrozen {
			t.Fatal("a disk that still finishes writes counts as frozen")
		}
		must(pack.WriteAt([]byte{1}, 0))
	}
	eventually(t, "the silent disk counts as frozen", func() bool { pass(1); return e.State() == DiskFrozen })
	probed <- nil
	if <-done; e.State() != DiskWorking {
		t.Fatal("the disk answered, and still counts as frozen")
	}
}

func TestADiskHasTheWorstOfItsStates(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		d := &Disk{log: slog.New(slog.DiscardHandler)}
		v := &volume{}
		d.awaited.Store(v)
		for _, before := range []DiskState{DiskWorking, DiskReadOnly} {
			d.setState(before)
			probed, ticks := make(chan error), make(chan time.Time)
			go d.awaitProbe(probed, ticks)
			wantAfter := func(count int, want DiskState) {
				t.Helper()
				for range count {
					ticks <- time.Time{}
				}
				if synctest.Wait(); d.State() != want {
					t.Errorf("a disk that was %v is %v, want %v", before, d.State(), want)
				}
			}
			wantAfter(frozenTicks-1, max(before, DiskUnresponsive))
			wantAfter(1, DiskFrozen)
			v.answers.Add(1)
			wantAfter(1, before)
			probed <- nil
			wantAfter(0, DiskWorking)
		}
	})
}

func TestAReadOnlyDiskIsNoticedAndWaitedFor(t *testing.T) {
	t.Parallel()
	var readOnly atomic.Bool
	e := openSwept(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if readOnly.Load() && (op.Kind == errorfs.OpFileWrite || op.Kind == errorfs.OpFileWriteAt) {
			return &fs.PathError{Op: "write", Path: op.Path, Err: syscall.EROFS}
		}
		return nil
	})))
	probe := func() {
		probed := make(chan error, 1)
		probed <- e.probe()
		e.awaitProbe(probed, nil)
	}
	readOnly.Store(true)
	synced := make(chan error)
	go func() { synced <- e.SyncData() }()
	if probe(); e.State() != DiskReadOnly {
		t.Error("the read-only disk was not noticed")
	}
	readOnly.Store(false)
	check(t, <-synced)
	if probe(); e.State() != DiskWorking {
		t.Error("the disk takes writes again, and still counts as read-only")
	}
}

func TestAnUnknownErrorSetsNothingAside(t *testing.T) {
	t.Parallel()
	disk, id, data := usedDisk(t)
	unknown := errors.New("neither corruption nor an error of the operating system")
	_, err := Open(testConfig(errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpOpen && strings.Contains(op.Path, "/data/"+catalogPrefix) {
			return unknown
		}
		return nil
	}))))
	if !errors.Is(err, unknown) {
		t.Fatalf("opening the disk: %v", err)
	}
	e := open(t, testConfig(disk))
	if e.DiskID() != id {
		t.Fatal("the disk lost its identity")
	}
	expect(t, must(e.Claim(everything)), data)
}

func TestOnlyWhatTheEngineSetAsideIsDeleted(t *testing.T) {
	t.Parallel()
	disk, _, _ := usedDisk(t)
	check(t, errors.Join(disk.RemoveAll(testDir+"/"+logDir), disk.MkdirAll(testDir+"/damaged-saved-by-hand", dirMode)))
	e := open(t, testConfig(disk))
	deleteSetAside(t, e)
	if left := filesIn(disk, "", "damaged-"); len(left) != 1 || !strings.HasSuffix(left[0], "by-hand") {
		t.Fatalf("%v are left", left)
	}
}

func TestTheDatabasesAreClosedToOtherUsers(t *testing.T) {
	t.Parallel()
	cfg := testConfig(vfs.Default)
	cfg.Dir = t.TempDir()
	for range 2 { // a new disk, and one as earlier releases left it
		check(t, open(t, cfg).Close())
		for _, name := range []string{logDir, dataDir} {
			path := filepath.Join(cfg.Dir, name)
			if mode := must(os.Stat(path)).Mode().Perm(); mode != 0o700 {
				t.Errorf("%s has mode %o", name, mode)
			}
			check(t, os.Chmod(path, 0o755))
		}
	}
}

func TestAFileSystemWithoutHardLinks(t *testing.T) {
	t.Parallel()
	e := openSwept(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpLink {
			return &os.LinkError{Op: "link", New: op.Path, Err: syscall.EPERM}
		}
		return nil
	})))
	data, lease := randomTables(1, 1, 1, 10, 100), must(e.Claim(keys.TableSpan(1)))
	check(t, lease.AttachCopy(newPack(e, data, 1000)))
	expect(t, lease, data)
}
