package patch

import (
	"slices"
	"testing"
	"time"

	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/node/shard"
)

func TestAStrideFollowsTheRateAndNotTheLatency(t *testing.T) {
	for name, c := range map[string]struct {
		latency     time.Duration
		rate        float64
		least, most int
	}{
		"fast":       {time.Millisecond, 100e6, windowBytes, windowBytes},
		"slow link":  {time.Millisecond, 30e3, firstStride / 2, firstStride},
		"slow syncs": {4 * time.Second, 100e6, windowBytes, windowBytes},
	} {
		var s stride
		for range 20 {
			s.learn(s.bytes(), c.latency+time.Duration(float64(s.bytes())/c.rate*float64(time.Second)), false)
		}
		if s.bytes() < c.least || s.bytes() > c.most {
			t.Errorf("%s: the stride is %d", name, s.bytes())
		}
	}
}

func TestAStrideDividesBatchesAndKeepsEveryWrite(t *testing.T) {
	var left []pending
	var want, got []byte
	for _, sizes := range [][]int{{40, 20, 20}, {100}, {1, 1}, {62}, {1}} {
		var batch shard.Batch
		for _, size := range sizes {
			want = append(want, byte(len(want)))
			batch.Writes = append(batch.Writes, keys.Write{Key: []byte{byte(len(want) - 1)}, Value: make([]byte, size<<10-1)})
		}
		left = append(left, pending{Batch: batch})
	}
	for s := new(stride); len(left) > 0; {
		sent, rest, size := s.take(left)
		before := len(got)
		for _, p := range sent {
			for _, w := range p.Writes {
				got = append(got, w.Key[0])
			}
		}
		if count := len(got) - before; count == 0 || count > 1 && size > firstStride {
			t.Fatalf("a try has %d writes of %d bytes", count, size)
		}
		left = rest
	}
	if !slices.Equal(got, want) {
		t.Errorf("the writes are %v", got)
	}
}
