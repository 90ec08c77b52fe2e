package node_test

import (
	"net/http"
	"path"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/pb"
)

func TestACorruptFileIsReportedByOneReplica(t *testing.T) {
	c := newCluster(t, "a", "b", "c")
	c.serve(1, 1, 1)
	c.serve(2, 2, 1)
	want := c.fill("t1", 20, "v")
	c.call("a", http.MethodPost, "/debug/compact")
	c.cut("a")
	c.rot("a")
	c.start("a")
	// Once it leads again, it reads the shard to measure it.
	c.await("a reports the damage", func() bool { return c.reports["a"][1].GetUnreadable() != "" })
	c.change(func() { c.shards[1].Leader = c.shards[1].Replicas[1].Id })
	c.expect("t1", want)
	c.awaitState(2, pb.ReplicaReport_RUNNING, "a")
	c.agree(2, 0)
	c.move(1, "a", "a")
	c.agree(1, 20)
}

func TestANodeWaitsOutAFullDisk(t *testing.T) {
	c := newCluster(t, "a", "b", "c")
	c.serve(1, 1, 1)
	want := c.fill("t1", 5, "v")
	c.cut("a")
	var refusals atomic.Int32
	c.machines["a"].faults = errorfs.InjectorFunc(func(op errorfs.Op) error {
		if (op.Kind == errorfs.OpCreate || op.Kind == errorfs.OpMkdirAll) && refusals.Add(1) <= 3 {
			return syscall.ENOSPC
		}
		return nil
	})
	c.start("a")
	c.awaitState(1, pb.ReplicaReport_RUNNING, "a")
	c.expect("t1", want)
	c.agree(1, 5)
}

func (c *cluster) putAt(name, table string, value []byte) error {
	_, err := c.kv(name).Put(c.Context(), &api.PutRequest{Table: table, Key: []byte("k"), Value: value, Direct: true})
	return err
}

// awaitLeader returns the first of the nodes that takes a put itself.
func (c *cluster) awaitLeader(table string, names ...string) string {
	c.Helper()
	return c.awaitAnswer(table, func(err error) bool { return err == nil }, names)
}

// awaitAnswer returns the first of the nodes that answers a put as only a leader does.
func (c *cluster) awaitAnswer(table string, wanted func(error) bool, names []string) string {
	c.Helper()
	for deadline := time.Now().Add(testTimeout); time.Now().Before(deadline); time.Sleep(5 * time.Millisecond) {
		for _, name := range names {
			if wanted(c.putAt(name, table, nil)) {
				return name
			}
		}
	}
	c.Fatalf("none of %v leads", names)
	return ""
}

// The coordinator counts such a node as away and discards its reports, so a shard that it led would have no known leader.
func TestALeaderWithOneReadOnlyVolumeIsReplaced(t *testing.T) {
	names := []string{"a", "b", "c"}
	c := newCluster(t, names...)
	c.cut(names...)
	var readOnly atomic.Value
	for _, name := range names {
		c.machines[name].faults = errorfs.InjectorFunc(func(op errorfs.Op) error {
			if readOnly.Load() == name && path.Base(op.Path) == "PROBE" { // the log still takes writes
				return syscall.EROFS
			}
			return nil
		})
		c.start(name)
	}
	c.serve(1, 1, 1)
	leader := c.awaitLeader("t1", names...)
	readOnly.Store(leader)
	c.awaitLeader("t1", slices.DeleteFunc(names, func(name string) bool { return name == leader })...)
}

func TestAFollowerWithNoRoomForAPutSendsItsClientToTheLeader(t *testing.T) {
	c := newCluster(t, "a", "b", "c")
	c.serve(1, 1, 1)
	c.machines["c"].disk.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 1 << 20, UsedBytes: 1 << 20})
	c.awaitLeader("t1", "a", "b")
	if err := c.putAt("c", "t1", make([]byte, 1<<20)); api.ReasonOf(err) != api.Reason_REASON_NOT_LEADER {
		t.Errorf("the follower answers %v", err)
	}
}

func TestDeletesKeepToAPaceThatASmallDiskCanFree(t *testing.T) {
	c := newCluster(t, "a", "b", "c")
	for name, m := range c.machines {
		c.cut(name)
		m.disk.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 1 << 20, AvailBytes: 1 << 20}) // a key of 64 KiB each minute
		c.start(name)
	}
	c.serve(1, 1, 1)
	leader := c.awaitLeader("t1", "a", "b", "c")
	request := &api.DeleteRequest{Table: "t1", Key: make([]byte, backup.MaxKey), Direct: true}
	if _, err := c.kv(leader).Delete(t.Context(), request); err != nil {
		t.Fatalf("a delete of the longest key: %v", err)
	}
	c.refused(second(c.kv(leader).Delete(t.Context(), request)), api.Reason_REASON_UNAVAILABLE, "deletes are arriving faster")
}

func TestALeaderWithNoRoomForADropMakesWayForAFullMemberThatHasSome(t *testing.T) {
	const size = 1000 << 20
	names := []string{"a", "b", "c"}
	c := newCluster(t, names...)
	c.cut(names...)
	var spent atomic.Value
	for _, name := range names {
		c.machines[name].faults = errorfs.InjectorFunc(func(op errorfs.Op) error {
			if spent.Load() == name && path.Base(op.Path) == "TRIAL" { // the log still has room in its last file
				return syscall.ENOSPC
			}
			return nil
		})
		c.start(name)
	}
	c.serve(1, 1, 2)
	want := c.fill("t2", 1, "v")
	for _, name := range names {
		c.machines[name].disk.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: size, UsedBytes: size / 100 * 96, AvailBytes: size / 100 * 4})
	}
	leader := c.awaitAnswer("t1", func(err error) bool { return api.ReasonOf(err) == api.Reason_REASON_DISK_FULL }, names)
	spent.Store(leader)
	c.machines[leader].disk.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: size, UsedBytes: size})
	c.order(1, func(s *pb.Shard) { s.Fences = []*pb.Fence{{Table: 1, Version: pb.Tombstone}} })
	c.await("the drop is committed", func() bool {
		return slices.ContainsFunc(names, func(name string) bool { return c.reports[name][1].GetFencedGen() == c.shards[1].Gen })
	})
	c.expect("t2", want)
}

func TestOneSmallDiskRefusesNoValueThatTheOthersHaveRoomFor(t *testing.T) {
	const size = 12 << 20
	names := []string{"a", "b", "c"}
	c := newCluster(t, names...)
	c.serve(1, 1, 1)
	value := make([]byte, size/3)
	// finalAnswer returns the node's first answer that does not invite a repeat there, while only its disk is small.
	finalAnswer := func(name string) (err error) {
		c.cut(name) // first, as it replaces the disk
		c.machines[name].disk.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: size, AvailBytes: size})
		defer c.machines[name].disk.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 1 << 40, AvailBytes: 1 << 40})
		c.start(name)
		c.await("a leads, as planned", func() bool { return c.reports["a"][1].GetLeading() })
		c.awaitLeader("t1", "a")
		c.awaitAnswer("t1", func(error) bool {
			err = c.putAt(name, "t1", value)
			return api.ReasonOf(err) != api.Reason_REASON_UNAVAILABLE
		}, []string{name})
		return err
	}
	c.refused(finalAnswer("c"), api.Reason_REASON_NOT_LEADER, "")
	c.refused(finalAnswer("a"), api.Reason_REASON_NOT_LEADER, "")
}
