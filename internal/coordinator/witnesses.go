package coordinator

import (
	"context"
	"maps"
	"time"

	"github.com/longshore-db/longshore/internal/parallel"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/replication"
)

// Nodes witness each other's disks and the coordinators'. This file tells each process which nodes
// it may choose from. See "Witnesses" in package replication.

// offerDelay is how often a coordinator looks for a change in its own candidates.
const offerDelay = 500 * time.Millisecond

// candidatesFor returns the nodes that may witness a process's disk, and those that will never return.
func candidatesFor(self replication.Candidate, nodes []*pb.NodeRecord) (candidates []replication.Candidate, gone []string) {
	for _, n := range nodes {
		if n.State == pb.NodeRecord_GONE {
			gone = append(gone, n.Name)
		} else {
			candidates = append(candidates, replication.Candidate{Name: n.Name, Address: n.Address, Zone: n.Zone})
		}
	}
	return replication.Shortlist(self, candidates), gone
}

// witnessesFor returns a node's candidates, as they go in its orders.
func witnessesFor(h *pb.Hello, nodes []*pb.NodeRecord) *pb.Witnesses {
	candidates, gone := candidatesFor(replication.Candidate{Name: h.Name, Address: h.Address, Zone: h.Zone}, nodes)
	witnesses := &pb.Witnesses{Gone: gone}
	for _, c := range candidates {
		witnesses.Candidates = append(witnesses.Candidates, &pb.Peer{Name: c.Name, Address: c.Address, Zone: c.Zone})
	}
	return witnesses
}

// offerWitnesses keeps this coordinator's own candidates up to date with its copy of the catalog.
func (c *coordinator) offerWitnesses(ctx context.Context) {
	for parallel.Sleep(ctx, offerDelay) {
		c.mu.RLock()
		candidates, gone := candidatesFor(replication.Candidate{Name: c.Name, Address: c.Advertise, Zone: c.Zone}, c.catalog.Nodes())
		c.mu.RUnlock()
		c.quorum.SetCandidates(candidates, gone)
	}
}

// missingWitnesses returns the silent witnesses of each process that has too few left. The caller holds the lock.
func (l *leader) missingWitnesses() map[string][]string {
	missing := map[string][]string{}
	for name, s := range l.sessions {
		if len(s.missingWitnesses) > 0 {
			missing[name] = s.missingWitnesses
		}
	}
	maps.Copy(missing, l.quorum.MissingWitnesses())
	return missing
}
