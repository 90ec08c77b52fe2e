package parallel_test

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/longshore-db/longshore/internal/base/parallel"
)

func TestResultsComeInOrderWithinTheWindow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const n, window = 100, 8
		var started atomic.Int64
		consumed := 0
		err := parallel.Ordered(t.Context(), n, window, func(_ context.Context, i int) (int, error) {
			started.Add(1)
			time.Sleep(time.Duration(i * 7 % 11))
			return i * i, nil
		}, func(i, square int) error {
			synctest.Wait()
			if ahead := int(started.Load()) - i - 1; i != consumed || square != i*i || ahead != min(window, n-i-1) {
				t.Errorf("call %d got %d and %d, with %d ahead", consumed, i, square, ahead)
			}
			consumed++
			return nil
		})
		if err != nil || consumed != n {
			t.Errorf("consumed %d: %v", consumed, err)
		}
	})
}

func TestAFailureStopsAndAwaitsTheRest(t *testing.T) {
	failure := errors.New("piece 0 failed")
	var ended atomic.Int64
	err := parallel.Ordered(t.Context(), 100, 4, func(ctx context.Context, i int) (int, error) {
		defer ended.Add(1)
		if i == 0 {
			return 0, failure
		}
		<-ctx.Done()
		return 0, ctx.Err()
	}, func(int, int) error { return errors.New("consumed a failed piece") })
	if !errors.Is(err, failure) || ended.Load() != 4 {
		t.Errorf("got %v with %d pieces ended", err, ended.Load())
	}
}
