package node

import (
	"bytes"
	"context"
	"errors"
	"time"

	"github.com/longshore-db/longshore/internal/node/shard"
	"github.com/longshore-db/longshore/internal/pb"
)

// The catalog forgets a fence, split or merge once the shard has carried it out. If all of the shard's disks then go back to
// earlier snapshots, its group is sound but has other keys or fences than its record. So a replica that is behind
// Shard.done_gen serves nothing, commits no order and fills no member. Usually it only lags, and its log ends that.

var errMissedOrder = errors.New("the shard's disks are older than the catalog")

// isBehind reports whether state lacks an order that its shard has carried out. record may be nil.
func isBehind(state *shard.State, record *pb.Shard) bool {
	return state != nil && state.Gen < record.GetDoneGen()
}

// reportBehind completes and sends the report of a replica that isBehind, which never shows as the leader.
func (n *node) reportBehind(r *replica, record *pb.Shard, report *pb.ReplicaReport) (retry time.Duration) {
	if report.Leading && r.missedGen != record.DoneGen {
		// Only a read shows that it has all that the group has committed, since it may have been deposed.
		ctx, cancel := context.WithTimeout(n.ctx, orderTimeout)
		defer cancel()
		if span := r.state.Load().Span; r.group.Load().ReadRange(ctx, span.Start, span.End) == nil && isBehind(r.state.Load(), record) {
			r.missedGen = record.DoneGen
			n.log.Warn("all of a shard's disks are older than the catalog", "shard", r.shard)
		}
		retry = recheck
	}
	if report.Leading = false; r.missedGen == record.DoneGen {
		report.MissedGen, report.Lagging = r.missedGen, r.status().Lagging
		if end := r.state.Load().Span.End; !bytes.Equal(end, record.End) {
			report.End = end
		}
	}
	n.report(record, report)
	return retry
}
