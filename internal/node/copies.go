package node

import (
	"bytes"

	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/replication"
)

// order passes a shard's record on to its local replica.
func (n *node) order(g *replication.Group, record *pb.Shard) {
	if s := record.Survivor; s.GetReplica() == g.Replica() && s.Incarnation == n.host.Incarnation() {
		g.ForceSoleMember(s.Gen)
	}
	g.Want(n.want(record))
}

// describeCopy adds to a report what the coordinator needs in order to repair the shard from this replica.
func (r *replica) describeCopy(record *pb.Shard, status replication.Status, report *pb.ReplicaReport) {
	if cause := r.unreadable.Load(); cause != nil {
		report.Unreadable = *cause
	}
	report.OnlyVoter = status.Leading && len(status.Voters) == 1
	if state := r.durable.Load(); state != nil {
		// It may have carried out the record's split or merge already. Any other end means that it has missed one.
		end := state.Span.End
		report.CoversSpan = bytes.Equal(end, record.End) || bytes.Equal(end, record.Split.GetKey()) || bytes.Equal(end, record.Absorb.GetEnd())
	}
}
