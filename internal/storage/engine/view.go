package engine

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"github.com/longshore-db/longshore/internal/base/keys"
)

// View is a lease's contents at one moment. It outlives later writes, drops and even the lease's
// release, and keeps the files that it needs on disk until it is closed.
//
// It is an iterator underneath, because an excise takes data out of a Pebble snapshot.
type View struct {
	engine *Engine
	span   keys.Span
	// buffered are the writes that the database may not have had yet.
	buffered bufferedWrites
	// lease, which may be nil, is where the view came from, and changes its count of them at the time.
	lease   *Lease
	changes int64
	// keepsPacks is set if packs would have been deleted but for this view.
	keepsPacks atomic.Bool
	// tracking, unless it is nil, notes the keys that have been written since.
	tracking atomic.Pointer[Baseline]
	// since is what tracking was at first. It goes on noting keys under its new owner, until it is closed.
	since *Baseline

	mu     sync.Mutex
	origin *pebble.Iterator // only ever cloned; nil once closed
	walks  int              // clones that are open
}

// View captures the lease's contents. It reads nothing, so it is cheap.
func (l *Lease) View() (view *View, err error) {
	err = l.shared(func() error {
		view, err = l.heldView()
		return err
	})
	return view, err
}

// heldView is View for a caller that shares the lease.
func (l *Lease) heldView() (view *View, err error) {
	l.swapping.RLock()
	defer l.swapping.RUnlock()
	if view, err = l.newView(); err == nil {
		view.lease, view.changes = l, l.changes.Load()
	}
	return view, err
}

func (l *Lease) newView() (*View, error) {
	e, span := l.engine, l.Span()
	origin, buffered, err := l.newIter(context.Background(), span)
	if err != nil {
		return nil, err
	}
	view := &View{engine: e, span: span, origin: origin, buffered: buffered.within(span)}
	e.views.Store(view, nil)
	return view, nil
}

// Span returns the lease's span at the time of the view.
func (v *View) Span() keys.Span { return v.span }

// Close lets go of the view's data. Walks in progress are not affected. It may be repeated.
func (v *View) Close() {
	v.StopTracking()
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.origin != nil {
		_ = v.origin.Close() // it never read, so it has no error to give
		v.origin = nil
		v.forgetIfUnused()
	}
}

// forgetIfUnused lets the view's packs go once it is closed and no walk is left. It needs mu.
func (v *View) forgetIfUnused() {
	if v.origin == nil && v.walks == 0 {
		v.engine.views.Delete(v)
		if v.keepsPacks.Load() {
			v.engine.janitor.wake()
		}
	}
}

// endWalk undoes iterator.
func (v *View) endWalk() {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.walks--
	v.forgetIfUnused()
}

// Each calls visit, in key order, for the pairs that lie in both span and the view, and stops at
// its first error. The slices are valid only during the call. It reads within the disk's budget.
func (v *View) Each(ctx context.Context, span keys.Span, visit func(key, value []byte) error) error {
	e := v.engine
	if err := e.enter(); err != nil {
		return err
	}
	defer e.leave()
	if span = span.Intersect(v.span); isEmpty(span) {
		return nil
	}
	iter, err := v.iterator(span)
	if err != nil {
		return err
	}
	defer v.endWalk()
	if err := e.interrupted(ctx); err != nil {
		return errors.Join(err, iter.Close())
	}
	var unchecked int
	return e.walk(iter, v.buffered, span, func(key, value []byte) error {
		if unchecked += len(key) + len(value); unchecked >= checkEvery {
			if err := cmp.Or(e.budget.Wait(ctx, int64(unchecked)), e.interrupted(ctx)); err != nil {
				return err
			}
			unchecked = 0
		}
		return visit(key, value)
	})
}

// checkEvery is how many bytes a walk reads between calls of interrupted.
const checkEvery = 256 << 10

func (e *Engine) interrupted(ctx context.Context) error {
	if ctx.Err() == nil && e.ctx.Err() != nil {
		return ErrClosed
	}
	return ctx.Err()
}

// iterator begins a walk, which the caller ends with endWalk.
func (v *View) iterator(span keys.Span) (*pebble.Iterator, error) {
	return v.walker(context.Background(), &pebble.IterOptions{LowerBound: span.Start, UpperBound: span.End})
}

func (v *View) walker(ctx context.Context, options *pebble.IterOptions) (*pebble.Iterator, error) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.origin == nil {
		return nil, ErrClosed
	}
	iter, err := v.origin.CloneWithContext(ctx, pebble.CloneOptions{IterOptions: options})
	if err == nil {
		v.walks++
	}
	return iter, err
}
