package engine

import "sync"

// batcher is group commit: calls that arrive while run is busy are served by one later run.
type batcher[T any] struct {
	run     func(items []T) error
	running sync.Mutex
	mu      sync.Mutex
	open    *batch[T] // the batch that has not started yet, if any
}

type batch[T any] struct {
	items []T
	done  chan struct{}
	err   error
}

// do returns the result of a run that began after the call and included items.
func (b *batcher[T]) do(items ...T) error {
	b.mu.Lock()
	first := b.open == nil
	if first {
		b.open = &batch[T]{done: make(chan struct{})}
	}
	mine := b.open
	mine.items = append(mine.items, items...)
	b.mu.Unlock()

	if first {
		b.running.Lock()
		b.mu.Lock()
		b.open = nil
		b.mu.Unlock()
		mine.err = b.run(mine.items)
		b.running.Unlock()
		close(mine.done)
	}
	<-mine.done
	return mine.err
}
