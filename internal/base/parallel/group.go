package parallel

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
)

// errPanicked stands for a panic until the waiter raises it.
var errPanicked = errors.New("a task has panicked")

// relay hands the first panic of some goroutines to the one that waits for them. It is raised there,
// and not returned, so that no caller takes a bug for a failure of a store or a node and acts on that.
type relay struct{ first atomic.Pointer[Panic] }

func (r *relay) run(task func()) (panicked bool) {
	p := Catch(task)
	r.first.CompareAndSwap(nil, p)
	return p != nil
}

func (r *relay) raise() {
	if p := r.first.Load(); p != nil {
		panic(p)
	}
}

// Tasks is a [sync.WaitGroup] that hands a task's panic to the waiter.
type Tasks struct {
	// Cancel, if set, is called after a panic. It is needed if the caller awaits anything from a task before it calls Wait.
	Cancel func()

	running sync.WaitGroup
	relay   relay
}

// Go calls task on a new goroutine.
func (t *Tasks) Go(task func()) {
	t.running.Go(func() {
		if t.relay.run(task) && t.Cancel != nil {
			t.Cancel()
		}
	})
}

// Wait returns once all tasks have, and panics if one did.
func (t *Tasks) Wait() {
	t.running.Wait()
	t.relay.raise()
}

// A Group is an [errgroup.Group] that hands a task's panic to the waiter.
type Group struct {
	made    sync.Once
	running *errgroup.Group
	relay   relay
}

// WithContext returns a Group, and a context that ends when a task fails or panics, or Wait returns.
func WithContext(ctx context.Context) (*Group, context.Context) {
	running, ctx := errgroup.WithContext(ctx)
	return &Group{running: running}, ctx
}

func (g *Group) group() *errgroup.Group {
	g.made.Do(func() { g.running = cmp.Or(g.running, new(errgroup.Group)) })
	return g.running
}

// SetLimit makes Go wait while n tasks run.
func (g *Group) SetLimit(n int) { g.group().SetLimit(n) }

// Go calls task on a new goroutine.
func (g *Group) Go(task func() error) {
	g.group().Go(func() (err error) {
		if g.relay.run(func() { err = task() }) {
			return errPanicked
		}
		return err
	})
}

// Wait returns the first error once all tasks have returned, and panics if one did.
func (g *Group) Wait() error {
	err := g.group().Wait()
	g.relay.raise()
	return err
}
