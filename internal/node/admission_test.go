package node_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/base/knownbug"
	"github.com/longshore-db/longshore/internal/pb"
)

func TestNodesThatAreToldOfTheirRemovalStopServing(t *testing.T) {
	c := newCluster(t, "a", "b", "c")
	c.serve(1, 1, 1)
	c.put("t1", "k", "v")
	c.cut("c")
	runs := map[string]uint64{}
	c.change(func() {
		c.removed = map[string]bool{"a": true, "b": true}
		for name := range c.removed {
			runs[name] = c.hellos[name].Incarnation
		}
	})
	c.await("both have ended the runs that served", func() bool {
		return c.hellos["a"].Incarnation != runs["a"] && c.hellos["b"].Incarnation != runs["b"]
	})
	for name := range runs {
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		if response, err := c.kv(name).Get(ctx, &api.GetRequest{Table: "t1", Key: []byte("k")}); err == nil {
			t.Errorf("%s answers %v", name, response)
		}
		cancel()
	}
}

// lends reports whether a node's replica of a shard is running, which needs no catalog.
func (c *cluster) lends(name string, shard uint64) bool {
	request := &pb.LoanRequest{Node: name, Shards: []uint64{shard}}
	c.change(func() { request.Disk = c.hellos[name].Disk })
	loan, _ := pb.NewLoansClient(c.pool.Conn(c.machines[name].address)).Borrow(c.Context(), request)
	return len(loan.GetShards()) > 0
}

func (c *cluster) lendsWithin(d time.Duration, name string, shard uint64) bool {
	for deadline := time.Now().Add(d); !c.lends(name, shard); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			return false
		}
	}
	return true
}

func TestANodeThatRestartsWhileTheCatalogIsDownTakesPart(t *testing.T) {
	c := newCluster(t, "a", "b", "c")
	c.serve(1, 1, 1)
	// As in a real catalog, the table needs no revision that a running member may have missed.
	c.change(func() { c.tables["t1"].MinRevision = c.shards[1].Gen })
	c.put("t1", "k", "v")
	c.change(func() { c.down, c.mute = true, true })
	for _, name := range []string{"b", "a"} {
		c.cut(name)
		c.put("t1", "without "+name, "v")
		if c.start(name); !c.lendsWithin(testTimeout, name, 1) {
			t.Fatalf("%s does not recover", name)
		}
	}
	c.cut("c")
	c.put("t1", "k", "w")
	c.expect("t1", []string{"k=w", "without a=v", "without b=v"})

	c.start("c")
	c.change(func() { c.down, c.mute = false, false })
	c.split(1, keys.Encode(1, []byte("m")), 2)
	c.agree(2, 2)
}

func TestANodeThatALeaderHasAnsweredWaitsForItsOrdersAndDoesNotBorrow(t *testing.T) {
	c := newCluster(t, "a", "b", "c")
	c.serve(1, 1, 1)
	c.put("t1", "k", "v")
	c.change(func() { c.queued = true })
	c.cut("b")
	c.start("b")
	// A hello does not show that the answer has arrived, so a starved node may still borrow in its first round. Each try is a new run.
	for try := 1; c.lendsWithin(3*time.Second, "b", 1); try++ {
		if try == 3 {
			t.Fatal("it has borrowed its record")
		}
		c.cut("b")
		c.start("b")
	}
	c.change(func() { c.queued = false })
	c.awaitState(1, pb.ReplicaReport_RUNNING, "b")
}

func TestANodeThatMissedATablesCreationServesItWhileTheCatalogIsDown(t *testing.T) {
	c := newCluster(t, "a", "b", "c")
	c.serve(1, 1, 2)
	c.put("t1", "k", "v")
	c.change(func() { c.cutOff = map[string]bool{"c": true} })
	c.nextHello("c") // so its session has ended
	c.order(1, func(s *pb.Shard) { s.Fences = []*pb.Fence{{Table: 2, Waived: true}} })
	c.settle(1)
	c.change(func() { c.tables["t2"].MinRevision = c.shards[1].Gen })
	c.put("t2", "k", "v")
	c.change(func() { c.down = true })
	// Whether or not it leads, it must get as far as asking its replica.
	c.awaitAnswer("t2", func(err error) bool { return err == nil || api.ReasonOf(err) == api.Reason_REASON_NOT_LEADER }, []string{"c"})
}

func TestANodeThatTheCatalogWouldNotTakeBorrowsNothing(t *testing.T) {
	t.Parallel()
	for what, prepare := range map[string]func(*cluster){
		"removed":            func(c *cluster) { c.change(func() { c.removed = map[string]bool{"b": true} }) },
		"at another address": func(c *cluster) { c.machines["b"].address = "127.0.0.1:9" },
		"from before its last run": func(c *cluster) {
			old := c.image("b")
			c.start("b")
			c.awaitState(1, pb.ReplicaReport_RUNNING, "b")
			c.cut("b")
			c.machines["b"].disk = old
		},
	} {
		t.Run(what, func(t *testing.T) {
			c := newCluster(t, "a", "b", "c")
			c.serve(1, 1, 1)
			c.put("t1", "k", "v")
			c.cut("b")
			prepare(c)
			c.order(1, func(*pb.Shard) {})
			c.settle(1) // so the leader has heard
			c.change(func() { c.down = true })
			if c.start("b"); c.lendsWithin(4*time.Second, "b", 1) {
				t.Error("it takes part")
			}
		})
	}
}

// A fix must tell this node from a clone, which the test above stands for by its address alone.
func TestANodeThatMovesWhileTheCatalogIsDownTakesPart(t *testing.T) {
	c := newCluster(t, "a", "b", "c")
	c.serve(1, 1, 1)
	c.put("t1", "k", "v")
	c.change(func() { c.down, c.mute = true, true })
	c.cut("b")
	c.machines["b"].address = "127.0.0.1:9"
	var err error
	if c.start("b"); !c.lendsWithin(3*time.Second, "b", 1) {
		err = errors.New("it takes no part")
	}
	knownbug.Expect(t, "A node that starts at a new address while the catalog is down waits for it", "no part", err)
}

func TestANodeWhoseCertificateHasExpiredHandsItsShardsOver(t *testing.T) {
	c := newCluster(t, "a", "b", "c")
	c.serve(1, 1, 1)
	// Only the date that a goes by changes, so its connections work, as those that are open do.
	valid, expired := c.folders.Node, *c.folders.Node
	expired.Expires = time.Now()
	c.cut("a")
	c.folders.Node = &expired
	c.start("a")
	c.folders.Node = valid
	c.awaitState(1, pb.ReplicaReport_RUNNING, "a")
	for range 20 { // a is the planned leader, and would be handed the lead at once
		c.await("b or c leads", func() bool { return c.reports["b"][1].GetLeading() || c.reports["c"][1].GetLeading() })
		time.Sleep(100 * time.Millisecond)
	}
}
