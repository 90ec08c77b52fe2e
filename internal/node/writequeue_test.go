package node

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// A slowLog commits 1 MB a second, in order.
type slowLog struct {
	writeQueue
	free  atomic.Int64 // when it will have committed all, in Unix nanoseconds
	stood atomic.Bool
}

func (l *slowLog) write(ctx context.Context, table uint64, bytes int64) (time.Duration, error) {
	began := time.Now()
	leave, err := l.enter(ctx, table, bytes, func() bool { l.stood.Store(true); return true })
	if err == nil {
		l.mu.Lock()
		done := max(l.free.Load(), time.Now().UnixNano()) + bytes*1000
		l.free.Store(done)
		l.mu.Unlock()
		time.Sleep(time.Until(time.Unix(0, done)))
		leave(true)
	}
	return time.Since(began), err
}

func TestOneTablesFloodOfWritesHoldsUpNoOtherTable(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var l slowLog
		var writes sync.WaitGroup
		var committed, refusedLate atomic.Int64
		for i := range 1500 { // five times what the log takes, for 15 s
			writes.Go(func() {
				switch took, err := l.write(t.Context(), 1, 50e3); {
				case took > maxQueueWait+time.Second:
					t.Errorf("a write ended with %v after %v", err, took)
				case err == nil:
					committed.Add(1)
				case !errors.Is(err, errOverloaded):
					t.Error(err)
				case took > 0:
					refusedLate.Add(1)
				}
			})
			if time.Sleep(10 * time.Millisecond); i%50 == 0 {
				writes.Go(func() {
					if took, err := l.write(t.Context(), 2, 100); err != nil || took > 500*time.Millisecond {
						t.Errorf("the other table's write ended with %v after %v", err, took)
					}
				})
			}
		}
		if writes.Wait(); committed.Load() < 15*20 || refusedLate.Load() > 100 || !l.stood.Load() || len(l.tables) > 0 {
			t.Errorf("%d writes were committed and %d refused after a wait; the queue stood: %v, and has %d tables", committed.Load(), refusedLate.Load(), l.stood.Load(), len(l.tables))
		}
	})
}

func TestAWriteThatGetsNoTurnIsRefusedBeforeItsDeadline(t *testing.T) {
	for name, c := range map[string]struct {
		timeout, want time.Duration
		mayWait       bool
	}{
		"a long timeout":  {time.Minute, maxQueueWait, true},
		"a short timeout": {2 * time.Second, time.Second, true},
		"no room to wait": {time.Minute, standingWait, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			var q writeQueue
			stuck, _ := q.enter(t.Context(), 1, 1<<20, nil)
			ctx, cancel := context.WithTimeout(t.Context(), c.timeout)
			defer cancel()
			began := time.Now()
			if _, err := q.enter(ctx, 1, 1, func() bool { return c.mayWait }); !errors.Is(err, errOverloaded) || time.Since(began) != c.want {
				t.Errorf("with %s, it gave %v after %v", name, err, time.Since(began))
			}
			stuck(false)
			if _, err := q.enter(ctx, 1, 1, nil); err != nil {
				t.Errorf("once the log was empty: %v", err)
			}
		})
	}
}
