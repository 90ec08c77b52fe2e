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
//
// Orders from before Header.done_gens_from have no done_gen. A split or merge shows in a replica's end. A fence does not
// show, but it only refuses what a name meant earlier, so a node asks again about names from that time. A disk goes
// back only between runs, so a node that is already running keeps the names that it has.

var errMissedOrder = errors.New("the shard's disks are older than the catalog")

// isBehind reports whether state lacks an order that its shard has carried out. record may be nil.
func (o *orders) isBehind(state *shard.State, record *pb.Shard) bool {
	return state != nil && state.Gen < record.GetDoneGen() || o.lacksReshaping(state, record)
}

func (o *orders) lacksReshaping(state *shard.State, record *pb.Shard) bool {
	return o.exactEnds && state != nil && state.LacksReshaping(record)
}

// A lack is how a replica is behind, as in pb.ReplicaReport. It is zero if the replica is not.
type lack struct {
	gen       uint64
	reshaping bool
}

func (r *replica) lackOf(record *pb.Shard) (l lack) {
	r.n.mu.RLock()
	defer r.n.mu.RUnlock()
	if state := r.state.Load(); r.n.orders.isBehind(state, record) {
		l = lack{record.DoneGen, r.n.orders.lacksReshaping(state, record)}
	}
	return l
}

// reportBehind completes and sends the report of a replica that has the given lack. It never shows as the leader.
func (n *node) reportBehind(r *replica, record *pb.Shard, l lack, report *pb.ReplicaReport) (retry time.Duration) {
	if report.Leading && r.groupLacks != l {
		// Only a read shows that it has all that the group has committed, since it may have been deposed.
		ctx, cancel := context.WithTimeout(n.ctx, orderTimeout)
		defer cancel()
		if span := r.state.Load().Span; r.group.Load().ReadRange(ctx, span.Start, span.End) == nil && r.lackOf(record) == l {
			r.groupLacks = l
			n.log.Warn("all of a shard's disks are older than the catalog", "shard", r.shard)
		}
		retry = recheck
	}
	if report.Leading, report.Asleep = false, false; r.groupLacks == l {
		report.MissedGen, report.MissedReshaping, report.Lagging = l.gen, l.reshaping, r.status().Lagging
		if end := r.state.Load().Span.End; !bytes.Equal(end, record.End) {
			report.End = end
		}
	}
	n.report(record, report)
	return retry
}
