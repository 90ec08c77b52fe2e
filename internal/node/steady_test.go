package node

import (
	"slices"
	"testing"
	"time"

	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/node/meter"
	"github.com/longshore-db/longshore/internal/pb"
)

func TestAShardIsMeasuredLessOftenWhileItsSizeIsSteady(t *testing.T) {
	r, put := loneReplica(t)
	var delays []time.Duration
	write := func(count int) {
		put(count, 10<<10, 0)
		if err := r.measure(&pb.Shard{}); err != nil {
			t.Fatal(err)
		}
		r.sizes.quarter = r.sizes.known.Logical / 4
		delays = append(delays, r.sizes.delayLocked(r.sizes.known.Logical)/time.Second)
	}
	for _, count := range []int{100, 1, 1, 1, 1, 1, 20, 1} {
		write(count)
	}
	if want := []time.Duration{2, 4, 8, 16, 32, 32, 2, 4}; !slices.Equal(delays, want) {
		t.Errorf("the delays are %d s, want %d", delays, want)
	}
	if r.sizes.wrote(int(r.sizes.quarter)); r.sizes.delayLocked(r.sizes.known.Logical) != measureDelay {
		t.Error("a shard that has grown by a quarter waits as if it were steady")
	}
}

func TestABusyShardIsNotSearchedWhileItIsTooSmallToSplit(t *testing.T) {
	r, put := loneReplica(t)
	put(150, 10<<10, 0)
	if err := r.measure(&pb.Shard{}); err != nil {
		t.Fatal(err)
	}
	if key, err := r.fairEdge(meter.Edges{keys.Encode(1, []byte("000075"))}); key != nil || err != nil || !r.sizes.tooSmallToSplit() {
		t.Errorf("1.5 MB are searched, or split at %q: %v", key, err)
	}
	if r.sizes.wrote(1 << 20); r.sizes.tooSmallToSplit() {
		t.Error("2.5 MB are not searched")
	}
}
