package node

import (
	"bytes"
	"context"

	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/plan"
)

// sleepVersion is the first cluster version whose coordinators tell a sleeping shard from an unavailable one.
// A node goes by its folder's mark, which it has even if it must borrow its records. No process that lacks the version runs once any folder has that.
const sleepVersion = 6

// maySleep reports whether a replica's shard has no work for a leader until a request comes.
func (n *node) maySleep(r *replica, record *pb.Shard) bool {
	state := r.state.Load()
	if state == nil || n.engine.Format() < sleepVersion {
		return false
	}
	switch {
	case !record.Published || !record.Settled || record.Lost || record.HasLate():
		return false
	case state.FrozenFor != 0 || state.Due(record) != nil || state.Gen < record.DoneGen || !bytes.Equal(state.Span.End, record.End):
		return false
	}
	// Only a leader measures a shard, and a split or merge may depend on that.
	small := plan.Small(record.StoredBytes, record.LogicalBytes) && !record.KeepSmall
	return !small && !record.WantsSplit(record.StoredBytes) && !r.sizes.shrunk(state)
}

// wake waits a moment for a leader if the replica's shard is asleep, so that a request need not be sent again.
func (r *replica) wake(ctx context.Context) {
	if g := r.group.Load(); g != nil {
		g.Wake(ctx)
	}
}
