package node

import (
	"bytes"
	"context"
	"time"

	"github.com/longshore-db/longshore/internal/node/shard"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/replication"
)

// orderTimeout bounds the wait for an order to commit, which holds up the shard's reports.
const orderTimeout = 2 * time.Second

// lead completes and sends a leader's report, and commits the record's order if that is due.
func (n *node) lead(r *replica, record *pb.Shard, status replication.Status, report *pb.ReplicaReport) (retry time.Duration) {
	// The state is read first: sizes that are known afterwards are those of its span.
	state := r.durable.Load()
	if n.refused(state, record) {
		report.RefusedGen = record.Gen
		n.report(record, report)
		return 0
	}
	order := state.Due(record)
	misfit := misfits(state, record)
	if misfit && record.Split != nil {
		// It has missed an earlier split, so the catalog withdraws this one. Its log may yet narrow it.
		if report.OnlyVoter && bytes.Equal(r.state.Load().Span.End, state.Span.End) {
			report.End = state.Span.End
		}
		n.report(record, report)
		return recheck
	}
	if misfit && order != nil {
		// Its end is not final until this is applied.
		if surplus := record.Survivor.Surplus; surplus != 0 {
			order.Split = &pb.Split{Key: record.End, Right: surplus}
		}
	} else if !bytes.Equal(state.Span.End, record.End) {
		report.End = state.Span.End
	}
	report.Shrunk = r.sizes.shrunk(state) // before the sizes, which are then at least as new
	report.Sizes, report.Measuring, retry = n.weigh(r, record)
	if report.StuckCopies = r.failedCopies.stuck(time.Now()); report.StuckCopies != nil && (retry <= 0 || retry > time.Second) {
		retry = time.Second // to withdraw it
	}
	for _, node := range status.Outrun {
		if report.StuckCopies == nil {
			report.StuckCopies = map[string]string{}
		}
		report.StuckCopies[node] = "clients write to the shard faster than that node receives it, so slow them down or give it a faster link"
	}
	report.Lagging, report.HandoverQueued = status.Lagging, status.HandOverQueued
	settled := status.Settled >= record.Gen
	ahead := max(state.Gen, status.Gen) > record.Gen // a newer record is on its way
	applied := order == nil && !misfit && !ahead
	if settled && applied && (report.Sizes != nil || record.Split == nil && record.Absorb == nil) {
		report.DoneGen = record.Gen
	}
	if applied && len(record.Fences) > 0 {
		report.FencedGen = record.Gen
	}
	n.report(record, report)

	// A fence need not wait for a new member to be filled, but a split copies the members.
	if order == nil || record.Reshaping() && !settled {
		return retry
	}
	if right := n.holderOf(order.Absorb.GetRight()); right != nil && state.Absorbs(order) && right.state.Load().Gen < order.Absorb.FrozenGen {
		return recheck // its neighbour's disks are from before the freeze, which it has yet to commit again
	}
	return n.commit(r, order)
}

// commit tries to commit an order, and returns when to look again.
func (n *node) commit(r *replica, order *pb.ShardOrder) (retry time.Duration) {
	// Its entry might still fit in the log. The shard's reads would then wait for as long as the order waits for room.
	if !n.engine.HasRoomToDrop() {
		n.lackedRoom.Store(new(time.Now()))
		return time.Second
	}
	return n.commitCommand(r, &pb.ShardCommand{Command: &pb.ShardCommand_Order{Order: order}})
}

func (n *node) commitCommand(r *replica, command *pb.ShardCommand) (retry time.Duration) {
	ctx, cancel := context.WithTimeout(n.ctx, orderTimeout)
	defer cancel()
	if err := r.propose(ctx, command); err != nil {
		n.log.Debug("an order has not been committed yet", "shard", r.shard, "error", err)
	}
	return recheck
}

// propose commits a command. The error is the group's, or the machine's refusal.
func (r *replica) propose(ctx context.Context, command *pb.ShardCommand) error {
	return r.enqueue(command, nil)(ctx)
}

// enqueue is propose in two steps, as in [replication.Group.Enqueue]. premise may be nil, and outcome may be called again.
func (r *replica) enqueue(command *pb.ShardCommand, premise *replication.Premise) (outcome func(context.Context) error) {
	data, err := r.n.versions.Encode(command)
	var await func(context.Context) (any, error)
	if err == nil {
		if shard.IsBulk(command) {
			data = r.n.versions.Squeeze(data)
		}
		await, err = r.group.Load().Enqueue(data, premise)
	}
	return func(ctx context.Context) error {
		if err != nil {
			return err
		}
		result, err := await(ctx)
		if refusal, ok := result.(error); ok {
			return refusal
		}
		return err
	}
}
