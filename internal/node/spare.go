package node

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/storage/engine"
)

// A replica that no record names is deleted only once the catalog has called all its keys spare: see process.Custodian.
// Otherwise it becomes a remnant, about which the node asks again, and which `recover --shard` can use. A broken or late one stays as it is.
// Keys that were recovered since are spare only once the copy is saved: see unused.go.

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
	told     uint64         // the last of orders.sessions in which the leader got a complete list
}

// A verdict is the catalog's answer about the keys of a replica.
type verdict struct {
	span    keys.Span
	spare   bool
	unsaved bool // it stays as it is until it is saved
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

// heldSpan returns the keys whose pairs the replica has, in place or in a snapshot, or whose writes it has in a log without pairs, if any.
func (r *replica) heldSpan() (_ keys.Span, holds bool) {
	if span := r.logSpan.Load(); span != nil && r.state.Load() == nil {
		return *span, true
	}
	r.n.mu.RLock()
	defer r.n.mu.RUnlock()
	if state := r.state.Load(); state != nil && r.n.holders.of(state.Span.Start) == r {
		return state.Span, true
	}
	if s := r.unfinished.Load(); s != nil {
		return s.state.Span, true
	}
	return keys.Span{}, false
}

// Ask implements process.Holder.
func (q *questions) Ask(request *pb.DeletionRequest) (decide func([]*pb.SpareKeys)) {
	q.n.mu.RLock()
	session := q.n.orders.sessions
	q.n.mu.RUnlock()
	request.Complete = q.told != session && !q.n.isRetiring()
	if folder := q.n.engine.UnusedFolder(); folder != "" {
		request.SetAside = append(request.SetAside, strings.ToValidUTF8(folder, "?"))
	}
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
	// A remnant is usually listed once an answer has failed to free it. The leader must not miss one at a restart or in a complete list.
	listAll := !q.answered || request.Complete
	request.Kept = slices.DeleteFunc(slices.Clone(q.kept), func(k *pb.KeptCopy) bool { return listAll && !k.Broken })
	for _, m := range remnants {
		request.Copies = append(request.Copies, &pb.HeldKeys{Keys: pb.SpanOf(m.state.Span)})
		if listAll {
			request.Kept = append(request.Kept, m.describe(m.state.Span))
		}
	}
	return func(answers []*pb.SpareKeys) {
		if q.kept, q.answered = nil, true; request.Complete {
			q.told = session
		}
		for i, r := range replicas {
			q.judgeReplica(r, request.Copies[i].Keys.Span(), answers[i])
		}
		if len(remnants) > 0 {
			q.judgeRemnants(remnants, answers[len(replicas):])
		}
		if len(q.kept) != len(request.Kept) {
			q.wake.Send()
		}
	}
}

func (q *questions) judgeReplica(r *replica, span keys.Span, answer *pb.SpareKeys) {
	v := &verdict{span: span, spare: len(answer.Set().Gaps(span)) == 0}
	if (v.spare || r.isSurplus()) && q.n.saver.release(r.asOldCopy(span), answer.GetRecoveredGen()) != nil {
		v.spare, v.unsaved = false, true
	}
	if r.verdict.Store(v); v.spare {
		q.waiting.Delete(r)
	} else if v.unsaved || !r.mayBecomeRemnant() {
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
		set := slices.DeleteFunc(answers[i].Set(), func(span keys.Span) bool {
			return q.n.saver.release(q.n.remnants.asOldCopy(m, span), answers[i].GetRecoveredGen()) != nil
		})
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
	history := engine.History{Cluster: n.binding.cluster, Lineage: n.binding.lineage.ID, TableMark: n.orders.tableMark}
	if n.questions.told == n.orders.sessions { // otherwise it has yet to find its unused copies
		history.RecoveredGen = n.orders.recoveredGen
	}
	return history
}

// checkTableMark refuses the orders of a catalog that lacks tables of which the disk has heard. Coordinators
// must never admit such a node, so this is a second defence.
func (n *node) checkTableMark(batch *pb.Orders) error {
	if batch.TableMark == 0 || batch.TableMark >= max(n.orders.tableMark, n.engine.Identity().TableMark) {
		return nil
	}
	if err := n.engine.UpdateIdentity(func(id *engine.Identity) { id.Outran = true }); err != nil {
		return err
	}
	return fmt.Errorf("the coordinators' catalog is older than the data in %s; keep that folder, which `longshore export --from-disk` can read", n.cfg.Data)
}
