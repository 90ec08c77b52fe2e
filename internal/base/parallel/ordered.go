// Package parallel holds small helpers for concurrent code: goroutines that hand a panic to their waiter,
// work whose results are used in order, a sleep that a context can end, and a signal that wakes a loop.
package parallel

import "context"

// Ordered calls produce for 0 to n-1 concurrently, and consume with each result,
// in order, on the caller's goroutine. At most window results are being produced
// or waiting at a time. It returns the first error in that order, and only after
// every call of produce has returned.
func Ordered[T any](ctx context.Context, n, window int, produce func(ctx context.Context, i int) (T, error), consume func(i int, result T) error) error {
	type outcome struct {
		result T
		err    error
	}
	var running Tasks
	defer running.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()

	// Piece i reports to slot i modulo the window.
	slots := make([]chan outcome, min(n, window))
	start := func(i int) {
		running.Go(func() {
			o := outcome{err: errPanicked}
			defer func() { slots[i%len(slots)] <- o }()
			o.result, o.err = produce(ctx, i)
		})
	}
	for i := range slots {
		slots[i] = make(chan outcome, 1)
		start(i)
	}
	for i := range n {
		next := <-slots[i%len(slots)]
		if next.err != nil {
			return next.err
		}
		if err := ctx.Err(); err != nil {
			return err
		}
		if i+len(slots) < n {
			start(i + len(slots))
		}
		if err := consume(i, next.result); err != nil {
			return err
		}
	}
	return nil
}
