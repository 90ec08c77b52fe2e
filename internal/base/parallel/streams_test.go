package parallel

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestStreamsKeepTheirOrderAndTheirRoomUpToAnError(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const room, results, failing = 5, 4, 20
		broken := errors.New("broken")
		source := func(yield func(int, error) bool) {
			for i := 0; yield(i, nil); i++ {
			}
		}
		var weight atomic.Int64
		var got, want []int
		weigh := func(item int) int64 { return int64(item%7 + 1) }
		err := Streams(t.Context(), source, room, weigh, func(_ context.Context, item int, send func(int) error) error {
			if weight.Add(min(weigh(item), room)) > room {
				t.Errorf("item %d exceeds the room", item)
			}
			defer weight.Add(-min(weigh(item), room))
			for i := range results {
				time.Sleep(time.Duration(7-item%7) * time.Second)
				if err := send(item*results + i); err != nil {
					return err
				}
			}
			return map[int]error{failing: broken}[item]
		}, func(_, result int) error {
			got, want = append(got, result), append(want, len(want))
			return nil
		})
		if !errors.Is(err, broken) || !slices.Equal(got, want) || len(got) != (failing+1)*results || weight.Load() != 0 {
			t.Errorf("it ended with %v and a weight of %d, after %v", err, weight.Load(), got)
		}
	})
}
