package node_test

import (
	"compress/gzip"
	"encoding/json"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/longshore-db/longshore/internal/pb"
)

// unusedPairs returns the pairs that a node has durably saved, as "key=value".
func (c *cluster) unusedPairs(name string) (pairs []string) {
	disk := c.image(name)
	files, _ := disk.List("/data/unused")
	for _, file := range files {
		for lines := json.NewDecoder(must(gzip.NewReader(must(disk.Open("/data/unused/" + file))))); lines.More(); {
			var pair struct{ Table, Key, Value string }
			if err := lines.Decode(&pair); err != nil || pair.Table != "table-1" {
				c.Fatalf("%s has %v (%v)", file, pair, err)
			}
			pairs = append(pairs, pair.Key+"="+pair.Value)
		}
	}
	slices.Sort(pairs)
	return slices.Compact(pairs)
}

// recoverFromAnOldCopy has shard 1 go on from c, which has missed the last writes. It returns what the stopped a has.
func recoverFromAnOldCopy(t *testing.T) (*cluster, []string) {
	c := newCluster(t, "a", "b", "c")
	c.serve(1, 1, 1)
	c.fill("t1", 3, "old")
	c.agree(1, 3)
	c.cut("c")
	later := c.fill("t1", 5, "new")
	c.leaveLastCopy(1)
	c.salvage(1, "c")
	c.settle(1)
	return c, later
}

func (c *cluster) addJoiner(id uint64, name string) {
	c.order(id, func(s *pb.Shard) {
		joiner := c.newReplica(name)
		joiner.Joiner, s.Replicas = true, append(s.Replicas, joiner)
	})
}

func TestACopyThatARecoveryDidNotUseIsSavedBeforeItGoes(t *testing.T) {
	asRemnant := func(c *cluster) {
		c.change(func() { c.doubts = true })
		c.start("a")
		c.awaitKept(1, "a")
	}
	for what, remove := range map[string]func(*cluster){
		"a spare replica": func(c *cluster) {
			c.start("a")
			c.awaitKept(1, "a")
		},
		"a spare remnant": func(c *cluster) {
			asRemnant(c)
			c.change(func() { c.doubts = false })
		},
		"a remnant that a snapshot replaces": func(c *cluster) {
			asRemnant(c)
			c.addJoiner(1, "a")
		},
		"a replica that a snapshot replaces": func(c *cluster) {
			c.start("a")
			c.awaitKept(1, "a")
			c.addJoiner(1, "a")
		},
	} {
		t.Run(what, func(t *testing.T) {
			c, later := recoverFromAnOldCopy(t)
			var failed, mended atomic.Bool
			c.machines["a"].faults = errorfs.InjectorFunc(func(op errorfs.Op) error {
				if op.Kind == errorfs.OpFileSync && strings.HasSuffix(op.Path, "unused.new") && !mended.Load() {
					failed.Store(true)
					return syscall.EIO
				}
				return nil
			})
			remove(c)
			c.await("a first try fails", failed.Load)
			mended.Store(true)
			c.awaitKept(0, "a")
			if got := c.unusedPairs("a"); !slices.Equal(got, later) {
				t.Errorf("it has saved %q, and had %q", got, later)
			}
		})
	}
}

func TestACopyFromAfterARecoveryIsNotSaved(t *testing.T) {
	c, _ := recoverFromAnOldCopy(t)
	c.addIn("d", "")
	c.addIn("e", "")
	c.addJoiner(1, "d")
	c.settle(1)
	c.change(func() { c.doubts = true })
	c.move(1, "d", "e")
	c.awaitKept(1, "d")
	c.change(func() { c.doubts = false })
	c.awaitKept(0, "d")
	if got := c.unusedPairs("d"); len(got) > 0 {
		t.Errorf("it has saved %q", got)
	}
}

// Shard 1 goes on from an old image of c's disk. Then the real disk, which has the only copy of later writes, is put back.
func TestALaterDiskOfTheSurvivorIsSavedAndReplaced(t *testing.T) {
	for what, writes := range map[string]int{"a short log": 4, "a longer log than the group's": 60} {
		t.Run(what, func(t *testing.T) {
			c, later := returnALaterDisk(t, writes)
			c.awaitState(1, pb.ReplicaReport_BROKEN, "c")
			c.move(1, "c", "c")
			c.agree(1, 3)
			if got := c.unusedPairs("c"); !slices.Equal(got, later) {
				t.Errorf("the node has saved %v", got)
			}
		})
	}
}

func returnALaterDisk(t *testing.T, writes int) (_ *cluster, later []string) {
	c := newCluster(t, "a", "b", "c")
	c.serve(1, 1, 1)
	c.fill("t1", 3, "old")
	c.agree(1, 3)
	image := c.image("c")
	later = c.fill("t1", writes, "new")
	c.agree(1, uint64(writes))
	c.cut("a", "b", "c")
	found := c.machines["c"].disk
	c.machines["a"].disk, c.machines["b"].disk, c.machines["c"].disk = vfs.NewCrashableMem(), vfs.NewCrashableMem(), image
	c.start("c")
	c.await("c has all the keys", func() bool { return c.reports["c"][1].GetCoversSpan() })
	c.salvage(1, "c")
	c.settle(1)
	for _, name := range []string{"a", "b"} {
		c.start(name)
		c.addJoiner(1, name)
		c.settle(1)
	}
	c.cut("a", "b", "c")
	c.machines["c"].disk = found
	for _, name := range []string{"c", "a", "b"} {
		c.start(name)
	}
	return c, later
}

// A merge hands a recovery's gen to a shard that may never have been recovered.
func TestALaggingMemberSavesACopyFromBeforeARecoveryAndCatchesUp(t *testing.T) {
	c := newCluster(t, "a", "b", "c", "d")
	c.serve(1, 1, 1)
	old := c.fill("t1", 3, "old")
	c.agree(1, 3)
	c.cut("c")
	want := c.fill("t1", 4, "new")
	c.move(1, "a", "d") // d's log begins too late for c
	c.order(1, func(s *pb.Shard) { s.RecoveredGen = s.Gen })
	c.settle(1)
	c.wipe("b") // so that only a snapshot from d can fill c
	c.start("c")
	c.expect("t1", want)
	c.put("t1", "last", "v") // a read needs only c's answer, and a write needs it to be filled
	if got := c.unusedPairs("c"); !slices.Equal(got, old) {
		t.Errorf("the node has saved %v", got)
	}
}
