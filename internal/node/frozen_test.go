package node_test

import (
	"context"
	"testing"
	"time"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/pb"
)

// freezeWithoutCatalog leaves shard 2, which has table t2, frozen for shard 1 with the catalog down.
func freezeWithoutCatalog(t *testing.T) *cluster {
	c := newCluster(t, "a", "b", "c")
	c.serve(1, 1, 1)
	c.serve(2, 2, 1)
	c.put("t2", "k", "v")
	c.freeze(1, 2)
	c.change(func() { c.down = true })
	return c
}

// whileRunningFor returns a context that ends after a time in which this process was running. A ticker drops the ticks that it has missed.
func whileRunningFor(t *testing.T, limit time.Duration) context.Context {
	const tick = 10 * time.Millisecond
	ctx, cancel := context.WithCancel(t.Context())
	go func() {
		defer cancel()
		for ticks := time.Tick(tick); limit > 0 && ctx.Err() == nil; limit -= tick {
			<-ticks
		}
	}()
	return ctx
}

func TestAFrozenShardServesAgainWhileTheCatalogIsDown(t *testing.T) {
	c := freezeWithoutCatalog(t)
	if _, err := c.router.Get(whileRunningFor(t, 10*time.Second), &api.GetRequest{Table: "t2", Key: []byte("k")}); err != nil {
		t.Errorf("a get with every node running: %v", err)
	}
}

// Node a leads both shards, and then loses its replica of one. So it knows nothing of that shard's part in the merge.
func TestAFrozenShardServesAgainThoughALeaderLacksTheOtherShard(t *testing.T) {
	for name, test := range map[string]struct {
		lost       uint64
		laterOrder bool // the left shard has had one since the freeze, as from a catalog that came back for a moment
	}{"left": {1, false}, "right": {2, false}, "left, after another order": {1, true}} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, "a", "b", "c")
			c.serve(1, 1, 1)
			c.serve(2, 2, 1)
			c.put("t2", "k", "v")
			c.await("a leads both", func() bool { return c.reports["a"][1].GetLeading() && c.reports["a"][2].GetLeading() })
			c.freeze(1, 2)
			if test.laterOrder {
				c.order(1, func(*pb.Shard) {})
				c.settle(1)
			}
			c.change(func() {
				missing := c.newReplica("a")
				missing.Joiner, missing.Incarnation = true, missing.Incarnation+1
				c.shards[test.lost].Replicas[0] = missing
			})
			c.awaitState(test.lost, pb.ReplicaReport_BROKEN, "a")
			c.change(func() { c.down = true })
			c.put("t2", "k", "after the thaw")
		})
	}
}

// awaitRefusal waits until a shard has refused its order to absorb another.
func (c *cluster) awaitRefusal(left uint64) {
	c.Helper()
	c.await("the left shard reports its refusal", func() (refused bool) {
		for _, reports := range c.reports {
			if reports[left].GetDoneGen() == c.shards[left].Gen {
				c.Error("the merge is reported as done")
				return true
			}
			refused = refused || reports[left].GetRefusedGen() == c.shards[left].Gen
		}
		return refused
	})
}

// The catalog had committed the merge, but went down before any node heard.
func TestAMergeThatTheShardsHaveCalledOffIsNotCarriedOutLater(t *testing.T) {
	c := freezeWithoutCatalog(t)
	c.orderAbsorb(1, 2)
	c.put("t2", "k", "after the thaw")
	c.cut("a", "b", "c")
	c.change(func() { c.down = false })
	for _, name := range []string{"a", "b", "c"} {
		c.start(name)
	}
	c.awaitRefusal(1)
	c.order(1, func(s *pb.Shard) { s.Absorb = nil })
	c.order(2, func(s *pb.Shard) { s.Freeze = nil })
	c.settle(1)
	c.settle(2)
	c.expect("t2", []string{"k=after the thaw"})

	c.freeze(1, 2)
	c.absorb(1, 2)
	c.expect("t2", []string{"k=after the thaw"})
	c.agree(1, 1)
}
