package node

import (
	"errors"
	"sync"

	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/pace/budget"
	"github.com/longshore-db/longshore/internal/storage/engine"
)

// A rollback in place keeps a table's files, and reads at most the leader's. Its operator counts on sound copies, as after any restore.
// So every replica reads its own once the table has opened, and does not leave that to the scrubber, which may come days later.

// switchedSpans are the keys that have been rolled back, and are yet to be read.
type switchedSpans struct {
	added parallel.Signal

	mu    sync.Mutex
	spans keys.Set
}

// add does not block.
func (s *switchedSpans) add(spans []keys.Span) {
	for _, span := range spans {
		s.mu.Lock()
		s.spans.Add(span)
		s.mu.Unlock()
		s.added.Send()
	}
}

func (s *switchedSpans) take() (spans keys.Set) {
	s.mu.Lock()
	defer s.mu.Unlock()
	spans, s.spans = s.spans, nil
	return spans
}

// checkSwitched reads those keys until the node closes. The engine reports any damage.
func (n *node) checkSwitched() {
	ctx := budget.WithClass(n.ctx, budget.Idle)
	for {
		select {
		case <-n.switched.added:
		case <-ctx.Done():
			return
		}
		for _, span := range n.switched.take() {
			n.engine.AwaitUndo(ctx)
			if err := n.engine.Reread(ctx, span); err != nil && !errors.Is(err, engine.ErrDamaged) && ctx.Err() == nil {
				n.log.Warn("cannot check a table that has been rolled back", "error", err)
			}
		}
	}
}
