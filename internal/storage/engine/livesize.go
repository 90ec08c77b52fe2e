package engine

import (
	"context"
	"sync"
	"time"

	"github.com/longshore-db/longshore/internal/base/keys"
)

const (
	// cheapToMeasure is the size up to which a view is read to learn what lives in it.
	cheapToMeasure = 64 << 20
	// measureRest times as long as such a reading took, its result stands.
	measureRest = 20
)

// liveSize is the last reading of a lease's live pairs.
type liveSize struct {
	mu      sync.Mutex
	bytes   int64
	changes int64 // the lease's, at the time
	until   time.Time
}

// Stored returns the bytes that the lease's part of span takes on disk, dead or alive.
func (l *Lease) Stored(span keys.Span) (int64, error) {
	if span = span.Intersect(l.Span()); isEmpty(span) {
		return 0, nil
	}
	return l.engine.storedIn(span)
}

// StagedSize estimates the bytes that a lease's view takes once it is streamed and staged. It reads the pairs
// only if they are few, or if enough have been deleted for the tables' sizes to mislead.
func (v *View) StagedSize(ctx context.Context) (int64, error) {
	l := v.lease
	stored, err := v.engine.storedIn(v.span)
	if err != nil || stored > cheapToMeasure && !(wastePolicy{full: true}).worth(l.deletions.get().bytes, stored) {
		return stored, err
	}
	last := &l.live
	last.mu.Lock()
	defer last.mu.Unlock()
	if began := time.Now(); began.After(last.until) || last.changes != v.changes {
		size, err := v.Measure(ctx, v.span)
		if err != nil {
			return 0, err
		}
		last.bytes, last.changes, last.until = size.Stored, v.changes, time.Now().Add(measureRest*time.Since(began))
	}
	return last.bytes, nil
}
