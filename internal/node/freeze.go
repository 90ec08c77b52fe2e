package node

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/longshore-db/longshore/internal/node/shard"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/replication"
)

// The catalog commits or calls off a merge within the time limit of its freeze. If it is down, the two shards call it off
// themselves. The left one's log decides, as the catalog may have committed the merge unheard: it takes either
// the order to absorb or a refusal, whichever comes first. Only after a refusal does the right one thaw.
// The right one's leader asks every member's node for the refusal, since its own node's replica of the left one may be
// behind or broken, and so may the left leader's replica of the right one.

// freezeTimeout returns how long a frozen shard waits for the catalog. It is longer than the catalog's own limit.
func freezeTimeout(order *pb.Freeze) time.Duration { return order.Limit() * 4 / 3 }

// A freeze says since when a replica has been seen frozen at a gen.
type freeze struct {
	gen   uint64
	since time.Time
}

// endFreeze takes this node's next step in calling off a merge for which r has been frozen too long.
func (n *node) endFreeze(r *replica, record *pb.Shard) (retry time.Duration) {
	state := r.state.Load()
	if state.FrozenGen() == 0 {
		return 0
	}
	if r.freeze.gen != state.Gen {
		r.freeze = freeze{state.Gen, time.Now()}
	}
	if wait := freezeTimeout(record.GetFreeze()) - time.Since(r.freeze.since); wait > 0 {
		return wait
	}
	if !r.status().Leading {
		return time.Second
	}
	if n.refusedHere(state) || n.askForRefusal(record, state) {
		return n.commitCommand(r, &pb.ShardCommand{Command: &pb.ShardCommand_Thaw{Thaw: state.Gen}})
	}
	return recheck
}

// refusedHere reports whether this node's replica of the left shard has refused a frozen one, and not absorbed it before.
// Beside the frozen replica the span shows that, even where RefusedInTime cannot tell.
func (n *node) refusedHere(frozen *shard.State) bool {
	left := n.holderOf(frozen.FrozenFor)
	if left == nil {
		return false
	}
	state := left.state.Load()
	return state.Refuses(frozen.Gen) && !state.Span.Contains(frozen.Span.Start)
}

// askForRefusal reports whether the node of any of a frozen shard's members says that the merge is refused.
func (n *node) askForRefusal(record *pb.Shard, frozen *shard.State) bool {
	ctx, cancel := context.WithTimeout(n.ctx, orderTimeout)
	defer cancel()
	request := &pb.RefuseRequest{Left: frozen.FrozenFor, Right: record.Id, FrozenGen: frozen.Gen}
	var refused atomic.Bool
	var calls sync.WaitGroup
	for _, member := range record.Replicas {
		calls.Go(func() {
			if response, _ := pb.NewMergesClient(n.pool.Conn(n.address(member.Node))).Refuse(ctx, request); response.GetRefused() {
				refused.Store(true)
				cancel()
			}
		})
	}
	calls.Wait()
	return refused.Load()
}

// merges serves pb.Merges.
type merges struct {
	pb.UnimplementedMergesServer
	n *node
}

// Refuse implements pb.MergesServer.
func (m *merges) Refuse(ctx context.Context, request *pb.RefuseRequest) (*pb.RefuseResponse, error) {
	n, gen := m.n, request.FrozenGen
	n.mu.RLock()
	left, record := n.named(request.Left), n.orders.records[request.Left]
	n.mu.RUnlock()
	if left == nil || left.state.Load() == nil {
		return &pb.RefuseResponse{}, nil
	}
	left.wake(ctx)
	if left.status().Leading && !left.state.Load().Refuses(gen) && record.GetAbsorb().GetRight() != request.Right {
		n.log.Warn("calling off a merge that the catalog has not finished", "shard", request.Right, "left", left.shard)
		n.commitCommand(left, &pb.ShardCommand{Command: &pb.ShardCommand_RefuseMerge{RefuseMerge: gen}})
	}
	return &pb.RefuseResponse{Refused: left.state.Load().RefusedInTime(gen)}, nil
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
	return &replication.Effect{State: next.Marshal(), Done: func(*replication.Group) {
		r.durable.Store(next)
		r.n.work.kick(r.shard)
	}}
}
