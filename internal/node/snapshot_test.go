package node_test

import (
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/pb"
)

// Node c loses power before each sync of catching up by snapshots, across a split. Then b loses its disk.
func TestACrashInAnInstallIsNoLostDisk(t *testing.T) {
	c := newCluster(t, "a", "b", "c", "d")
	c.serve(1, 1, 1)
	c.fill("t1", 10, "old")
	c.cut("c")
	c.split(1, keys.Encode(1, []byte("k04")), 2)
	c.move(1, "a", "d") // d's log begins after the split
	want := c.fill("t1", 10, "new")
	c.wipe("b")

	var mu sync.Mutex
	var images []*vfs.MemFS
	disk := c.machines["c"].disk
	c.cut("d")
	c.machines["c"].faults = errorfs.InjectorFunc(func(op errorfs.Op) error {
		mu.Lock()
		defer mu.Unlock()
		if images != nil && (op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData) {
			images = append(images, crashImage(disk))
		}
		return nil
	})
	c.start("c")
	mu.Lock()
	images = []*vfs.MemFS{c.image("c")}
	mu.Unlock()
	c.start("d")
	c.awaitState(1, pb.ReplicaReport_RUNNING, "c")
	c.awaitState(2, pb.ReplicaReport_RUNNING, "c")
	c.cut("a", "c", "d")
	c.machines["c"].faults = nil

	survivors := map[string]*vfs.MemFS{"a": c.image("a"), "d": c.image("d")}
	for i, image := range images {
		if i > 0 {
			c.cut("a", "c", "d")
		}
		t.Logf("the crash before sync %d of %d", i, len(images)-1)
		c.machines["c"].disk = image
		c.start("c")
		for name, survivor := range survivors {
			c.machines[name].disk = crashImage(survivor)
			c.start(name)
		}
		c.expect("t1", want)
	}
	c.move(1, "b", "b")
	c.move(2, "b", "b")
	c.agree(1, 4)
	c.agree(2, 6)
}

func TestFailedReadsInAnInstallDoNotBreakTheReplica(t *testing.T) {
	c := newCluster(t, "a", "b", "c", "d")
	var failures atomic.Int64
	c.cut("d")
	c.machines["d"].faults = errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt && strings.Contains(op.Path, "/staging/") && failures.Add(1) <= 3 {
			return syscall.EIO
		}
		return nil
	})
	c.start("d")
	c.serve(1, 1, 1)
	want := c.fill("t1", 10, "v")
	c.move(1, "a", "d")
	c.awaitState(1, pb.ReplicaReport_RUNNING, "d")
	c.cut("b")
	c.expect("t1", want)
	if failures.Load() <= 3 {
		t.Errorf("the snapshot's table was read only %d times", failures.Load())
	}
}

// The replica keeps its id, so its vote is never missed.
func TestAReplicaOutlastsALongOutageOfReadsInAnInstall(t *testing.T) {
	c := newCluster(t, "a", "b", "c", "d", "e")
	var failing atomic.Bool
	var failedFiles sync.Map
	c.cut("c")
	c.machines["c"].faults = errorfs.InjectorFunc(func(op errorfs.Op) error {
		if failing.Load() && op.Kind == errorfs.OpFileReadAt && strings.Contains(op.Path, "/staging/") {
			failedFiles.Store(op.Path, true)
			return syscall.EIO
		}
		return nil
	})
	c.start("c")
	c.serve(1, 1, 1)
	c.fill("t1", 10, "old")
	c.agree(1, 10)
	c.cut("c")
	c.fill("t1", 10, "missed")
	c.move(1, "a", "d") // the newcomers' logs begin too late for c
	c.move(1, "b", "e")
	failing.Store(true)
	c.start("c")
	c.await("c has given one snapshot up, and tries another", func() bool {
		count := 0
		for range failedFiles.Range {
			count++
		}
		return count > 1
	})
	failing.Store(false)
	want := c.fill("t1", 10, "new")
	c.agree(1, 10)
	c.cut("e")
	c.expect("t1", want)
}
