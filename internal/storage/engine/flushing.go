package engine

import (
	"context"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
)

// A flushWatch follows one database's flushes, which run one at a time.
type flushWatch struct {
	running atomic.Pointer[chan struct{}] // closed when the flush ends
}

func (w *flushWatch) listener() pebble.EventListener {
	replace := func(next *chan struct{}) {
		if last := w.running.Swap(next); last != nil {
			close(*last)
		}
	}
	return pebble.EventListener{
		FlushBegin: func(pebble.FlushInfo) { replace(new(make(chan struct{}))) },
		FlushEnd:   func(pebble.FlushInfo) { replace(nil) },
	}
}

// AwaitFlushes returns when the flushes that are running have ended, or ctx has. A flush holds several copies
// of its largest value, and all that is written meanwhile queues behind it in memory.
func (d *Disk) AwaitFlushes(ctx context.Context) {
	for _, w := range []*flushWatch{&d.logFlush, &d.dataFlush} {
		if ended := w.running.Load(); ended != nil {
			select {
			case <-*ended:
			case <-ctx.Done():
			}
		}
	}
}
