package engine

import (
	"bytes"

	"github.com/longshore-db/longshore/internal/base/keys"
)

// remove durably removes the data in span, which is part of the lease. It needs l.mu exclusively.
//
// Every commit to the database waits while an excise flushes and syncs, and a large table has hundreds of
// leases on a node. So removals take turns, and each takes along the adjoining ones that are waiting.
func (l *Lease) remove(span keys.Span) error {
	e := l.engine
	l.toRemove.Store(&span)
	e.removing.Lock()
	defer e.removing.Unlock()
	defer l.toRemove.Store(nil)
	if l.toRemove.Load() == nil || l.removeWithNeighbours() {
		return nil
	}
	return e.excise(span)
}

// removeWithNeighbours reports whether one excise has done the lease's removal and others. It needs engine.removing,
// for which those others wait with their leases locked.
func (l *Lease) removeWithNeighbours() bool {
	m := &l.engine.leases
	m.mu.Lock() // nobody may claim the keys between the leases meanwhile
	defer m.mu.Unlock()
	if !m.swept { // those keys may hold data that is yet to be claimed
		return false
	}
	from, to := m.find(l.Span())
	for from > 0 && removalsAdjoin(m.sorted[from-1], m.sorted[from]) {
		from--
	}
	for to < len(m.sorted) && removalsAdjoin(m.sorted[to-1], m.sorted[to]) {
		to++
	}
	if to-from == 1 || l.engine.excise(hull(*m.sorted[from].toRemove.Load(), *m.sorted[to-1].toRemove.Load())) != nil {
		return false // damage at either end need not concern this lease
	}
	for _, lease := range m.sorted[from:to] {
		lease.toRemove.Store(nil)
	}
	return true
}

// removalsAdjoin reports whether two successive leases wait to remove data, with none to keep between the two spans.
func removalsAdjoin(left, right *Lease) bool {
	a, b := left.toRemove.Load(), right.toRemove.Load()
	return a != nil && b != nil && bytes.Equal(a.End, left.Span().End) && bytes.Equal(b.Start, right.Span().Start)
}
