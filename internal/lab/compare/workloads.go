package compare

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
)

// A workload's run returns how much it did. That, per second, is its rate.
type workload struct {
	name, unit string
	prepare    func(context.Context) error // if not nil, it comes first and is not timed
	run        func(context.Context) (float64, error)
}

func workloads(s store, data dataset, length time.Duration) []workload {
	const largeCallers, largeSize = 8, 1 << 20
	// The large values add up to half of the load. Each is a different window on the same random bytes.
	count := int(data.bytes/2/largeSize) + 1
	noise := make([]byte, largeSize+count)
	_, _ = rand.NewChaCha8([32]byte{}).Read(noise) // never fails
	largeKey := func(i int) []byte { return fmt.Appendf(nil, "large/%06d", i) }
	return []workload{
		{name: "load", unit: "MB/s", run: func(ctx context.Context) (float64, error) { return float64(data.bytes) / 1e6, s.load(ctx, data) }},
		{name: "ycsb-c", unit: "calls/s", run: func(ctx context.Context) (float64, error) { return ycsb(ctx, s, data, length, 0) }},
		{name: "ycsb-a", unit: "calls/s", run: func(ctx context.Context) (float64, error) { return ycsb(ctx, s, data, length, 0.5) }},
		{name: "put-1MiB", unit: "calls/s", run: func(ctx context.Context) (float64, error) {
			return float64(count), each(ctx, count, largeCallers, func(ctx context.Context, i int) error {
				return s.put(ctx, largeKey(i), noise[i:i+largeSize])
			})
		}},
		{name: "get-1MiB", unit: "calls/s", run: func(ctx context.Context) (float64, error) {
			return float64(count), each(ctx, count, largeCallers, func(ctx context.Context, i int) error {
				return expect(ctx, s, largeKey(i), noise[i:i+largeSize])
			})
		}},
	}
}

// each calls f for 0 to n-1, from so many callers at once.
func each(ctx context.Context, n, callers int, f func(context.Context, int) error) error {
	group, running := errgroup.WithContext(ctx)
	group.SetLimit(callers)
	for i := 0; i < n && running.Err() == nil; i++ {
		group.Go(func() error { return f(running, i) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return ctx.Err()
}

// ycsb gets and updates keys of a scattered Zipf distribution. An update puts the loaded value with a new ending.
func ycsb(ctx context.Context, s store, data dataset, length time.Duration, updates float64) (float64, error) {
	const callers, skew, scatter = 64, 1.01, 2654435761
	var calls atomic.Int64
	end := time.Now().Add(length)
	err := each(ctx, callers, callers, func(ctx context.Context, _ int) (err error) {
		zipf := rand.NewZipf(rand.New(rand.NewPCG(rand.Uint64(), 0)), skew, 1, uint64(data.pairs-1))
		for ; err == nil && time.Now().Before(end); calls.Add(1) {
			if i := int(zipf.Uint64() * scatter % uint64(data.pairs)); rand.Float64() < updates {
				err = s.put(ctx, data.key(i), fmt.Appendf(nil, "%s %x", data.value(i), rand.Uint64()))
			} else {
				err = expect(ctx, s, data.key(i), data.value(i))
			}
		}
		return err
	})
	return float64(calls.Load()), err
}

func expect(ctx context.Context, s store, key, beginning []byte) error {
	value, err := s.get(ctx, key)
	if err == nil && !bytes.HasPrefix(value, beginning) {
		return fmt.Errorf("wrong value for %s: %.40q", key, value)
	}
	return err
}
