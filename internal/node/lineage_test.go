package node_test

import (
	"context"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/protobuf/proto"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/transport/rpc"
)

// force begins a lineage from a copy of the given revision. The fake catalog admits every node, so each must judge itself.
func (c *cluster) force(revision uint64) {
	c.change(func() {
		c.forks = append(c.forks, &pb.Fork{Parent: c.lineage, Revision: revision})
		c.lineage++
	})
}

// nextHello ends a node's session, and returns the hello of the next.
func (c *cluster) nextHello(name string) (hello *pb.Hello) {
	c.Helper()
	ended := new(pb.Hello)
	c.change(func() {
		proto.Merge(ended, c.hellos[name])
		c.hellos[name] = ended
	})
	c.await(name+" says hello again", func() bool { hello = c.hellos[name]; return hello != ended })
	return hello
}

func (c *cluster) presentRevision() (revision uint64) {
	c.change(func() { revision = c.revision })
	return revision
}

func TestNodesThatAreNotAheadJoinAForcedLineage(t *testing.T) {
	c := newCluster(t, "a", "b", "c")
	c.serve(1, 1, 1)
	want := c.fill("t1", 5, "before")
	c.force(c.presentRevision())
	c.await("all have joined", func() bool {
		return !slices.ContainsFunc([]string{"a", "b", "c"}, func(name string) bool { return c.hellos[name].Lineage != c.lineage })
	})
	c.expect("t1", want)
	c.expect("t1", c.fill("t1", 5, "after"))
}

func TestAWriteFromANodeThatIsAheadCountsAsActingOnItsOrders(t *testing.T) {
	c := newCluster(t, "a", "b", "c", "idle")
	c.serve(1, 1, 1)
	c.change(func() { c.cutOff = map[string]bool{"c": true} })
	c.nextHello("c")
	copied := c.presentRevision()
	c.change(func() { c.tables["lost"] = &api.LocateResponse{TableId: 1, MinRevision: c.revision} })
	c.fill("lost", 3, "v")
	c.agree(1, 3)
	c.cut("c")
	c.start("c")
	c.force(copied)
	c.change(func() { c.cutOff = nil })
	c.await("the node that has only heard of later revisions joins", func() bool { return c.hellos["idle"].Lineage == c.lineage })
	for _, name := range []string{"a", "b", "c"} {
		c.nextHello(name)
		if hello := c.nextHello(name); hello.Lineage != 1 || hello.SeenGen <= copied {
			t.Errorf("%s follows lineage %d, and has acted on revision %d; the copy has %d", name, hello.Lineage, hello.SeenGen, copied)
		}
	}

	// Only the connection's branch decides, so no call between nodes is left out.
	server, pool := rpc.NewServer(c.folders.Node, slog.New(slog.DiscardHandler)), rpc.NewPool(c.folders.Node, c.dial)
	defer pool.Close()
	server.Introduce(rpc.Member{Name: "old"}, pool)
	for name, refuses := range map[string]bool{"a": false, "idle": true} {
		_, err := grpc_health_v1.NewHealthClient(pool.Conn(c.machines[name].address)).Check(t.Context(), &grpc_health_v1.HealthCheckRequest{})
		if refused := err != nil && strings.Contains(err.Error(), "different recoveries"); refused != refuses {
			t.Errorf("a call from the old lineage to %s: %v", name, err)
		}
	}
}

func TestRefusedNodesStopServingAndKeepTheirData(t *testing.T) {
	c := newCluster(t, "a", "b", "c")
	c.serve(1, 1, 1)
	want := c.fill("t1", 3, "v")
	for _, name := range []string{"a", "b", "c"} {
		run := c.nextHello(name).Incarnation
		c.change(func() { c.forked[name] = true })
		c.await(name+" ends its run", func() bool { return c.hellos[name].Incarnation != run })
	}
	for _, name := range []string{"a", "b", "c"} {
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		defer cancel()
		if got, err := c.kv(name).Get(ctx, &api.GetRequest{Table: "t1", Key: []byte("k00"), Direct: true}); err == nil {
			t.Errorf("%s still answers: %v", name, got)
		}
	}
	c.change(func() { clear(c.forked) })
	c.expect("t1", want)
}

func TestABlankCatalogMayBeReplacedByAnother(t *testing.T) {
	c := newCluster(t)
	c.change(func() { c.cluster, c.lineage, c.revision = 0, 0, 1000 })
	for _, name := range []string{"a", "b", "c"} {
		c.addIn(name, "")
		c.change(func() { c.probes = []*pb.Probe{{Id: 1}} })
	}
	c.await("orders have arrived", func() bool { return len(c.probed) > 0 })
	c.change(func() { c.revision = 1 })
	for _, name := range []string{"a", "b", "c"} {
		c.nextHello(name)
	}
	c.change(func() { c.cluster, c.lineage = 7, 1 })
	c.serve(1, 1, 1)
	c.expect("t1", c.fill("t1", 3, "v"))
	if seen, revision := c.nextHello("a").SeenGen, c.presentRevision(); seen > revision || revision >= 1000 {
		t.Errorf("the node claims revision %d of a catalog that has %d", seen, revision)
	}
}
