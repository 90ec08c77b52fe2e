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
