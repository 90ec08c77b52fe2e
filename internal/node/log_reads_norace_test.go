//go:build !race

package node_test

import (
	"fmt"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/longshore-db/longshore/internal/pb"
)

// Under the race detector Pebble overwrites each freed block byte by byte, and these nodes take ten times as long to open.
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
