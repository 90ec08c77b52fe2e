package parallel

import (
	"context"
	"errors"
	"iter"
	"sync/atomic"
	"testing"
)

func TestAPipelineKeepsOrderAndItsWindowUpToTheFirstError(t *testing.T) {
	const window, failing = 4, 100
	for _, stage := range []string{"source", "convert", "consume"} {
		failure := errors.New(stage)
		failAt := func(at string, i int) error {
			if at == stage && i == failing {
				return failure
			}
			return nil
		}
		var read atomic.Int64
		source := func(ctx context.Context) iter.Seq2[int, error] {
			return func(yield func(int, error) bool) {
				for i := 0; ctx.Err() == nil; i++ {
					if read.Add(1); !yield(i, failAt("source", i)) {
						return
					}
				}
			}
		}
		consumed := 0
		err := Pipeline(t.Context(), window, source, func(i int) (int, error) { return i, failAt("convert", i) }, func(i int) error {
			if ahead := int(read.Load()) - i; i != consumed || ahead > window {
				t.Errorf("%s: item %d came in place %d, with %d read ahead", stage, i, consumed, ahead)
			}
			err := failAt("consume", i)
			if err == nil {
				consumed++
			}
			return err
		})
		if !errors.Is(err, failure) || consumed != failing {
			t.Errorf("%s: %d items, then %v", stage, consumed, err)
		}
	}
}
