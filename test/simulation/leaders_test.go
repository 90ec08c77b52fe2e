package simulation

import (
	"maps"
	"slices"
	"testing"

	"github.com/longshore-db/longshore/internal/base/slowtest"
	"github.com/longshore-db/longshore/internal/pb"
)

// sixFullNodes returns a resting cluster in which each node leads about 100 shards.
func sixFullNodes(t *testing.T) *world {
	slowtest.SkipIfShort(t)
	w := newWorld(t, 1, 6, 3)
	w.tinyShards = true
	w.finish(w.submit("a", []int64{600 * w.fileSize}))
	w.steps(200)
	w.rest()
	return w
}

func TestAReturningNodeGetsOneShareOfLeaders(t *testing.T) {
	t.Parallel()
	w := sixFullNodes(t)
	_, before := w.liveCounts()
	n := w.nodes["node-1"]
	w.stop(n)
	for _, r := range n.replicas {
		r.state = pb.ReplicaReport_RECOVERING
	}
	w.start(n)
	most := 0
	for starting := range slices.Chunk(slices.Sorted(maps.Keys(n.replicas)), len(n.replicas)/2) {
		for _, id := range starting {
			if r := n.replicas[id]; r != nil {
				r.state = pb.ReplicaReport_RUNNING
			}
		}
		w.hear()
		w.hear() // the leaders that have handed over say so
		_, leaders := w.liveCounts()
		most = max(most, leaders["node-1"])
		w.steps(4)
	}
	if share := before["node-1"]; most > share*11/10 || most < share*9/10 {
		t.Errorf("it led %d shards before its restart, and up to %d after", share, most)
	}
}

func TestLeadersAreEvenedOutWhileANewNodeFills(t *testing.T) {
	t.Parallel()
	w := sixFullNodes(t)
	for _, id := range slices.Sorted(maps.Keys(w.catalog.Holding("node-1").Shards)) {
		replica := w.catalog.Shard(id).ReplicaOn("node-1", w.nodes["node-1"].record.Disk)
		w.must(&pb.Command{Kind: &pb.Command_Lead{Lead: &pb.Lead{Shard: id, Replica: replica.Id}}})
	}
	w.slowCopies = true
	w.addNode("zone-0").speed = 1000
	w.steps(20)
	if _, leaders := w.liveCounts(); slices.Max(slices.Collect(maps.Values(leaders))) > w.catalog.ShardCount()/6*11/10 {
		t.Errorf("the nodes lead %v", leaders)
	}
}

func TestLeadsReturnToAFewNodesWithoutALookAtTheOthersShards(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	const nodes, shards = 300, 60_000
	c := restoredInstantCluster(t, nodes, shards)
	emptied := []string{instantNode(0), instantNode(151)} // they are to lead nothing, as after they were slow
	var commands []*pb.Command
	for _, node := range emptied {
		for id := range c.Holding(node).Shards {
			s := c.Shard(id)
			others := slices.DeleteFunc(slices.Clone(s.Replicas), func(r *pb.Replica) bool { return slices.Contains(emptied, r.Node) })
			if s.Member(s.Leader).Node == node {
				commands = append(commands, &pb.Command{Kind: &pb.Command_Lead{Lead: &pb.Lead{Shard: id, Replica: others[int(id/7)%len(others)].Id}}})
			}
		}
	}
	c.Apply(c.Revision()+1, &pb.Batch{UnixMs: c.now.UnixMilli(), Commands: commands})
	c.cost = cost{}
	c.rest()
	for _, node := range emptied {
		if leads := c.Holding(node).Leaders; leads < shards/nodes*9/10 {
			t.Errorf("%s leads %d shards", node, leads)
		}
	}
	if c.cost.reads > shards/2 {
		t.Errorf("%d reads of %d shards, to move %d leads", c.cost.reads, shards, len(commands))
	}
}
