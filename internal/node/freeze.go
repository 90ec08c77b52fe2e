package node

import (
	"time"

	"github.com/longshore-db/longshore/internal/node/shard"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/replication"
)

// The catalog commits or calls off a merge within seconds of its freeze. If it is down, the two shards call it off
// themselves. The left one's log decides, as the catalog may have committed the merge unheard: it takes either
// the order to absorb or a refusal, whichever comes first. Only after a refusal does the right one thaw.
// Both shards are on the same nodes, so each leader learns of the other shard from its own node's replica.

// freezePatience is how long a frozen shard waits for the catalog. It is longer than the catalog's own limit.
const freezePatience = 4 * time.Second

// A freeze says since when a replica has been seen frozen at a gen.
type freeze struct {
	gen   uint64
	since time.Time
}

// endFreeze takes this node's next step in calling off a merge for which r has been frozen too long.
func (n *node) endFreeze(r *replica, record *pb.Shard) (retry time.Duration) {
	state := r.state.Load()
	if state.FrozenGen() == 0 || record.Unconfirmed != nil {
		return 0
	}
	if r.freeze.gen != state.Gen {
		r.freeze = freeze{state.Gen, time.Now()}
	}
	if wait := freezePatience - time.Since(r.freeze.since); wait > 0 {
		return wait
	}
	n.mu.RLock()
	left, leftRecord := n.named(state.FrozenFor), n.orders.records[state.FrozenFor]
	n.mu.RUnlock()
	if left == nil || left.state.Load() == nil {
		return time.Second
	}
	switch leftState := left.state.Load(); {
	case leftState.Span.Contains(state.Span.Start): // it is being absorbed
	case leftState.Refuses(state.Gen):
		if r.status().Leading {
			return n.commitCommand(r, &pb.ShardCommand{Command: &pb.ShardCommand_Thaw{Thaw: state.Gen}})
		}
	case left.status().Leading && leftRecord.GetAbsorb().GetRight() != r.shard:
		n.log.Warn("calling off a merge that the catalog has not finished", "shard", r.shard, "left", left.shard)
		return n.commitCommand(left, &pb.ShardCommand{Command: &pb.ShardCommand_RefuseMerge{RefuseMerge: state.Gen}})
	}
	return recheck
}

// refused reports whether a shard with the given state will never carry out its record's order to absorb, if any.
// A survivor may have missed the refusal, and know of it only from its neighbour's thaw. On an old disk it may have missed the freeze.
func (n *node) refused(state *shard.State, record *pb.Shard) bool {
	absorb := record.Absorb
	if !state.Lacks(absorb) {
		return false
	}
	if state.Refuses(absorb.FrozenGen) {
		return true
	}
	right := n.holderOf(absorb.Right)
	if right == nil {
		return false
	}
	rightState := right.state.Load()
	return rightState.Gen == absorb.FrozenGen && rightState.FrozenFor == 0 || rightState.Gen < absorb.FrozenGen && record.Survivor != nil
}

// restate gives the replica a state with the same keys and fences. Only its machine calls it.
func (r *replica) restate(next *shard.State) *replication.Effect {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.state.Store(next)
	r.changes.Add(1)
	return &replication.Effect{State: next.Marshal(), Done: func(*replication.Group) {
		r.durable.Store(next)
		r.n.work.kick(r.shard)
	}}
}
