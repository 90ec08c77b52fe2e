package parallel

import (
	"context"
	"iter"

	"golang.org/x/sync/semaphore"
)

// Streams lets so many items be finished behind one that is not, and each have so many results waiting.
const itemsAhead, resultsAhead = 256, 2

// Streams is [Pipeline] for work that has any number of results, which it passes to send as they come. It works on items whose
// weights add up to at most room. It returns only after all that work has ended, but does not wait for the source.
func Streams[S, T any](ctx context.Context, source iter.Seq2[S, error], room int64, weigh func(S) int64,
	work func(ctx context.Context, item S, send func(T) error) error, consume func(item S, result T) error,
) error {
	type turn struct {
		item    S
		results chan T
		err     error // set before results is closed
	}
	var working Tasks
	defer working.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()

	unread, turns := make(chan *turn), make(chan *turn, itemsAhead)
	go func() {
		defer close(unread)
		working.relay.run(func() {
			for item, err := range source {
				if put(ctx, unread, &turn{item, make(chan T, resultsAhead), err}) != nil || err != nil {
					return
				}
			}
		})
	}()
	working.Go(func() {
		defer close(turns)
		free := semaphore.NewWeighted(room) // taken in order, so the first unfinished item never waits for a later one
		for {
			var t *turn
			select {
			case t = <-unread:
			case <-ctx.Done():
			}
			if t == nil {
				return
			} else if t.err != nil {
				close(t.results)
				_ = put(ctx, turns, t) // or else the context's error is returned
				return
			}
			weight := min(weigh(t.item), room)
			if free.Acquire(ctx, weight) != nil || put(ctx, turns, t) != nil {
				return
			}
			working.Go(func() {
				defer free.Release(weight)
				defer close(t.results)
				t.err = errPanicked
				t.err = work(ctx, t.item, func(result T) error { return put(ctx, t.results, result) })
			})
		}
	})
	for t := range turns {
		for result := range t.results {
			if err := consume(t.item, result); err != nil {
				return err
			}
		}
		if t.err != nil {
			return t.err
		}
	}
	return ctx.Err()
}

func put[T any](ctx context.Context, to chan<- T, item T) error {
	select {
	case to <- item:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
