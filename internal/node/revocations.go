package node

import (
	"math/rand/v2"
	"slices"
	"sync/atomic"

	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/process"
)

// revocationPeers is how many nodes a node asks for revocations each time, besides the coordinators.
const revocationPeers = 3

// revocations come with orders and with loans, and so before any record that lets a replica serve.
// A node that gets no orders asks for them.
type revocations struct {
	*process.Revocations
	ordered atomic.Bool // orders have come since the last pause began
}

func (r *revocations) follow(batch *pb.Orders) {
	r.Add(batch.Revocations)
	r.ordered.Store(true)
	if batch.Cluster != 0 { // a blank catalog may stand in for one that has a list
		r.MarkInformed()
	}
}

// pollRevocations asks other processes whenever no orders come, until the node stops.
func (n *node) pollRevocations() {
	sources := func() []string {
		addresses, peers := slices.Clone(n.cfg.Folder.Coordinators), n.readPeers().Peers
		for _, i := range rand.Perm(len(peers))[:min(len(peers), revocationPeers)] {
			addresses = append(addresses, peers[i].Address)
		}
		return addresses
	}
	n.revocations.Poll(n.ctx, sources, func() bool { return n.revocations.ordered.Swap(false) })
}
