package engine

import (
	"log/slog"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/longshore-db/longshore/internal/storage/space"
)

// roomyFS is the real file system, with all its bytes free.
type roomyFS struct{ vfs.FS }

func (f roomyFS) Unwrap() vfs.FS { return f.FS }

func (roomyFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: 1 << 30, AvailBytes: 1 << 30}, nil
}

func TestADiskThatRunsOutOfInodesIsFull(t *testing.T) {
	defer func() { statfs = syscall.Statfs }()
	d := newDisk(Config{FS: roomyFS{vfs.Default}, Dir: t.TempDir(), Log: slog.Default()})
	for _, c := range []struct {
		inodes, free uint64
		full         bool
	}{{1000, 60, false}, {1000, 40, true}, {1000, 0, true}, {0, 0, false}} {
		statfs = func(_ string, stat *syscall.Statfs_t) error {
			stat.Files, stat.Ffree = c.inodes, c.free
			return nil
		}
		if usage, err := d.Usage(); err != nil || usage.Above(space.Writes) != c.full || !c.full && usage.Used != 0 {
			t.Errorf("with %d of %d inodes free, the disk is %d%% full: %v", c.free, c.inodes, usage.Percent(), err)
		}
	}
}

// fewInodesFS refuses to make more than a number of files and folders, once that is set.
type fewInodesFS struct {
	vfs.FS
	most, refusals atomic.Int64
}

func (f *fewInodesFS) count(dir string) (inodes int64) {
	names, _ := f.List(dir) // a file has none
	for _, name := range names {
		inodes += 1 + f.count(f.PathJoin(dir, name))
	}
	return inodes
}

func (f *fewInodesFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	// It gives in after a few seconds of tries, so that the test ends either way.
	if most := f.most.Load(); most > 0 && f.count("") >= most && f.refusals.Add(1) < 20 {
		return nil, syscall.ENOSPC
	}
	return f.FS.Create(name, category)
}

func TestADiskWithNoInodesWritesOnItsReserve(t *testing.T) {
	t.Parallel()
	fs := &fewInodesFS{FS: vfs.NewMem()}
	d := must(OpenDisk(testConfig(fs)))
	check(t, d.adjustReserve())
	fs.most.Store(fs.count(""))
	for range 2 {
		check(t, d.LogDB().Set([]byte("r"), nil, pebble.Sync))
		check(t, d.LogDB().Flush())
	}
	if refusals := fs.refusals.Load(); refusals == 0 || refusals >= 20 {
		t.Errorf("%d files were refused", refusals)
	}
	check(t, d.Close())
}
