package engine

import (
	"bytes"
	"errors"

	"github.com/longshore-db/longshore/internal/base/keys"
)

// Holds reports whether the lease may have any pair in span. It does if that cannot be read.
func (l *Lease) Holds(span keys.Span) (holds bool) {
	_ = l.shared(func() error { // a released lease holds nothing
		l.drain()
		part := l.Span().Intersect(span)
		holds = !isEmpty(part) && l.engine.mayHoldData(part)
		return nil
	})
	return holds
}

// DropAgain is Drop for a span that damage has kept from being dropped. The damaged block may reach into
// keys that a neighbour has released since, and it can only go together with them.
func (l *Lease) DropAgain(span keys.Span) error {
	if err := l.Drop(span); !errors.Is(err, ErrDamaged) {
		return err
	}
	return l.exclusively(func() error {
		m := &l.engine.leases
		m.mu.Lock()
		defer m.mu.Unlock()
		part := l.Span().Intersect(span)
		if isEmpty(part) {
			return nil
		}
		at, next := m.find(l.Span())
		if m.swept && bytes.Equal(part.Start, l.Span().Start) {
			part.Start = m.gap(at).Start
		}
		if m.swept && bytes.Equal(part.End, l.Span().End) {
			part.End = m.gap(next).End
		}
		return l.engine.excise(part)
	})
}
