package upload

import (
	"bytes"
	"context"
	"errors"
	"sync"
	"sync/atomic"

	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/storage/engine"
)

// A Replica is the node's part of one shard.
type Replica interface {
	// Pin returns the pairs as they are now, which include the log up to the returned index. It returns nil
	// if the replica has none.
	Pin() (_ *Pairs, index uint64)
	// Watch pins the pairs when the replica first applies the mark. The channel gives them at most
	// once, and is closed if the replica skips the mark or stop is called.
	Watch(mark uint64) (_ <-chan *Pairs, stop func())
	// Progress returns the log index of the last change that the replica has applied in this run. If it
	// leads, and has applied all earlier terms, it also returns its term.
	Progress() (change, term uint64)
	// Confirm fails unless the replica leads a majority, and has applied all that was committed before the call.
	Confirm(ctx context.Context) error
	// Mark proposes the mark ahead of any later write, without waiting. applied waits for the outcome.
	Mark(mark uint64) (applied func(context.Context) error)
	// Origin returns what the replica knows of the writes since its tables opened, or nil.
	Origin() *Origin
}

// Pairs is a replica's content at one place in its log.
type Pairs struct {
	View *engine.View
	Span keys.Span
	// Change is as from [Replica.Progress]. The view has at least that change.
	Change uint64
	// Splits counts the replica's splits in this run.
	Splits int
	// Frozen says that the shard is merging, so that its neighbour may be taking writes to these keys.
	Frozen bool
}

// Close lets go of the view. p may be nil.
func (p *Pairs) Close() {
	if p != nil {
		p.View.Close()
	}
}

// A pinning is a replica's part in a cut that is being taken.
type pinning struct {
	Replica
	mark     uint64
	span     keys.Span     // of the shard's pieces
	favoured bool          // as in the request
	early    *Pairs        // from before the hold
	atMark   func() *Pairs // waits until the replica has applied the mark, or never will
	stop     func()        // ends that wait

	// heldChange and heldTerm are the replica's Progress at the hold. heldTerm is cleared
	// if the node may have proposed a write after the hold, and ahead of any mark.
	heldChange, heldTerm uint64
	// overtaken is set before a read goes on without a write that was under way at the hold.
	overtaken atomic.Bool

	mu      sync.Mutex
	applied func(context.Context) error // of the node's own mark, once that is proposed
}

// errNotLed means that another replica, or this one later, may be able to check the shard.
var errNotLed = errors.New("the replica does not lead")

// check decides whether the shard's pairs at the cut's moment are the early ones or those at its first mark.
// It must be called after the release. It proposes nothing, and so wakes no idle shard, unless the shard has changed or needsMark is set.
func (p *pinning) check(ctx context.Context, needsMark bool) (marked bool, _ error) {
	if !needsMark && !p.changed() {
		if p.Confirm(ctx) != nil {
			return false, errNotLed
		} else if !p.changed() {
			return false, p.checkServed(p.early)
		}
	}
	if p.proposeMark()(ctx) != nil {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.applied, p.heldTerm = nil, 0
		return false, errNotLed
	}
	pairs := p.atMark()
	if pairs == nil {
		return true, errors.New("its leader has missed the mark")
	}
	if _, term := p.Progress(); pairs.Change != p.heldChange && (term == 0 || term != p.heldTerm) {
		return true, errors.New("it was written, and its leader changed or stopped holding writes too early")
	}
	if pairs.Change != p.heldChange && p.overtaken.Load() {
		return true, errors.New("a write took so long to commit that reads went on without it")
	}
	return true, p.checkServed(pairs)
}

func (p *pinning) changed() bool {
	change, _ := p.Progress()
	return change != p.early.Change
}

// checkServed fails if another shard may have taken writes to the pieces' keys.
func (p *pinning) checkServed(pairs *Pairs) error {
	switch {
	case pairs.Frozen:
		return errors.New("it is merging")
	case pairs.Splits != p.early.Splits || !pairs.Span.Contains(p.span.Start) || bytes.Compare(p.span.End, pairs.Span.End) > 0:
		return errors.New("it has been split")
	}
	return nil
}

// proposeMark proposes the mark, unless the node has done so.
func (p *pinning) proposeMark() (applied func(context.Context) error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.applied == nil {
		p.applied = p.Mark(p.mark)
	}
	return p.applied
}

// dropMark lets go of the pairs at the mark, and returns the early ones.
func (p *pinning) dropMark() (early *Pairs) {
	p.stop()
	p.atMark().Close()
	return p.early
}

// keep hands c the pairs that the shard's leader has chosen, and lets go of the others. It shows their view to
// settled under the Server's lock, which the caller holds.
func (p *pinning) keep(c *cut, marked bool, lock sync.Locker, settled func(*engine.View)) *pin {
	kept := &pin{settled: make(chan struct{}), origin: p.Origin()}
	if !marked {
		kept.view = p.dropMark().View
		settled(kept.view)
		close(kept.settled)
		return kept
	}
	p.early.Close()
	c.users.Go(func() {
		defer close(kept.settled)
		defer context.AfterFunc(c.ctx, p.stop)()
		if pairs := p.atMark(); pairs != nil {
			kept.view = pairs.View
			lock.Lock()
			defer lock.Unlock()
			settled(kept.view)
		}
	})
	return kept
}
