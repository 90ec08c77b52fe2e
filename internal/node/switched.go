package node

import (
	"cmp"
	"sync"
	"time"

	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/base/parallel"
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

// checkSwitched reads the files of those keys at the scrubber's pace, but with no rests, until the node closes. The engine reports any damage.
func (n *node) checkSwitched(s scrubber) {
	for {
		select {
		case <-n.switched.added:
		case <-n.ctx.Done():
			return
		}
		spans := n.switched.take()
		files, err := n.engine.StoredFiles()
		for _, file := range files {
			if file.Overlaps(spans) && n.ctx.Err() == nil {
				s.charge(scrubFileCost)
				err = cmp.Or(err, n.engine.CheckFile(n.ctx, file, s.pace))
			}
		}
		if err != nil && n.ctx.Err() == nil {
			n.log.Warn("cannot check a table that has been rolled back", "error", err)
		}
		parallel.Sleep(n.ctx, time.Second) // each round lists all files
	}
}
