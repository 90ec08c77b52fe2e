package node

import (
	"bytes"
	"fmt"
	"slices"
	"sync"

	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/storage/engine"
)

// A replica that no record names is deleted only once the catalog has called all its keys spare: see process.Custodian.
// Otherwise it becomes a remnant, about which the node asks again, and which `recover --shard` can use. A broken or late one stays as it is.

// These bound the replicas and the remnants in one request.
const maxReplicasAsked, maxRemnantsAsked = 2048, 32 << 10

// questions are the replicas that wait for a verdict. It implements process.Holder.
type questions struct {
	n       *node
	wake    parallel.Signal
	waiting sync.Map // the set of *replica

	// These are the custodian's own.
	kept     []*pb.KeptCopy // the remnants that the last answer did not free
	answered bool           // this run has had an answer
}

// A verdict is the catalog's answer about the keys of a replica.
type verdict struct {
	span  keys.Span
	spare bool
}

// verdictOn returns the answer about a replica that no record names, or nil after asking for one. The answer kicks its shard.
func (q *questions) verdictOn(r *replica) *verdict {
	span, holds := r.heldSpan()
	if !holds {
		return &verdict{spare: true}
	}
	if v := r.verdict.Load(); v != nil && bytes.Equal(v.span.End, span.End) {
		return v
	}
	if _, asked := q.waiting.LoadOrStore(r, nil); !asked {
		q.wake.Send()
	}
	return nil
}

// unanswered reports whether the node has asked about a replica, and has yet to get a first answer.
func (q *questions) unanswered(r *replica) bool {
	_, asked := q.waiting.Load(r)
	return asked && r.verdict.Load() == nil
}

// heldSpan returns the keys whose pairs the replica has, or whose writes it has in a log without pairs, if any.
func (r *replica) heldSpan() (_ keys.Span, holds bool) {
	if span := r.logSpan.Load(); span != nil && r.state.Load() == nil {
		return *span, true
	}
	r.n.mu.RLock()
	defer r.n.mu.RUnlock()
	if state := r.state.Load(); state != nil && r.n.holders.of(state.Span.Start) == r {
		return state.Span, true
	}
	return keys.Span{}, false
}

// Ask implements process.Holder.
func (q *questions) Ask(request *pb.DeletionRequest) (decide func([]*pb.SpareKeys)) {
	var replicas []*replica
	for key := range q.waiting.Range {
		r := key.(*replica)
		if span, holds := r.heldSpan(); !holds {
			q.waiting.Delete(r)
			q.n.work.kick(r.shard)
		} else if len(replicas) < maxReplicasAsked {
			replicas = append(replicas, r)
			request.Copies = append(request.Copies, &pb.HeldKeys{Keys: pb.SpanOf(span), Unpublished: !r.wasPublished()})
		}
	}
	remnants := q.n.remnants.first(maxRemnantsAsked)
	request.Kept = q.kept
	for _, m := range remnants {
		request.Copies = append(request.Copies, &pb.HeldKeys{Keys: pb.SpanOf(m.state.Span)})
		if !q.answered { // so that the leader does not forget them at a restart
			request.Kept = append(request.Kept, m.describe(m.state.Span))
		}
	}
	return func(answers []*pb.SpareKeys) {
		q.kept, q.answered = nil, true
		for i, r := range replicas {
			q.judgeReplica(r, request.Copies[i].Keys.Span(), answers[i].Set())
		}
		if len(remnants) > 0 {
			q.judgeRemnants(remnants, answers[len(replicas):])
		}
		if len(q.kept) != len(request.Kept) {
			q.wake.Send()
		}
	}
}

func (q *questions) judgeReplica(r *replica, span keys.Span, spare keys.Set) {
	v := &verdict{span, len(spare.Gaps(span)) == 0}
	if r.verdict.Store(v); v.spare {
		q.waiting.Delete(r)
	} else if !r.mayBecomeRemnant() {
		q.kept = append(q.kept, &pb.KeptCopy{Keys: pb.SpanOf(span), Broken: true})
	}
	q.n.work.kick(r.shard)
}

// describe says that the node keeps span, which is part of the remnant.
func (m *remnant) describe(span keys.Span) *pb.KeptCopy {
	kept := m.age()
	kept.Keys = pb.SpanOf(span)
	return kept
}

// judgeRemnants deletes the keys that are spare, and that no record counts on the node to have.
func (q *questions) judgeRemnants(asked []remnant, answers []*pb.SpareKeys) {
	spare := map[uint64]keys.Set{} // by the replica that they came from
	for i, m := range asked {
		set := answers[i].Set()
		spare[m.replica] = append(spare[m.replica], set...)
		for _, span := range set.Gaps(m.state.Span) {
			q.kept = append(q.kept, m.describe(span))
		}
	}
	gone, err := q.n.remnants.trim(func(span keys.Span, replica uint64) []keys.Span {
		if !spare[replica].Overlaps(span) {
			return []keys.Span{span}
		}
		return slices.Concat(spare[replica].Gaps(span), q.n.countedOn(span, replica))
	})
	for _, span := range gone {
		q.n.kickOverlapping(span) // their reports may still offer it
		q.n.work.kick(remnantsWork)
	}
	if err != nil {
		q.n.log.Warn("cannot delete the keys of an earlier shard yet", "error", err)
	}
}

// history implements process.Custodian.History.
func (n *node) history() engine.History {
	n.mu.RLock()
	defer n.mu.RUnlock()
	if n.orders.revision == 0 {
		return engine.History{}
	}
	return engine.History{Cluster: n.binding.cluster, Lineage: n.binding.lineage.ID, TableMark: n.orders.tableMark}
}

// checkTableMark refuses the orders of a catalog that lacks tables of which the disk has heard. Coordinators
// must never admit such a node, so this is a second defence. The coordinators of earlier releases state no mark.
func (n *node) checkTableMark(batch *pb.Orders) error {
	if batch.TableMark == 0 || batch.TableMark >= max(n.orders.tableMark, n.engine.Identity().TableMark) {
		return nil
	}
	if err := n.engine.UpdateIdentity(func(id *engine.Identity) { id.Outran = true }); err != nil {
		return err
	}
	return fmt.Errorf("the coordinators' catalog is older than the data in %s; keep that folder, which `longshore export --from-disk` can read", n.cfg.Data)
}
