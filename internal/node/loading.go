package node

import (
	"fmt"
	"slices"

	"github.com/longshore-db/longshore/internal/node/shard"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/replication"
)

// wantLoads gives the loader the records that are not sealed.
func (n *node) wantLoads(records []*pb.Shard) {
	n.loads.Lock()
	defer n.loads.Unlock()
	for _, record := range records {
		if me := n.mine(record); me != nil && record.State != pb.Shard_SEALED {
			n.loader.Want(record, me.Id)
		}
	}
}

// dropLoad makes the loader forget a shard, unless newer orders want it loaded.
func (n *node) dropLoad(id uint64) {
	n.loads.Lock()
	defer n.loads.Unlock()
	n.mu.RLock()
	record := n.orders.records[id]
	n.mu.RUnlock()
	if n.mine(record) == nil || record.State == pb.Shard_SEALED {
		n.loader.Drop(id)
	}
}

// loaderReport passes on what the loader says, unless the record has moved on.
func (n *node) loaderReport(report *pb.ReplicaReport) {
	n.mu.RLock()
	defer n.mu.RUnlock()
	if record := n.orders.records[report.Shard]; record != nil && record.State != pb.Shard_SEALED && n.mine(record).GetId() == report.Replica {
		n.outbox.Put(report)
	}
}

// foundersOf returns the members that a shard's group began with, or nil if its record no longer says.
func foundersOf(record *pb.Shard) []*pb.Replica {
	founders := slices.DeleteFunc(slices.Clone(record.Members()), (*pb.Replica).GetJoiner)
	if record.Content == nil || len(founders) != len(record.Replicas) {
		return nil
	}
	return founders
}

// found starts r's group on the data that the loader attached. The loader keeps
// its own record until the group's is durable (see tend), so a crash in between
// leaves one of the two.
func (n *node) found(r *replica, record *pb.Shard, me *pb.Replica, founders []*pb.Replica) error {
	lease, err := n.loader.Take(r.shard, r.id, record.Content.Epoch)
	if err != nil {
		return fmt.Errorf("%w: %w", errMissing, err)
	}
	state := shard.First(lease.Span(), record.Content.Tables)
	r.assume(state)
	r.hold(lease)
	r.loaded = true
	g, err := n.host.Found(replication.Founding{
		Group: r.shard, Replica: r.id, Members: members(founders), State: state.Marshal(), Machine: r,
		Campaign: record.Leader == r.id, Fresh: me.Incarnation == n.host.Incarnation(),
	})
	if err == nil {
		r.start(g)
	}
	return err
}
