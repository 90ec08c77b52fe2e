package engine

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// stuckProbeFS is a mountedFS on whose mounted volume, once armed, the test write waits for thaw to be closed.
type stuckProbeFS struct {
	mountedFS
	armed       *atomic.Bool
	stuck, thaw chan struct{}
}

func (m stuckProbeFS) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	if m.holds(path) && m.PathBase(path) == probeFile && m.armed.Swap(false) {
		close(m.stuck)
		<-m.thaw
	}
	return m.FS.OpenReadWrite(path, category, options...)
}

func TestEachVolumeIsJudgedByItsOwnAnswers(t *testing.T) {
	t.Parallel()
	for _, folder := range nodeFolders {
		t.Run(folder, func(t *testing.T) {
			t.Parallel()
			disk := stuckProbeFS{mountedFS{mountPoints(folder), folder, 0}, new(atomic.Bool), make(chan struct{}), make(chan struct{})}
			e := open(t, testConfig(disk))
			own := must(e.fs.Create(disk.PathJoin(e.path(folder), "own"), vfs.WriteCategoryUnspecified))
			defer own.Close()
			other := must(e.fs.Create(e.path("other"), vfs.WriteCategoryUnspecified))
			defer other.Close()

			disk.armed.Store(true)
			probed, ticks, done := make(chan error, 1), make(chan time.Time), make(chan struct{})
			go func() { probed <- e.probe() }()
			<-disk.stuck
			go func() {
				defer close(done)
				e.awaitProbe(probed, ticks)
			}()
			for range 2 * frozenTicks {
				check(t, own.Sync())
				if ticks <- (time.Time{}); e.State() == DiskFrozen {
					t.Fatal("a volume that still finishes syncs counts as frozen")
				}
			}
			eventually(t, "the silent volume counts as frozen beside a busy one", func() bool {
				check(t, other.Sync())
				ticks <- time.Time{}
				return e.State() == DiskFrozen
			})
			close(disk.thaw)
			if <-done; e.State() != DiskWorking {
				t.Fatal("the volume answered, and still counts as silent")
			}
		})
	}
}

func TestADelayCountsUnlessOtherWritesExplainIt(t *testing.T) {
	t.Parallel()
	const wait = 50 * time.Millisecond
	folder := nodeFolders[0]
	for _, others := range []int{0, busyRate} {
		disk := stuckProbeFS{mountedFS{mountPoints(folder), folder, 0}, new(atomic.Bool), make(chan struct{}), make(chan struct{})}
		e := open(t, testConfig(disk))
		file := must(e.fs.Create(disk.PathJoin(e.path(folder), "other"), vfs.WriteCategoryUnspecified))
		disk.armed.Store(true)
		began, probed := time.Now(), make(chan error)
		go func() { probed <- e.probe() }()
		<-disk.stuck
		must(file.Write(make([]byte, others)))
		time.Sleep(wait)
		close(disk.thaw)
		check(t, <-probed)
		check(t, file.Close())
		explained := time.Duration(others/busyRate) * time.Second
		if got := e.SyncDelay(); got < wait-explained || others > 0 && got > time.Since(began)-wait {
			t.Errorf("beside %d bytes of other writes, a wait of %v counts as %v", others, wait, got)
		}
	}
}
