package node_test

import (
	"bytes"
	"io"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"google.golang.org/protobuf/proto"

	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/version"
)

// leaveOldCopy starts c alone on an old disk, and waits until it lacks only the given tables of shard 1.
func (c *cluster) leaveOldCopy(disk *vfs.MemFS, lacks ...uint64) {
	c.Helper()
	c.cut("c")
	c.machines["c"].disk = disk
	c.leaveLastCopy(1)
	c.await("c has counted its neighbours", func() bool {
		return slices.EqualFunc(c.reports["c"][1].GetGaps(), lacks, func(gap *pb.KeySpan, table uint64) bool {
			return bytes.Equal(gap.Start, keys.TableSpan(table).Start) && bytes.Equal(gap.End, keys.TableSpan(table).End)
		})
	})
}

func TestADiskFromBeforeAMergeIsACopyOfTheMergedShard(t *testing.T) {
	c := newCluster(t, "a", "b", "c")
	c.serve(1, 1, 1)
	c.serve(2, 2, 1)
	want := c.fill("t2", 10, "v")
	c.agree(2, 10)
	old := c.image("c")
	c.freeze(1, 2)
	c.absorb(1, 2)
	c.leaveOldCopy(old)
	c.salvage(1, "c")
	c.settle(1)
	c.expect("t2", want)
}

// The disk has shard 2 frozen, shard 4 still open, and nothing of tables 3 and 5, which have since been dropped.
func TestADiskFromBeforeSeveralMergesIsRecoveredWithoutTheDroppedTables(t *testing.T) {
	c := newCluster(t, "a", "b", "c")
	want := map[string][]string{}
	for table, id := range map[string]uint64{"t1": 1, "t2": 2, "t4": 4} {
		c.serve(id, id, 1)
		want[table] = c.fill(table, 5, table)
		c.agree(id, 5)
	}
	c.freeze(1, 2)
	old := c.image("c")
	c.absorb(1, 2)
	c.serve(5, 5, 1)
	for _, id := range []uint64{4, 5} {
		c.freeze(1, id)
		c.absorb(1, id)
	}
	c.leaveOldCopy(old, 3, 5)
	c.salvage(1, "c")
	c.settle(1)
	c.put("t4", "k04", "later")
	want["t4"][4] = "k04=later"
	c.cut("c")
	c.start("c")
	for table, pairs := range want {
		c.expect(table, pairs)
	}
}

// The catalog has committed the merge, and has not heard that it was carried out.
func TestASurvivorFromBeforeAFreezeCallsTheMergeOff(t *testing.T) {
	c := newCluster(t, "a", "b", "c")
	c.serve(1, 1, 1)
	c.serve(2, 2, 1)
	old := c.image("c")
	c.freeze(1, 2)
	c.cut("a", "b")
	c.orderAbsorb(1, 2)
	c.cut("c")
	c.machines["c"].disk = old
	c.start("c")
	c.salvage(1, "c")
	c.await("c refuses the merge", func() bool { return c.reports["c"][1].GetRefusedGen() == c.shards[1].Gen })
}

// logHas reports whether a write-ahead log of a disk's log database holds text.
func logHas(disk *vfs.MemFS, text string) bool {
	return slices.ContainsFunc(must(disk.List("/data/log")), func(name string) bool {
		if !strings.HasSuffix(name, ".log") {
			return false
		}
		f := must(disk.Open("/data/log/" + name))
		defer f.Close()
		return bytes.Contains(must(io.ReadAll(f)), []byte(text))
	})
}

// logWithoutApplying starts c, and cuts its power when its log has text and it is about to make a merge durable.
func (c *cluster) logWithoutApplying(text string) {
	c.Helper()
	var image atomic.Pointer[vfs.MemFS]
	m := c.machines["c"]
	disk := m.disk
	m.faults = errorfs.InjectorFunc(func(op errorfs.Op) error {
		if image.Load() == nil && strings.HasPrefix(op.Path, "/data/data/") && (op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData) {
			if now := crashImage(disk); logHas(now, text) {
				image.CompareAndSwap(nil, now)
			}
		}
		return nil
	})
	c.start("c")
	c.await("c has logged the write", func() bool { return image.Load() != nil })
	c.cut("c")
	m.disk, m.faults = image.Load(), nil
}

// Shard 1 absorbs table 3, and then splits it off again in part. Node c has logged the merge and a write that followed.
func TestARemnantHasTheWritesThatFollowedAMergeWhichWasOnlyLogged(t *testing.T) {
	for _, fate := range []string{"dropped", "moved away"} {
		t.Run(fate, func(t *testing.T) {
			c := newCluster(t, "a", "b", "c", "d", "e")
			c.serve(1, 1, 1)
			c.serve(2, 2, 2)
			want := c.fill("t3", 10, "v")
			c.freeze(1, 2)
			c.cut("c")
			c.absorb(1, 2)
			c.put("t3", "k09", "after the merge")
			want[9] = "k09=after the merge"
			c.logWithoutApplying("after the merge")
			c.split(1, keys.TableSpan(3).Start, 3)
			leftHalfFates[fate](c)
			c.cut("a", "b")
			for range 2 {
				c.start("c")
				c.awaitRemnant(3, "c", true)
				c.cut("c")
			}
			c.start("c")
			c.salvage(3, "c")
			c.settle(3)
			c.expect("t3", want)
		})
	}
}

// The frozen replica becomes the remnant first. The one whose log has the write still waits for leave to go when the recovery is ordered.
func TestARemnantIsNotRevivedBeforeTheLogWithItsWritesIsRead(t *testing.T) {
	c := newCluster(t, "a", "b", "c")
	c.serve(1, 1, 1)
	c.serve(2, 2, 2)
	want := c.fill("t3", 10, "v")
	left := proto.CloneOf(c.shards[1])
	c.freeze(1, 2)
	c.cut("c")
	c.absorb(1, 2)
	c.put("t3", "k09", "after the merge")
	want[9] = "k09=after the merge"
	c.logWithoutApplying("after the merge")
	c.split(1, keys.TableSpan(3).Start, 3)
	c.cut("a", "b")
	c.change(func() { c.shards[1] = left })
	c.start("c")
	c.awaitRemnant(3, "c", true)
	c.change(func() { delete(c.shards, 1); c.busy = 2 })
	c.salvage(3, "c")
	c.settle(3)
	c.expect("t3", want)
}

func TestAReplicaThatGoesOnWithTheLogAloneKeepsTheNeighbourThatItHadYetToAbsorb(t *testing.T) {
	c := newCluster(t, "a", "b", "c")
	c.change(func() { c.version = version.Newest })
	c.serve(1, 1, 1)
	c.serve(2, 2, 1)
	want := c.fill("t2", 5, "v")
	c.freezeWithLimit(1, 2, time.Hour)
	c.putPastFullDisk("c", incompressible())
	c.absorb(1, 2)
	c.cut("b")
	c.await("c holds the log, and an old copy of both halves", func() bool {
		return c.reports["c"][1].GetDataless() && c.reports["c"][1].GetRemnant()
	})
	c.cut("a")
	c.setFree("c", ample)
	c.salvage(1, "c")
	c.settle(1)
	c.expect("t2", want)
}
