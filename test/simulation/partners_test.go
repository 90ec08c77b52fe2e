package simulation

import (
	"testing"

	"github.com/longshore-db/longshore/internal/base/slowtest"
	"github.com/longshore-db/longshore/internal/coordinator/balance"
	"github.com/longshore-db/longshore/internal/pb"
)

// Only a cluster with several times as many nodes as one may have partners can show this.
func TestAnEmptyNodeIsFilledFromFewOthers(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	const nodes, shards = 300, 15_000
	c := newInstantCluster(t, nodes, shards)
	c.elect()
	c.connect(c.Nodes())
	c.rest()
	added := &pb.NodeRecord{Name: instantNode(nodes), Zone: "zone-0", Disk: nodes + 1, Incarnation: 1}
	c.Apply(c.Revision()+1, &pb.Batch{UnixMs: c.now.UnixMilli(), Commands: []*pb.Command{{Kind: &pb.Command_Register{Register: added}}}})
	c.changed[added.Name], c.connected[added.Name] = map[uint64]struct{}{}, c.now
	c.view.Connect(added.Name)
	c.rest()
	most := 0
	for _, n := range c.Nodes() {
		most = max(most, c.view.PartnerCount(n.Name))
	}
	if held, mean := c.Holding(added.Name).Replicas, 3*shards/nodes; most > balance.MaxPartners+4 || held < mean*9/10 {
		t.Errorf("a node has %d partners, and the new one holds %d replicas where the mean is %d", most, held, mean)
	}
}
