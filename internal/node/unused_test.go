package node_test

import (
	"compress/gzip"
	"encoding/json"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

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
