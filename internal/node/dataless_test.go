package node_test

import (
	"crypto/rand"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/version"
)

func (c *cluster) setFree(name string, free uint64) {
	const size = 1 << 30
	c.machines[name].disk.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: size, UsedBytes: size - free, AvailBytes: free})
}

// awaitFull repeats a put until it is refused for the full disks of just the given nodes.
func (c *cluster) awaitFull(nodes string) {
	c.Helper()
	c.awaitAnswer("t1", func(err error) bool {
		return err != nil && strings.Contains(err.Error(), "full on "+nodes) && !strings.Contains(err.Error(), "full on "+nodes+" and")
	}, []string{"a", "b", "c"})
}

func TestPutsDoNotSkipAFullMemberForOneThatHoldsOnlyTheLog(t *testing.T) {
	const little, ample = 10 << 20, 1 << 30
	c := newCluster(t, "a", "b", "c")
	c.change(func() { c.version = version.Newest })
	var takesSnapshots atomic.Bool
	c.cut("c")
	c.machines["c"].faults = errorfs.InjectorFunc(func(op errorfs.Op) error {
		if !takesSnapshots.Load() && op.Kind == errorfs.OpCreate && strings.Contains(op.Path, "/staging/") {
			return syscall.ENOSPC
		}
		return nil
	})
	c.start("c")
	c.serve(1, 1, 1)
	c.fill("t1", 10, "v")
	c.agree(1, 10)
	c.setFree("b", little)
	c.setFree("c", little)
	c.awaitFull("b and c")
	c.setFree("b", ample)
	c.awaitAnswer("t1", func(err error) bool { return err == nil }, []string{"a"})
	missed := make([]byte, 256<<10)
	must(rand.Read(missed))
	c.put("t1", "missed", string(missed))
	c.cut("b")
	c.await("c holds only the log", func() bool { return c.reports["c"][1].GetDataless() })

	c.start("b")
	c.awaitState(1, pb.ReplicaReport_RUNNING, "b")
	c.setFree("b", little)
	c.awaitFull("b and c")
	c.setFree("c", ample)
	c.awaitFull("b") // although a and c have room

	takesSnapshots.Store(true)
	c.setFree("b", ample)
	c.await("c has its data again", func() bool { return c.reports["c"][1].GetCoversSpan() })
}
