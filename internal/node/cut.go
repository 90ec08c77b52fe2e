package node

import (
	"context"

	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/node/upload"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/storage/engine"
)

// cutReplica is a replica as a backup uses it. It implements upload.Replica.
type cutReplica struct{ *replica }

// replicaToCut returns the working local replica of a shard, or nil.
func (n *node) replicaToCut(shard uint64) upload.Replica {
	n.mu.RLock()
	defer n.mu.RUnlock()
	r := n.named(shard)
	if r == nil || r.group.Load() == nil || r.fault.Load() != nil || r.state.Load() == nil {
		return nil
	}
	return cutReplica{r}
}

// noteWrite tells standing backups that the shard is about to be written.
func (r *replica) noteWrite() { r.n.writes.Note(&r.noted, &r.state.Load().Span) }

// pin returns the replica's pairs as they are now, or nil if it has none.
func (r *replica) pin() *upload.Pairs {
	change := r.lastChange.Load() // first, so that the view has it
	r.mu.RLock()
	defer r.mu.RUnlock()
	if r.lease == nil || r.spoiled {
		return nil
	}
	view, err := r.lease.TrackedView()
	if err != nil {
		return nil
	}
	return &upload.Pairs{View: view, Span: view.Span(), Change: change, Splits: r.splits, Frozen: r.state.Load().FrozenFor != 0}
}

func (r cutReplica) Pin() (_ *upload.Pairs, index uint64) {
	status := r.status()
	if !status.Stored() || status.LogOnly || status.Diverged {
		return nil, 0
	}
	pairs := r.pin()
	if pairs == nil {
		return nil, 0
	}
	return pairs, max(status.Applied, pairs.Change) // the status may lag
}

func (r cutReplica) Watch(mark uint64) (<-chan *upload.Pairs, func()) {
	return r.watches.add(mark), func() { r.watches.drop(mark) }
}

func (r cutReplica) Progress() (change, term uint64) {
	if status := r.status(); status.Leading {
		term = status.Term
	}
	return r.lastChange.Load(), term
}

func (r cutReplica) Origin() *upload.Origin { return r.origin.Load() }

// noteLoaded gives a replica its origin, if the lease that it has just taken from the loader has a recovery point's tables.
func (r *replica) noteLoaded(lease *engine.Lease) {
	r.n.mu.RLock()
	job := r.n.orders.records[r.shard].GetJob()
	fromPoint := r.n.orders.jobs[job]
	r.n.mu.RUnlock()
	if fromPoint {
		r.origin.Store(&upload.Origin{Job: job, Baseline: lease.DeferBaseline()})
	}
}

// noteUnwritten is upload.Config.Unwritten.
func (n *node) noteUnwritten(job uint64, span keys.Span) (end func(keep bool)) {
	origins := map[*replica]*upload.Origin{}
	for _, r := range n.overlapping(span) {
		r.mu.RLock()
		if r.lease != nil {
			origins[r] = &upload.Origin{Job: job, Baseline: r.lease.DeferBaseline()}
		}
		r.mu.RUnlock()
	}
	return func(keep bool) {
		for r, unused := range origins {
			if keep {
				unused = r.origin.Swap(unused)
			}
			unused.Close()
		}
	}
}

func (r cutReplica) Confirm(ctx context.Context) error { return r.group.Load().Read(ctx) }

func (r cutReplica) Mark(mark uint64) (applied func(context.Context) error) {
	return r.enqueue(&pb.ShardCommand{Command: &pb.ShardCommand_Mark{Mark: mark}}, nil)
}
