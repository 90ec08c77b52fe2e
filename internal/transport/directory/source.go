package directory

import (
	"context"
	"sync"
	"time"

	"google.golang.org/grpc/status"

	"github.com/longshore-db/longshore/internal/base/parallel"
)

const (
	// watchEvery is how often a snapshot is fetched while clients wait for tables.
	watchEvery = 200 * time.Millisecond
	// forgetAfter is how long a snapshot that nobody asks for is kept.
	forgetAfter = 5 * time.Minute
)

// Fetch returns a snapshot from after the call began, or an error fit for a client. It is given
// the one that it returned last, or nil, and is never called concurrently.
// A snapshot that comes with an error may be out of date, and only a listing that accepts that gets it.
type Fetch func(ctx context.Context, previous *Snapshot) (*Snapshot, error)

// source shares each fetch among all the callers that arrived before it began.
type source struct {
	fetch   Fetch
	spacing time.Duration // the least time between two fetches
	wake    parallel.Signal

	mu       sync.Mutex
	next     *round // nil while nobody waits for it
	change   *round // ends when a table changes or a fetch fails
	current  *Snapshot
	watchers int
}

func newSource(fetch Fetch, spacing time.Duration) *source {
	return &source{fetch: fetch, spacing: spacing, wake: parallel.NewSignal(), change: newRound()}
}

type round struct {
	done     chan struct{}
	snapshot *Snapshot
	err      error
}

func newRound() *round { return &round{done: make(chan struct{})} }

func (r *round) end(snapshot *Snapshot, err error) {
	r.snapshot, r.err = snapshot, err
	close(r.done)
}

func (r *round) await(ctx context.Context) (*Snapshot, error) {
	select {
	case <-r.done:
		return r.snapshot, r.err
	case <-ctx.Done():
		return nil, status.FromContextError(ctx.Err()).Err()
	}
}

// fresh returns a snapshot from after the call began.
func (s *source) fresh(ctx context.Context) (*Snapshot, error) {
	s.mu.Lock()
	if s.next == nil {
		s.next = newRound()
		s.wake.Send()
	}
	r := s.next
	s.mu.Unlock()
	return r.await(ctx)
}

// watch keeps snapshots coming, from the next call of fresh until stop is called.
func (s *source) watch() (stop func()) {
	add := func(delta int) {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.watchers += delta
	}
	add(1)
	return func() { add(-1) }
}

// after returns a snapshot that differs from seen. The caller is watching.
func (s *source) after(ctx context.Context, seen *Snapshot) (*Snapshot, error) {
	s.mu.Lock()
	current, change := s.current, s.change
	s.mu.Unlock()
	if current.verdicts != seen.verdicts {
		return current, nil
	}
	return change.await(ctx)
}

// run fetches snapshots until ctx ends.
func (s *source) run(ctx context.Context) {
	for rest := forgetAfter; ; {
		select {
		case <-s.wake:
		case <-time.After(rest):
		case <-ctx.Done():
			return
		}
		s.mu.Lock()
		r, previous, watched := s.next, s.current, s.watchers > 0
		if s.next = nil; r == nil && !watched && rest == forgetAfter {
			s.current = nil
		}
		s.mu.Unlock()
		if r == nil && !watched {
			rest = forgetAfter
			continue
		}
		snapshot, err := s.fetch(ctx, previous)
		s.publish(snapshot, err)
		if r != nil {
			r.end(snapshot, err)
		}
		rest = watchEvery - s.spacing
		parallel.Sleep(ctx, s.spacing)
	}
}

func (s *source) publish(snapshot *Snapshot, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if err != nil || s.current == nil || s.current.verdicts != snapshot.verdicts {
		s.change.end(snapshot, err)
		s.change = newRound()
	}
	if snapshot != nil {
		s.current = snapshot
	}
}
