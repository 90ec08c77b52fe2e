package node

import (
	"slices"
	"time"

	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/replication"
)

// repairCheck is how often a node that has started looks whether its replicas have recovered.
const repairCheck = 200 * time.Millisecond

// repairRest is how many times as long as a look took it rests at least, since that may go through all its replicas.
const repairRest = 100

// followWitnesses passes the coordinator's candidates, if it sent any, to the replication host.
func (n *node) followWitnesses(witnesses *pb.Witnesses) {
	if witnesses == nil {
		return
	}
	candidates := make([]replication.Candidate, len(witnesses.Candidates))
	for i, p := range witnesses.Candidates {
		candidates[i] = replication.Candidate{Name: p.Name, Address: p.Address, Zone: p.Zone}
	}
	n.host.SetCandidates(n.cfg.Zone, candidates, witnesses.Gone)
}

// awaitRepair tells the replication host once the disk has made up for whatever it may have lost.
func (n *node) awaitRepair() {
	for pause := repairCheck; parallel.Sleep(n.ctx, pause); {
		began := time.Now()
		if n.repaired() {
			n.host.Repaired()
			return
		}
		pause = min(max(repairCheck, repairRest*time.Since(began)), 25*repairCheck)
	}
}

// repaired reports whether every replica that an earlier run may have had on this disk has
// recovered. The catalog's records name them all, except the right half of a split that is under way.
func (n *node) repaired() bool {
	n.mu.RLock()
	defer n.mu.RUnlock()
	if n.orders.revision == 0 {
		return false
	}
	for _, record := range n.orders.records {
		me := n.mine(record)
		if me == nil || record.State != pb.Shard_SEALED || me.Incarnation == n.host.Incarnation() {
			continue
		}
		running := func(r *replica) bool { return r.id == me.Id && r.status().Phase == replication.Running }
		if record.Split != nil || !slices.ContainsFunc(n.replicas[record.Id], running) {
			return false
		}
	}
	return true
}
