package node_test

import (
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// failLogReads keeps the log database's MANIFEST from being read so many times, or until the disk starts afresh.
func failLogReads(most int64) errorfs.Injector {
	var failures atomic.Int64
	return errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpCreate && strings.HasSuffix(op.Path, "UNFINISHED") {
			failures.Store(most)
		}
		if op.Kind == errorfs.OpOpen && strings.HasPrefix(op.Path, "/data/log/MANIFEST") && failures.Add(1) <= most {
			return syscall.EIO
		}
		return nil
	})
}

func TestAnUnreadableDiskIsSetAsideIfTheOthersServe(t *testing.T) {
	c := newCluster(t, "a", "b", "c")
	c.serve(1, 1, 1)
	var before uint64
	c.change(func() { before = c.hellos["c"].Disk })
	c.cut("c")
	c.machines["c"].faults = failLogReads(1 << 30)
	c.start("c")
	c.await("c has a new disk", func() bool { return c.hellos["c"].Disk != before })
}

func TestAnOutageOfAllLogsSetsNoDiskAside(t *testing.T) {
	c := newCluster(t, "a", "b", "c")
	c.serve(1, 1, 1)
	want := c.fill("t1", 3, "v")
	c.cut("a", "b", "c")
	var starts sync.WaitGroup
	for name, m := range c.machines {
		m.faults = failLogReads(6) // more than one opening tries
		starts.Go(func() { c.start(name) })
	}
	starts.Wait()
	c.expect("t1", want)
}
