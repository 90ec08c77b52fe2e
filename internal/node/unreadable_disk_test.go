package node_test

import (
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/longshore-db/longshore/internal/pb"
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

func TestAFailedReadOfTheLogBreaksNoReplica(t *testing.T) {
	c := newClusterOnRealDisks(t, "a", "b", "c")
	var failing atomic.Bool
	for _, name := range []string{"a", "b"} {
		c.cut(name)
		c.machines[name].cache = 16 << 20 // which keeps the memtables small on any machine
		c.machines[name].faults = errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpLock {
				failing.Store(false) // the outage ends when a node opens its disk again
			} else if failing.Load() && op.Kind == errorfs.OpFileReadAt && strings.HasPrefix(op.Path, c.machines[name].dir+"/log/") {
				return syscall.EIO
			}
			return nil
		})
		c.start(name)
	}
	c.serve(1, 1, 1)
	c.cut("c")
	// This is more than the log database's memtable and cache hold, and less than is kept for an absent member.
	const puts = 48
	for i := range puts {
		c.put("t1", fmt.Sprint(i), strings.Repeat("v", 256<<10))
	}
	failing.Store(true)
	c.start("c")
	var broken bool
	c.await("the leader has met the outage", func() bool {
		broken = c.reports["a"][1].GetState() == pb.ReplicaReport_BROKEN || c.reports["b"][1].GetState() == pb.ReplicaReport_BROKEN
		return broken || !failing.Load()
	})
	if broken {
		t.Fatal("a replica with a sound log is broken")
	}
	c.agree(1, puts)
}
