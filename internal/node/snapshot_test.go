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

// missSplitAndMove leaves c stopped, and in need of snapshots for both halves of a split. It returns the table's pairs.
func (c *cluster) missSplitAndMove() []string {
	c.serve(1, 1, 1)
	c.fill("t1", 10, "old")
	c.cut("c")
	c.split(1, keys.Encode(1, []byte("k04")), 2)
	c.move(1, "a", "d") // d's log begins after the split
	return c.fill("t1", 10, "new")
}

// imagesOfCatchingUp starts c and then the other nodes, and stops them all once c runs the shards. It returns what
// a power cut would have left of c's disk before each sync on the way.
func (c *cluster) imagesOfCatchingUp(others []string, shards ...uint64) []*vfs.MemFS {
	var mu sync.Mutex
	var images []*vfs.MemFS
	disk := c.machines["c"].disk
	c.cut(others...)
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
	for _, name := range others {
		c.start(name)
	}
	for _, id := range shards {
		c.awaitState(id, pb.ReplicaReport_RUNNING, "c")
	}
	c.cut(append(others, "c")...)
	c.machines["c"].faults = nil
	return images
}

// Node c loses power before each sync of catching up by snapshots, across a split. Then b loses its disk.
func TestACrashInAnInstallIsNoLostDisk(t *testing.T) {
	c := newCluster(t, "a", "b", "c", "d")
	want := c.missSplitAndMove()
	c.wipe("b")
	images := c.imagesOfCatchingUp([]string{"d"}, 1, 2)
	c.cut("a")

	survivors := map[string]*vfs.MemFS{"a": c.image("a"), "d": c.image("d")}
	for i, image := range images {
		if i > 0 {
			c.cut("a", "c", "d")
		}
		c.Logf("the crash before sync %d of %d", i, len(images)-1)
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

// checkCopyInEach starts c alone on each image, and checks that it has all the keys of the shards.
func (c *cluster) checkCopyInEach(images []*vfs.MemFS, shards ...uint64) {
	for i, image := range images {
		if held := contentsOf(image); !held.Installing {
			var exported keys.Set
			for _, kept := range held.Copies {
				exported.Add(kept.State.Span)
			}
			if gaps := exported.Gaps(keys.TableSpan(1)); len(gaps) > 0 {
				c.Errorf("after a crash before sync %d, an export would deny the keys %v", i, gaps)
			}
		}
		c.machines["c"].disk = image
		c.start("c")
		for _, id := range shards {
			var report *pb.ReplicaReport
			c.await("c reports on its replica", func() bool { report = c.reports["c"][id]; return report != nil })
			if !report.CoversSpan && !report.Remnant && report.Parent == 0 || len(report.Gaps) > 0 {
				c.Errorf("after a crash before sync %d of %d, c has no copy of shard %d: %v", i, len(images)-1, id, report)
			}
		}
		c.cut("c")
		if left := must(image.List("/data/staging")); len(left) > 0 {
			c.Errorf("after a crash before sync %d, c keeps %v", i, left)
		}
	}
}

// The third replica may be damaged or hold only the log, so that c has the only copy besides the leader's.
func TestACrashInAnInstallAcrossASplitCostsNoCopy(t *testing.T) {
	c := newCluster(t, "a", "b", "c", "d")
	c.missSplitAndMove()
	c.wipe("b")
	c.checkCopyInEach(c.imagesOfCatchingUp([]string{"a", "b", "d"}, 1, 2), 1, 2)
}

// The install also takes the place of the frozen right half.
func TestACrashInAnInstallAcrossAMergeCostsNoCopy(t *testing.T) {
	c := newCluster(t, "a", "b", "c", "d")
	c.serve(1, 1, 1)
	c.fill("t1", 10, "v")
	c.split(1, keys.Encode(1, []byte("k04")), 2)
	c.freeze(1, 2)
	c.cut("c")
	c.absorb(1, 2)
	c.move(1, "a", "d") // the newcomers' logs begin too late for c
	c.move(1, "b", "a")
	c.checkCopyInEach(c.imagesOfCatchingUp([]string{"a", "d"}, 1), 1)
}

func TestAReplicaKeepsItsCopyWhileItCannotReadASnapshot(t *testing.T) {
	c := newCluster(t, "a", "b", "c", "d", "e")
	c.failSnapshotsForC()
	c.cut("c", "d", "e")
	c.checkCopyInEach([]*vfs.MemFS{c.image("c")}, 1)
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

// failSnapshotsForC has c need a snapshot, and fail to read those that it gets while failing is set.
func (c *cluster) failSnapshotsForC() (failing *atomic.Bool) {
	failing = new(atomic.Bool)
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
	return failing
}

// The replica keeps its id, so its vote is never missed.
func TestAReplicaOutlastsALongOutageOfReadsInAnInstall(t *testing.T) {
	c := newCluster(t, "a", "b", "c", "d", "e")
	c.failSnapshotsForC().Store(false)
	want := c.fill("t1", 10, "new")
	c.agree(1, 10)
	c.cut("e")
	c.expect("t1", want)
}
