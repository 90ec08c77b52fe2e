package node_test

import (
	"context"
	"crypto/rand"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/version"
)

// These are free bytes of a disk of 1 GiB.
const little, ample = 6 << 20, 1 << 30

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

// missedSize is more than a full disk takes from its leader's log.
const missedSize = 256 << 10

func incompressible() []byte {
	value := make([]byte, missedSize)
	must(rand.Read(value))
	return value
}

// putPastFullDisk fills the third member's disk, and puts a value that only a and b store.
func (c *cluster) putPastFullDisk(third string, value []byte) {
	c.setFree("b", little)
	c.setFree(third, little)
	c.awaitFull("b and " + third) // so the leader knows
	c.setFree("b", ample)
	c.awaitLeader("t1", "a")
	c.put("t1", "missed", string(value))
}

func TestPutsDoNotSkipAFullMemberForOneThatHoldsOnlyTheLog(t *testing.T) {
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
	c.putPastFullDisk("c", incompressible())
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

func TestADeleteGoesOnBesideAnyFullReplica(t *testing.T) {
	t.Parallel()
	for kind, prepare := range map[string]func(*cluster){
		"whose snapshot fits only in the room for logs": func(c *cluster) {
			c.serve(1, 1, 1)
			c.putPastFullDisk("c", make([]byte, missedSize))
		},
		"late": func(c *cluster) {
			c.setFree("d", little)
			c.load(1, keys.TableSpan(1))
			c.order(1, func(s *pb.Shard) {
				s.State, s.Settled, s.Published, s.Replicas[2] = pb.Shard_SEALED, true, true, c.newReplica("d")
				s.Replicas[2].Late, s.Job = true, 1 // no such job runs, so it never loads
				c.tables["t1"] = &api.LocateResponse{TableId: 1, MinRevision: c.revision}
				c.cutOff = map[string]bool{"d": true} // or it would get its copy while that is empty
			})
			c.put("t1", "restored", string(incompressible()))
			c.change(func() { c.cutOff = nil })
			c.awaitState(1, pb.ReplicaReport_RUNNING, "a", "b", "d")
			c.putPastFullDisk("d", incompressible())
		},
		"restarted": func(c *cluster) {
			c.serve(1, 1, 1)
			c.putPastFullDisk("c", incompressible())
			c.cut("c")
			c.setFree("c", little)
			c.start("c")
			// With too few nodes for witnesses, c needs an answer from b, which must come before b goes.
			c.await("c waits only for a, which has the log", func() bool { return slices.Equal(c.reports["c"][1].GetWaitingFor(), []string{"a"}) })
		},
	} {
		t.Run(kind, func(t *testing.T) {
			c := newCluster(t, "a", "b", "c", "d")
			c.change(func() { c.version = version.Newest })
			prepare(c)
			c.cut("b")
			ctx, cancel := context.WithTimeout(t.Context(), testTimeout/4)
			defer cancel()
			var err error
			for done := false; !done; done = err == nil || ctx.Err() != nil {
				_, err = c.router.Delete(ctx, &api.DeleteRequest{Table: "t1", Key: []byte("k")})
			}
			if err != nil {
				t.Fatalf("no delete was taken: %v", err)
			}
		})
	}
}
