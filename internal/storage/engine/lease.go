package engine

import (
	"bytes"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/base/parallel"
)

// Lease is the sole right to a span of keys. Once it is released, or joined to its left
// neighbour, every operation on it fails with ErrReleased.
type Lease struct {
	engine *Engine
	// mu is held exclusively to change the span or replace its contents, and shared otherwise.
	mu       sync.RWMutex
	released bool
	// writing is shared by Put and Delete, and taken after mu. A rewrite holds it exclusively.
	writing sync.RWMutex
	// swapping is shared by readers, and taken last. A rewrite holds it exclusively to put its files
	// in place, because Pebble takes the old pairs away a moment before it shows the new ones.
	swapping sync.RWMutex
	// span changes only with both mu and the lease map's lock held.
	span atomic.Pointer[keys.Span]
	// untouched means that the span holds nothing, not even after a power loss.
	untouched atomic.Bool
	// toRemove is the span of a call of remove that is yet to be done.
	toRemove atomic.Pointer[keys.Span]
	// buffered is the group with the lease's last write, or nil once that has left the buffer. It changes only with the buffer's mu held.
	buffered atomic.Pointer[writeGroup]
	// changes counts the operations that may have changed the span or replaced its contents.
	changes   atomic.Int64
	recent    recentWrites
	deletions deletions
	// written counts the bytes of writes since the disk was last full. Each may have replaced a pair.
	written atomic.Int64
	freed   atomic.Int64 // see TakeFreed
	live    liveSize
	notes   notes

	reporting sync.Mutex // taken before mu
	reported  time.Time  // when the owner was last told of damage
}

func (e *Engine) newLease(span keys.Span) *Lease {
	l := &Lease{engine: e}
	l.span.Store(&span)
	return l
}

// Span returns the keys that the lease covers. The caller must not change its bytes.
func (l *Lease) Span() keys.Span { return *l.span.Load() }

// exclusively runs change while the lease is held and nothing else uses it.
func (l *Lease) exclusively(change func() error) error {
	return l.exclusivelyClosing(func(*Baseline) bool { return true }, change)
}

// exclusivelyClosing is exclusively for a change that outdates only some baselines.
func (l *Lease) exclusivelyClosing(outdated func(*Baseline) bool, change func() error) error {
	if err := l.engine.enter(); err != nil {
		return err
	}
	defer l.engine.leave()
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.released {
		return ErrReleased
	}
	l.drain()
	l.changes.Add(1)
	l.notes.forgetIf(outdated)
	return change()
}

// shared runs use while the lease is held and its span cannot change.
func (l *Lease) shared(use func() error) error {
	if err := l.engine.enter(); err != nil {
		return err
	}
	defer l.engine.leave()
	l.mu.RLock()
	defer l.mu.RUnlock()
	if l.released {
		return ErrReleased
	}
	return use()
}

// ChangeWaits tells the visitor of a read whether it holds up a change of the lease's span or files.
func (l *Lease) ChangeWaits() bool {
	return parallel.WriterWaits(&l.mu) || parallel.WriterWaits(&l.swapping)
}

// clear removes all of the lease's data. It needs l.mu exclusively.
func (l *Lease) clear() error {
	if l.untouched.Load() {
		return nil
	}
	err := l.remove(l.Span())
	l.untouched.Store(err == nil)
	return err
}

// DropTable removes the part of a table that lies in the lease.
func (l *Lease) DropTable(table uint64) error { return l.Drop(keys.TableSpan(table)) }

// Drop removes the part of span that lies in the lease.
func (l *Lease) Drop(span keys.Span) error {
	return l.exclusivelyClosing(func(b *Baseline) bool { return !b.outlivesDrops }, func() error {
		part := l.Span().Intersect(span)
		if isEmpty(part) {
			return nil
		}
		return l.remove(part)
	})
}

// Release removes the lease's data and frees its span. Data that cannot be removed yet, because a
// corrupt file reaches into a neighbour, goes before the span is claimed again; until it can,
// Claim fails.
func (l *Lease) Release() error {
	return l.exclusively(func() error {
		e := l.engine
		err := l.clear()
		e.leases.mu.Lock()
		defer e.leases.mu.Unlock()
		l.released = true
		e.leases.remove(l)
		e.janitor.wake() // for deleteUnreachable
		if err != nil && (!e.leases.swept || e.clearGap(l.Span()) != nil) {
			e.log.Warn("released data stays until it can be removed", "span", fmt.Sprintf("%x", l.Span()), "error", err.Error())
			e.leases.litter = append(e.leases.litter, l.Span())
		}
		return nil
	})
}

// Split keeps the keys below key and returns a new lease on the rest. No data moves.
func (l *Lease) Split(key []byte) (right *Lease, err error) {
	err = l.exclusively(func() error {
		span, key := l.Span(), bytes.Clone(key)
		if !span.Contains(key) || bytes.Equal(key, span.Start) {
			return fmt.Errorf("split %x at %x: %w", span, key, ErrOutside)
		}
		right = l.engine.newLease(keys.Span{Start: key, End: span.End})
		right.untouched.Store(l.untouched.Load())
		l.recent.moveTo(&right.recent, l.engine.flushes.Load(), 0.5)
		right.noteDeleted(l.deletions.get())
		m := &l.engine.leases
		m.mu.Lock()
		defer m.mu.Unlock()
		_, next := m.find(span)
		l.span.Store(&keys.Span{Start: span.Start, End: key})
		m.sorted = slices.Insert(m.sorted, next, right)
		return nil
	})
	return right, err
}

// Join takes over the span and data of right, which must begin where l ends. No data moves.
func (l *Lease) Join(right *Lease) error {
	checkAdjacent := func() error {
		if !bytes.Equal(l.Span().End, right.Span().Start) {
			return fmt.Errorf("join %x and %x: they are not neighbours", l.Span(), right.Span())
		}
		return nil
	}
	return l.exclusively(func() error {
		// Checking before the second lock keeps locks in key order.
		if err := checkAdjacent(); err != nil {
			return err
		}
		return right.exclusively(func() error {
			if err := checkAdjacent(); err != nil {
				return err
			}
			m := &l.engine.leases
			m.mu.Lock()
			defer m.mu.Unlock()
			m.remove(right)
			right.released = true
			right.recent.moveTo(&l.recent, l.engine.flushes.Load(), 1)
			l.noteDeleted(right.deletions.take())
			l.span.Store(&keys.Span{Start: l.Span().Start, End: right.Span().End})
			l.untouched.Store(l.untouched.Load() && right.untouched.Load())
			return nil
		})
	})
}

// resize changes the span without touching data. It needs l.mu exclusively.
func (l *Lease) resize(span keys.Span) error {
	l.engine.leases.mu.Lock()
	defer l.engine.leases.mu.Unlock()
	if err := l.engine.checkFree(span, l); err != nil {
		return err
	}
	l.span.Store(&span)
	return nil
}
