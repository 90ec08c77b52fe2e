package node

import (
	"bytes"
	"context"

	"github.com/longshore-db/longshore/internal/pb"
)

// sleepVersion is the first cluster version whose coordinators tell a sleeping shard from an unavailable one.
const sleepVersion = 6

// maySleep reports whether a replica's shard has no work for a leader until a request comes.
func (n *node) maySleep(r *replica, record *pb.Shard) bool {
	state := r.state.Load()
	if state == nil || n.versions.InUse() < sleepVersion {
		return false
	}
	ordered := !record.Published || !record.Settled || record.Lost || record.HasLate() || record.WantsSplit(record.StoredBytes)
	return !ordered && state.FrozenFor == 0 && state.Due(record) == nil && state.Gen >= record.DoneGen && bytes.Equal(state.Span.End, record.End)
}

// wake waits a moment for a leader if the replica's shard is asleep, so that a request need not be sent again.
func (r *replica) wake(ctx context.Context) {
	if g := r.group.Load(); g != nil {
		g.Wake(ctx)
	}
}
