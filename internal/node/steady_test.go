package node

import (
	"log/slog"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/node/meter"
	"github.com/longshore-db/longshore/internal/node/shard"
	"github.com/longshore-db/longshore/internal/pb"
)

func TestAShardIsMeasuredLessOftenWhileItsSizeIsSteady(t *testing.T) {
	r, put := loneReplica(t)
	delayAfter := func(written int64) (delay time.Duration) {
		synctest.Test(t, func(*testing.T) { // whose clock stands still
			r.sizes.written, r.sizes.since = written, time.Now()
			_, _, delay = r.n.weigh(r, &pb.Shard{})
		})
		return delay
	}
	var delays []time.Duration
	write := func(count int) {
		put(count, 10<<10, 0)
		if err := r.measure(&pb.Shard{}); err != nil {
			t.Fatal(err)
		}
		delays = append(delays, delayAfter(1)/time.Second)
	}
	for _, count := range []int{100, 1, 1, 1, 1, 1, 20, 1} {
		write(count)
	}
	if want := []time.Duration{2, 4, 8, 16, 32, 32, 2, 4}; !slices.Equal(delays, want) {
		t.Errorf("the delays are %d s, want %d", delays, want)
	}
	if delayAfter(r.sizes.known.Logical/4) != measureDelay {
		t.Error("a shard that has grown by a quarter waits as if it were steady")
	}
}

func TestABusyShardIsNotSearchedWhileItIsTooSmallToSplit(t *testing.T) {
	r, put := loneReplica(t)
	put(150, 10<<10, 0)
	if err := r.measure(&pb.Shard{}); err != nil {
		t.Fatal(err)
	}
	n := r.n
	r.state.Store(&shard.State{Span: keys.TableSpan(1)})
	n.replicas, n.holders, n.scales, n.log = map[uint64][]*replica{0: {r}}, holders{r}, newScales(), slog.New(slog.DiscardHandler)
	middle := keys.Encode(1, []byte("000075"))
	searched := func() bool {
		n.loadEdge(&pb.ShardLoad{Rates: &pb.Rates{Load: leastLoadToSplit}}, meter.Edges{middle})
		n.tasks.Wait()
		return r.edge.Load() != nil
	}
	if key, err := r.fairEdge(meter.Edges{middle}); key != nil || err != nil || searched() {
		t.Errorf("1.5 MB are searched, or split at %q: %v", key, err)
	}
	if r.sizes.wrote(1 << 20); !searched() {
		t.Error("2.5 MB are not searched")
	}
}
