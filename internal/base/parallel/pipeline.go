package parallel

import (
	"cmp"
	"context"
	"iter"
)

// Pipeline is Ordered for a sequence of unknown length. It reads the source ahead, converts up to window items
// concurrently, and calls consume with each result, in order, on the caller's goroutine. It returns the first
// error in that order, and only after the source and every conversion have ended. The source must end with its context.
func Pipeline[S, T any](ctx context.Context, window int, source func(context.Context) iter.Seq2[S, error], convert func(S) (T, error), consume func(T) error) error {
	var reading Tasks
	defer reading.Wait()
	ctx, cancel := context.WithCancel(ctx)
	window = max(window, 1)
	results, room := make(chan func() (T, error), window), make(chan struct{}, window-1)
	defer func() {
		cancel()
		for wait := range results { // only a panic leaves any
			_ = Catch(func() { _, _ = wait() })
			<-room
		}
	}()
	reading.Go(func() {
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
	})
	var first error
	take := func(wait func() (T, error)) {
		defer func() { <-room }()
		result, err := wait()
		if first = cmp.Or(first, err); first == nil {
			first = consume(result)
		}
		if first != nil {
			cancel()
		}
	}
	for wait := range results {
		take(wait)
	}
	return first
}

// Start calls f in the background, and returns a function that waits for its results, and panics if f did.
func Start[T any](f func() (T, error)) (wait func() (T, error)) {
	var (
		running Tasks
		result  T
		err     error
	)
	running.Go(func() { result, err = f() })
	return func() (T, error) {
		running.Wait()
		return result, err
	}
}
