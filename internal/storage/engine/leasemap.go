package engine

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"sort"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"github.com/longshore-db/longshore/internal/base/keys"
)

// everything covers every engine key: table ids stop short of the highest.
var everything = keys.Span{Start: []byte{0}, End: bytes.Repeat([]byte{0xff}, 9)}

// leaseMap says who owns which keys. Its lock is taken after any lease's.
type leaseMap struct {
	mu     sync.Mutex
	sorted []*Lease // by span; the spans are disjoint and not empty
	swept  bool     // Sweep has been called
	// Once swept, keys outside all leases hold no data, except in litter: spans that could not
	// be excised, usually because a corrupt file lies across their edge.
	litter []keys.Span
}

// find returns the positions [from, to) of the leases that overlap span. It needs mu.
func (m *leaseMap) find(span keys.Span) (from, to int) {
	from = sort.Search(len(m.sorted), func(i int) bool { return bytes.Compare(m.sorted[i].Span().End, span.Start) > 0 })
	to = sort.Search(len(m.sorted), func(i int) bool { return bytes.Compare(m.sorted[i].Span().Start, span.End) >= 0 })
	return from, max(from, to)
}

func (m *leaseMap) overlapping(span keys.Span) []*Lease {
	m.mu.Lock()
	defer m.mu.Unlock()
	from, to := m.find(span)
	return slices.Clone(m.sorted[from:to])
}

// gap returns the unowned span before position i, which may be empty. It needs mu.
func (m *leaseMap) gap(i int) keys.Span {
	gap := everything
	if i > 0 {
		gap.Start = m.sorted[i-1].Span().End
	}
	if i < len(m.sorted) {
		gap.End = m.sorted[i].Span().Start
	}
	return gap
}

// remove needs mu.
func (m *leaseMap) remove(l *Lease) {
	from, to := m.find(l.Span())
	m.sorted = slices.Delete(m.sorted, from, to)
}

// takeLitter leaves only the litter that lies outside span. It needs mu.
func (m *leaseMap) takeLitter(span keys.Span) {
	var rest []keys.Span
	for _, litter := range m.litter {
		if litter.Overlaps(span) {
			rest = append(rest, keys.Span{Start: litter.Start, End: span.Start}, keys.Span{Start: span.End, End: litter.End})
		} else {
			rest = append(rest, litter)
		}
	}
	m.litter = slices.DeleteFunc(rest, isEmpty)
}

// Claim takes span, or fails with ErrOverlap. Before Sweep the lease holds whatever the disk has
// in the span; after Sweep it starts empty.
func (e *Engine) Claim(span keys.Span) (*Lease, error) { return e.claim(span, false) }

// ClaimDropped is Claim for the keys of dropped tables. Data that cannot be removed from them
// now does not make it fail: the lease holds that, and the caller must drop it.
func (e *Engine) ClaimDropped(span keys.Span) (*Lease, error) { return e.claim(span, true) }

func (e *Engine) claim(span keys.Span, takeLitter bool) (*Lease, error) {
	if isEmpty(span) {
		return nil, fmt.Errorf("claim %x: the span is empty", span)
	}
	if err := e.enter(); err != nil {
		return nil, err
	}
	defer e.leave()
	m := &e.leases
	m.mu.Lock()
	defer m.mu.Unlock()
	err := e.checkFree(span, nil)
	if err != nil && (!takeLitter || errors.Is(err, ErrOverlap)) {
		return nil, fmt.Errorf("claim %x: %w", span, err)
	}
	m.takeLitter(span)
	lease := e.newLease(cloneSpan(span))
	lease.untouched.Store(m.swept && err == nil)
	at, _ := m.find(span)
	m.sorted = slices.Insert(m.sorted, at, lease)
	return lease, nil
}

// checkFree fails unless span is clear of litter and of all leases but self. It needs leases.mu.
func (e *Engine) checkFree(span keys.Span, self *Lease) error {
	from, to := e.leases.find(span)
	for _, other := range e.leases.sorted[from:to] {
		if other != self {
			return fmt.Errorf("%w, %x", ErrOverlap, other.Span())
		}
	}
	var failures error
	e.leases.litter = slices.DeleteFunc(e.leases.litter, func(litter keys.Span) bool {
		if !litter.Overlaps(span) {
			return false
		}
		err := e.clearGap(litter)
		failures = errors.Join(failures, err)
		return err == nil
	})
	return failures
}

// clearGap excises the whole unowned span around litter. That takes a corrupt file away without
// reading it, once every lease on the file has gone. It needs leases.mu.
func (e *Engine) clearGap(litter keys.Span) error {
	at, _ := e.leases.find(litter)
	return e.excise(e.leases.gap(at))
}

// Sweep excises all data outside the leases claimed so far, and from then on deletes packs that
// are neither open nor attached. Call it once, after the owners have claimed their spans.
func (e *Engine) Sweep() error {
	if err := e.enter(); err != nil {
		return err
	}
	defer e.leave()
	m := &e.leases
	m.mu.Lock()
	m.swept, m.litter = true, nil
	for i := range len(m.sorted) + 1 {
		if gap := m.gap(i); !isEmpty(gap) && e.mayHoldData(gap) {
			if err := e.excise(gap); err != nil {
				e.log.Warn("unowned data stays until it can be removed", "span", fmt.Sprintf("%x", gap), "error", err.Error())
				m.litter = append(m.litter, gap)
			}
		}
	}
	m.mu.Unlock()
	e.janitor.start()
	e.unclaimed.discard()
	return e.packs.deleteUnused(e.data)
}

func (e *Engine) mayHoldData(span keys.Span) bool {
	iter, err := e.data.NewIter(&pebble.IterOptions{LowerBound: span.Start, UpperBound: span.End})
	if err != nil {
		return true
	}
	found := iter.First()
	return iter.Close() != nil || found
}
