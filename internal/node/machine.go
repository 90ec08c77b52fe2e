package node

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/base/squeeze"
	"github.com/longshore-db/longshore/internal/node/shard"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/replication"
	"github.com/longshore-db/longshore/internal/storage/engine"
)

// gapTimeout bounds a merge's wait for a dead shard's data to leave the gap.
const gapTimeout = time.Minute

// Apply implements replication.Machine. Its result is nil, or the error that refuses a write.
func (r *replica) Apply(index uint64, data []byte) (result any, effect *replication.Effect, err error) {
	// Only batches are compressed, and the engine copies what it keeps of them.
	err = squeeze.WithExpanded(data, func(expanded []byte) error {
		result, effect, err = r.apply(index, expanded)
		return err
	})
	return result, effect, err
}

func (r *replica) apply(index uint64, data []byte) (any, *replication.Effect, error) {
	command, err := shard.DecodeCommand(data)
	if err != nil {
		return nil, nil, err
	}
	if c, ok := command.Command.(*pb.ShardCommand_Mark); ok {
		r.applyMark(c.Mark)
		return nil, nil, nil
	}
	result, effect, err := r.applyChange(command)
	if err == nil {
		r.lastChange.Store(index)
	}
	return result, effect, err
}

func (r *replica) applyChange(command *pb.ShardCommand) (any, *replication.Effect, error) {
	if batch, ok := shard.BatchOf(command); ok {
		if !batch.Patch {
			r.n.noteClient() // a write waits for its followers too
		}
		return r.applyBatch(batch)
	}
	switch c := command.Command.(type) {
	case *pb.ShardCommand_Order:
		effect, err := r.applyOrder(c.Order)
		return nil, effect, err
	case *pb.ShardCommand_RefuseMerge:
		return nil, r.restate(r.state.Load().Refusing(c.RefuseMerge)), nil
	case *pb.ShardCommand_Thaw:
		return nil, r.restate(r.state.Load().Thawed(c.Thaw)), nil
	}
	return nil, nil, errors.New("a log entry holds no command")
}

// KeysOf implements replication.KeyedMachine.
func (*replica) KeysOf(command []byte) (changed [][]byte, only bool) { return shard.KeysOf(command) }

// applyBatch checks the writes again, because an order may have got into the log before them.
func (r *replica) applyBatch(batch shard.Batch) (refusal any, effect *replication.Effect, err error) {
	r.mu.RLock()
	defer r.mu.RUnlock()
	state := r.state.Load()
	if refusal := state.AdmitBatch(batch); refusal != nil {
		return refusal, nil, nil
	}
	if r.lease == nil {
		return nil, nil, errOutlived
	}
	if next := state.After(batch); next != state {
		r.state.Store(next)
		effect = &replication.Effect{State: next.Marshal(), Lazy: true}
	}
	if !r.written {
		r.written = true
		r.deleteMark()
	}
	r.noteWrite()
	write, undoes := r.lease.Write, batch.Patch && state.Switching(batch.Table())
	if undoes { // that takes an open table away from the point that it came from
		write = r.lease.Undo
	} else if batch.Patch {
		write = r.lease.Patch
	}
	err = write(batch.Writes...) // first, or a measurement could clear its count without seeing it
	var changed int64
	if batch.Patch {
		changed = r.lease.TakeFreed()
	}
	if undoes { // the job must know the large shards too before it ends
		changed += int64(batch.Size())
	}
	if purged := batch.Patch && r.sizes.purged(changed); r.sizes.wrote(batch.Size()) || purged {
		r.n.work.kick(r.shard)
	}
	return nil, effect, err
}

func (r *replica) applyOrder(order *pb.ShardOrder) (_ *replication.Effect, err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	state := r.state.Load()
	if order.Gen <= state.Gen {
		return nil, nil
	}
	if r.lease == nil {
		return nil, errOutlived
	}
	defer func() {
		if err != nil {
			r.spoiled = true
		}
	}()
	var right *replica
	var rightState *shard.State
	if state.Absorbs(order) {
		if right = r.n.holderOf(order.Absorb.Right); right != nil {
			right.mu.Lock()
			defer right.mu.Unlock()
			if right.lease != nil && !right.spoiled {
				rightState = right.state.Load()
			}
		}
	}
	change, err := state.Apply(r.shard, order, rightState)
	if err != nil {
		return nil, err
	}

	if slices.ContainsFunc(order.Fences, func(f *pb.Fence) bool { return f.Version > 0 }) {
		r.lease.CloseStartedBaselines() // see upload.Origin
	}
	effect := &replication.Effect{State: change.State.Marshal()}
	if change.Absorbed || change.Right != nil {
		r.sizes.reshape()
	} else if len(change.Drop) > 0 {
		r.sizes.drop()
	}
	if change.Absorbed {
		if err := r.absorb(right, change.State); err != nil {
			return nil, fmt.Errorf("absorb shard %d: %w", right.shard, err)
		}
		effect.Absorb = right.shard
	}
	r.drop(change.Drop)
	if change.Right != nil {
		if effect.Spawn, err = r.split(order.Split.Right, change.Right); err != nil {
			return nil, fmt.Errorf("split off shard %d: %w", order.Split.Right, err)
		}
	}
	r.state.Store(change.State)
	if change.Reshapes() {
		r.n.rechecks.add(r) // its damage may have gone with the keys, and a drop may be unfinished
	}

	effect.Done = func(g *replication.Group) {
		r.durable.Store(change.State)
		if child := r.child.Swap(nil); child != nil {
			child.start(g)
			r.n.displace(child)
			r.n.work.kick(child.shard)
		}
		if change.Absorbed {
			r.n.work.kick(right.shard)
		}
		r.n.work.kick(r.shard)
	}
	return effect, nil
}

// drop removes the pairs of tables that are fenced for good. A failure does not break the replica, since it may
// strike all three, and the shard needs their votes: the fences hide the pairs until recheck has removed them.
func (r *replica) drop(spans []keys.Span) {
	for _, tables := range spans {
		if err := r.lease.Drop(tables); errors.Is(err, engine.ErrDamaged) {
			r.markUnreadable(err)
		} else if err != nil {
			r.n.log.Warn("dropped data stays until it can be removed", "shard", r.shard, "error", err)
		}
	}
}

// split makes the right half's replica, whose group starts once the split is durable.
func (r *replica) split(id uint64, state *shard.State) (*replication.Spawn, error) {
	lease, err := r.lease.Split(state.Span.Start)
	if err != nil {
		return nil, err
	}
	r.splits++
	child := r.n.newReplica(id, r.id)
	child.assume(state)
	child.sizes.reshape()
	child.mu.Lock()
	defer child.mu.Unlock()
	r.child.Store(child)
	r.n.add(child)
	child.hold(lease)
	return &replication.Spawn{Group: id, State: state.Marshal(), Machine: child}, nil
}

// absorb extends r's lease over right's and the gap before it. Both replicas' locks are held.
func (r *replica) absorb(right *replica, next *shard.State) error {
	gap := keys.Span{Start: r.lease.Span().End, End: right.lease.Span().Start}
	if !bytes.Equal(gap.Start, gap.End) {
		lease, err := r.claimGap(gap, next)
		if err != nil {
			return err
		}
		if err := r.lease.Join(lease); err != nil {
			return errors.Join(err, lease.Release())
		}
	}
	if err := r.lease.Join(right.lease); err != nil {
		return err
	}
	right.yield()
	return nil
}

// claimGap waits for the loader or the reconciler to let go of shards that the
// catalog has removed. Giving up at once could break every replica together.
// So could data that cannot be removed yet. The merge's fences hide that until recheck has dropped it.
func (r *replica) claimGap(gap keys.Span, next *shard.State) (*engine.Lease, error) {
	for deadline := time.Now().Add(gapTimeout); ; {
		if err := r.evict(gap, next); err != nil {
			return nil, err
		}
		lease, err := r.n.engine.ClaimDropped(gap)
		if !errors.Is(err, engine.ErrOverlap) || time.Now().After(deadline) {
			return lease, err
		}
		if !parallel.Sleep(r.n.ctx, 10*time.Millisecond) {
			return nil, err
		}
	}
}

// inTheWay returns the other replicas that hold keys of span. It fails unless
// next, which r is about to take on, has outlived them all.
func (r *replica) inTheWay(span keys.Span, next *shard.State) ([]*replica, error) {
	var dead []*replica
	for _, other := range r.n.overlapping(span) {
		if other == r {
			continue
		}
		if !next.Outlived(other.state.Load()) {
			return nil, fmt.Errorf("this node's replica of shard %d still holds some of the keys", other.shard)
		}
		dead = append(dead, other)
	}
	return dead, nil
}

// evict erases the replicas and remnants that are in the way, but not their keys outside span.
func (r *replica) evict(span keys.Span, next *shard.State) error {
	dead, err := r.inTheWay(span, next)
	if err != nil {
		return err
	}
	for _, other := range dead {
		if err := other.giveWay(span.End); err != nil {
			return err
		}
	}
	return r.n.remnants.erase(span)
}
