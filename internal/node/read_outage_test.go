package node_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/pb"
)

func TestACopyCountsAsWholeAgainAfterAnOutageOfReads(t *testing.T) {
	c := newCluster(t, "a", "b", "c")
	var failing atomic.Bool
	c.cut("a")
	c.machines["a"].faults = failTableReads(&failing)
	c.start("a")
	c.serve(1, 1, 1)
	var want []string
	// Background work may read the new table into the cache before the outage begins. The read then succeeds, and it takes another table.
	for tries, err := 0, error(nil); err == nil; tries++ {
		if tries == 5 {
			t.Fatal("no read has met the outage")
		}
		failing.Store(false)
		value := fmt.Sprint("v", tries)
		want = c.fill("t1", 1, value)
		c.agree(1, 1)
		c.call("a", http.MethodPost, "/debug/compact")
		failing.Store(true)
		brief, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		var got *api.GetResponse
		got, err = c.kv("a").Get(brief, &api.GetRequest{Table: "t1", Key: []byte("k00"), Direct: true})
		if cancel(); err == nil && string(got.Value) != value {
			t.Fatalf("the read gave %q, want %q", got.Value, value)
		}
	}
	c.await("a reports damage", func() bool { return c.reports["a"][1].GetUnreadable() != "" })
	failing.Store(false)
	c.expect("t1", want)
	c.await("a counts as whole again", func() bool {
		return c.reports["a"][1].GetState() == pb.ReplicaReport_RUNNING && c.reports["a"][1].GetUnreadable() == ""
	})
}

func TestADropThatMetAFailedReadIsFinishedLater(t *testing.T) {
	const dropped = "A-DROPPED-VALUE"
	for name, then := range map[string]func(*cluster){
		"by itself": func(*cluster) {},
		"after another drop": func(c *cluster) {
			c.order(1, func(s *pb.Shard) { s.Fences = []*pb.Fence{{Table: 2, Version: pb.Tombstone}} })
		},
		"after a restart": func(c *cluster) { c.start("b") },
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, "a", "b", "c")
			var failing atomic.Bool
			c.cut("b")
			c.machines["b"].faults = failTableReads(&failing)
			c.start("b")
			c.serve(1, 1, 3)
			c.put("t1", "k", dropped)
			c.put("t2", "k", "kept")
			c.put("t3", "k", "kept")
			c.agree(1, 3)
			c.call("b", http.MethodPost, "/debug/compact")
			stored := func() bool {
				disk := c.image("b")
				return slices.ContainsFunc(must(disk.List("/data/data")), func(name string) bool {
					return strings.HasSuffix(name, ".sst") && strings.Contains(string(must(io.ReadAll(must(disk.Open("/data/data/"+name))))), dropped)
				})
			}
			failing.Store(true)
			c.order(1, func(s *pb.Shard) { s.Fences = []*pb.Fence{{Table: 1, Version: pb.Tombstone}} })
			c.await("b reports damage", func() bool { return c.reports["b"][1].GetUnreadable() != "" })
			c.settle(1)
			if !stored() {
				t.Fatal("the drop did not fail")
			}
			if name == "after a restart" {
				// A freeze is reported once it is durable, and then the drop before it is not replayed.
				c.order(1, func(s *pb.Shard) { s.Freeze = &pb.Freeze{Left: 9} })
				c.await("b has stored the fence", func() bool { return c.reports["b"][1].GetFrozenGen() != 0 })
				c.cut("b")
			}
			failing.Store(false)
			then(c)
			for deadline := time.Now().Add(testTimeout); stored(); time.Sleep(100 * time.Millisecond) {
				if time.Now().After(deadline) {
					t.Fatal("b keeps the pair")
				}
				// A compaction removes what has been dropped from a file, if something lies above it.
				c.order(1, func(s *pb.Shard) { s.Freeze = nil })
				c.put("t3", "k", "again")
				c.call("b", http.MethodPost, "/debug/compact")
			}
			c.await("b counts as sound", func() bool { return c.reports["b"][1].GetUnreadable() == "" })
		})
	}
}

// The dropped shard's pairs share a file with its neighbours', so they cannot go while that cannot be read.
func TestAMergeAcrossADroppedShardOutlastsAnOutageOfReads(t *testing.T) {
	c := newCluster(t, "a", "b", "c")
	var failing atomic.Bool
	c.cut("a", "b", "c")
	for name, m := range c.machines {
		m.faults = failTableReads(&failing)
		c.start(name)
	}
	for id, table := range []string{"t1", "t2", "t3"} {
		c.serve(uint64(id+1), uint64(id+1), 1)
		c.put(table, "k", "v")
		c.agree(uint64(id+1), 1)
	}
	for name := range c.machines {
		c.call(name, http.MethodPost, "/debug/compact")
	}
	failing.Store(true)
	c.change(func() { delete(c.shards, 2) })
	c.freeze(1, 3)
	c.orderAbsorb(1, 3)
	c.await("a has tried the merge", func() bool {
		report := c.reports["a"][1]
		return report.GetState() == pb.ReplicaReport_BROKEN || bytes.Equal(report.GetEnd(), c.shards[3].End)
	})
	failing.Store(false)
	c.settle(1)
	c.expect("t1", []string{"k=v"})
	c.expect("t3", []string{"k=v"})
	c.await("the replicas are sound", func() bool {
		return !slices.ContainsFunc([]string{"a", "b", "c"}, func(name string) bool { return c.reports[name][1].GetUnreadable() != "" })
	})
}

func failTableReads(failing *atomic.Bool) errorfs.Injector {
	return errorfs.InjectorFunc(func(op errorfs.Op) error {
		if failing.Load() && op.Kind == errorfs.OpFileReadAt && strings.HasSuffix(op.Path, ".sst") {
			return syscall.EIO
		}
		return nil
	})
}
