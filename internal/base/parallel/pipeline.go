package parallel

import (
	"cmp"
	"context"
	"iter"
	"sync"
)

// Pipeline is Ordered for a sequence of unknown length. It reads the source ahead, converts up to window items
// concurrently, and calls consume with each result, in order, on the caller's goroutine. It returns the first
// error in that order, and only after the source and every conversion have ended. The source must end with its context.
func Pipeline[S, T any](ctx context.Context, window int, source func(context.Context) iter.Seq2[S, error], convert func(S) (T, error), consume func(T) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	window = max(window, 1)
	results, room := make(chan func() (T, error), window), make(chan struct{}, window-1)
	go func() {
		defer close(results)
		for item, err := range source(ctx) {
			results <- Start(func() (none T, _ error) {
				if err != nil {
					return none, err
				}
				return convert(item)
			})
			if room <- struct{}{}; err != nil {
				return
			}
		}
	}()
	var first error
	for wait := range results {
		result, err := wait()
		if first = cmp.Or(first, err); first == nil {
			first = consume(result)
		}
		if first != nil {
			cancel()
		}
		<-room
	}
	return first
}

// Start calls f in the background, and returns a function that waits for its results.
func Start[T any](f func() (T, error)) (wait func() (T, error)) {
	wait = sync.OnceValues(f)
	go func() { _, _ = wait() }()
	return wait
}
