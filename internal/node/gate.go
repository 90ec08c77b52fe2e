package node

import (
	"context"
	"sync"
)

// A gate lets a backup hold back a replica's new writes for a moment. It only
// makes a cut likely to succeed: whether one did is read from the log.
type gate struct {
	mu      sync.Mutex
	writing int             // writes that have passed and are not yet answered
	opens   <-chan struct{} // of the latest hold
	drained chan struct{}   // closed when writing falls to zero; nil unless a hold waits
}

// enter waits out at most one hold.
func (g *gate) enter() {
	g.mu.Lock()
	defer g.mu.Unlock()
	if opens := g.opens; opens != nil {
		select {
		case <-opens:
			g.opens = nil
		default:
			g.mu.Unlock()
			<-opens
			g.mu.Lock()
		}
	}
	g.writing++
}

func (g *gate) leave() {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.writing--; g.writing == 0 && g.drained != nil {
		close(g.drained)
		g.drained = nil
	}
}

// hold shuts the gate until ctx ends, and waits for the writes that have passed it.
func (g *gate) hold(ctx context.Context) error {
	g.mu.Lock()
	g.opens = ctx.Done()
	if g.writing > 0 && g.drained == nil {
		g.drained = make(chan struct{})
	}
	drained := g.drained
	g.mu.Unlock()
	if drained == nil {
		return nil
	}
	select {
	case <-drained:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
