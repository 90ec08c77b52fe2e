package engine

import (
	"errors"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/longshore-db/longshore/internal/base/keys"
)

// shrinkingFS is an empty file system whose size the test sets.
type shrinkingFS struct {
	vfs.FS
	size *atomic.Uint64
}

func (f shrinkingFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: f.size.Load(), AvailBytes: f.size.Load()}, nil
}

// A memtable that is larger than the space which a full disk keeps free could never be flushed.
func TestMemTablesKeepToTheirShareOfAVolumeThatHasShrunk(t *testing.T) {
	t.Parallel()
	const small = 40 << 20
	disk := shrinkingFS{vfs.NewMem(), new(atomic.Uint64)}
	disk.size.Store(8 << 30)
	e := openSwept(t, disk)
	lease, written := must(e.Claim(keys.TableSpan(1))), 0
	write := func(bytes int) {
		value := make([]byte, 32<<10)
		for range bytes / len(value) {
			written++
			check(t, errors.Join(lease.Put(keys.Encode(1, userKey(written)), value), e.SyncData(), e.db.Set(userKey(written), value, pebble.Sync)))
		}
	}
	write(8 << 20) // so that the memtables grow
	check(t, errors.Join(e.data.Flush(), e.db.Flush()))

	disk.size.Store(small)
	must(e.Usage())
	write(1 << 20)
	eventually(t, "both memtables are within their share", func() bool {
		return !slices.ContainsFunc([]*pebble.DB{e.data, e.db}, func(db *pebble.DB) bool {
			return int64(db.Metrics().WAL.Size) > memTableShare(small)
		})
	})
}
