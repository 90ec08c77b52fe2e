package node_test

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/pb"
)

func TestAPowerCutLosesNoWrite(t *testing.T) {
	c := newCluster(t, "a", "b", "c")
	c.serve(1, 1, 1)
	want := c.fill("t1", 20, "v")
	c.cut("a", "b", "c")
	for name := range c.machines {
		c.start(name)
	}
	c.expect("t1", want)
	c.agree(1, 20)
}

func TestAFounderMayMissTheSeal(t *testing.T) {
	c := newCluster(t, "a", "b", "c")
	c.load(1, keys.TableSpan(1))
	c.cut("c")
	c.seal(1)
	c.change(func() { c.tables["t1"] = &api.LocateResponse{TableId: 1} })
	want := c.fill("t1", 5, "v")
	c.start("c")
	c.awaitState(1, pb.ReplicaReport_RUNNING, "c")
	c.expect("t1", want)
	c.agree(1, 5)
}

func TestASealOfOtherContentFoundsNothing(t *testing.T) {
	c := newCluster(t, "a", "b", "c")
	c.load(1, keys.TableSpan(1))
	c.order(1, func(s *pb.Shard) { s.State, s.Content.Epoch = pb.Shard_SEALED, 1 })
	c.awaitState(1, pb.ReplicaReport_BROKEN, "a", "b", "c")
}

func TestReplicasMove(t *testing.T) {
	c := newCluster(t, "a", "b", "c", "d")
	c.serve(1, 1, 1)
	want := c.fill("t1", 20, "v")
	c.move(1, "a", "d")
	c.move(1, "b", "a") // its old replica must make room
	c.expect("t1", want)
	c.agree(1, 20)
	// Nothing above waits for b's orders. Until they arrive it has a replica that does not lead.
	err := second(c.get("b", "t1", "k00"))
	for deadline := time.Now().Add(testTimeout); api.ReasonOf(err) == api.Reason_REASON_NOT_LEADER && time.Now().Before(deadline); {
		time.Sleep(5 * time.Millisecond)
		err = second(c.get("b", "t1", "k00"))
	}
	c.refused(err, api.Reason_REASON_WRONG_NODE, "unavailable")
}

// The joiner may be a voter or not when it is lost. Either way the leaving replica's node comes free.
func TestAGroupGoesOnWithoutAnAbandonedJoiner(t *testing.T) {
	for name, promoted := range map[string]bool{"learner": false, "voter": true} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, "a", "b", "c", "d")
			c.serve(1, 1, 1)
			want := c.fill("t1", 10, "v")
			if !promoted {
				c.cut("d")
			}
			c.order(1, func(s *pb.Shard) {
				s.Leaving, s.Replicas[2] = []*pb.Replica{s.Replicas[2]}, c.newReplica("d")
				s.Replicas[2].Joiner = true
			})
			if promoted {
				c.awaitState(1, pb.ReplicaReport_RUNNING, "d")
				c.cut("d")
			}
			c.order(1, func(s *pb.Shard) { s.Replicas[2].Abandoned = true })
			c.settle(1)
			c.expect("t1", want)
			c.move(1, "d", "c")
			c.agree(1, 10)
		})
	}
}

func TestARolledBackDiskIsNeverBelieved(t *testing.T) {
	c := newCluster(t, "a", "b", "c", "d")
	empty := c.image("d")
	c.serve(1, 1, 1)
	old := c.image("c")
	c.move(1, "b", "d")
	want := c.fill("t1", 10, "v")
	c.agree(1, 10)

	// A joiner that its disk has forgotten may have voted, so it does not join again.
	c.cut("d")
	c.machines["d"].disk = empty
	c.start("d")
	c.awaitState(1, pb.ReplicaReport_BROKEN, "d")
	c.move(1, "d", "d")
	var term uint64
	c.change(func() {
		term = max(c.reports["a"][1].GetTerm(), c.reports["c"][1].GetTerm(), c.reports["d"][1].GetTerm())
	})
	c.agree(1, 10)

	// Only a leader that has heard c acknowledge more can tell. One that is elected meanwhile
	// fills c's log instead, and must tell the next time.
	for broken := false; !broken; {
		c.cut("c")
		c.machines["c"].disk = old
		old = c.image("c")
		c.start("c")
		c.await("c is broken, or runs under a later leader", func() bool {
			report := c.reports["c"][1]
			if report.GetState() == pb.ReplicaReport_RUNNING && report.Term > term {
				term = report.Term
				return true
			}
			broken = report.GetState() == pb.ReplicaReport_BROKEN
			return broken
		})
		if !broken {
			c.agree(1, 10)
		}
	}
	c.move(1, "c", "c")
	c.expect("t1", want)
	c.agree(1, 10)
}

func TestAnotherClusterCannotEraseADisk(t *testing.T) {
	c := newCluster(t, "a", "b", "c")
	c.serve(1, 1, 1)
	want := c.fill("t1", 3, "v")
	c.cut("a", "b", "c")
	shards := c.shards
	c.change(func() { c.cluster, c.shards = 8, nil })
	for name := range c.machines {
		c.start(name)
		// A second hello shows that the node has seen the orders and refused them.
		var first *pb.Hello
		c.change(func() { first = c.hellos[name] })
		c.await("the node tries again", func() bool { return c.hellos[name] != first && c.hellos[name].Cluster == 7 })
	}
	c.change(func() { c.cluster, c.shards = 7, shards })
	c.expect("t1", want)
}

func TestMetrics(t *testing.T) {
	c := newCluster(t, "a", "b", "c")
	c.serve(1, 1, 1)
	c.put("t1", "k", "v")
	page := c.call("a", http.MethodGet, "/metrics")
	for _, line := range []string{
		`longshore_node_requests_total{method="put",outcome="ok"} 1`, `longshore_node_replicas{phase="running"} 1`, "longshore_node_leaders 1",
	} {
		if !strings.Contains(page, line) {
			t.Errorf("the metrics lack %s", line)
		}
	}
}

func TestAProbeIsAnswered(t *testing.T) {
	c := newCluster(t, "a")
	c.change(func() { c.probes = []*pb.Probe{{Id: 9, Url: "file://" + t.TempDir()}} })
	c.await("the probe is answered", func() bool { return len(c.probed) > 0 })
	c.change(func() {
		if len(c.probed) != 1 || c.probed[0].Id != 9 || c.probed[0].Error == "" {
			t.Errorf("an empty folder gave %v", c.probed)
		}
	})
}
