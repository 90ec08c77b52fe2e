package whole_test

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/transport/rpc"
	"github.com/longshore-db/longshore/test/whole"
)

// traffic is requests that go on in the background.
type traffic struct {
	stop func()

	mu     sync.Mutex
	took   []time.Duration
	failed error
}

// startTraffic has each worker make one request after another, at most one in each interval.
func startTraffic(w *whole.World, workers int, interval time.Duration, request func(ctx context.Context, worker int) error) *traffic {
	var running sync.WaitGroup
	stopping, stop := context.WithCancel(w.Context())
	t := &traffic{stop: func() { stop(); running.Wait() }}
	for worker := range workers {
		running.Go(func() {
			for time.Sleep(interval * time.Duration(worker) / time.Duration(workers)); stopping.Err() == nil; {
				began := time.Now()
				err := request(w.Context(), worker)
				t.mu.Lock()
				if t.took = append(t.took, time.Since(began)); err != nil {
					t.failed = err
				}
				t.mu.Unlock()
				time.Sleep(interval - time.Since(began))
			}
		})
	}
	return t
}

// watch returns how many requests end in a span of time, and their 99th percentile.
func (t *traffic) watch(span time.Duration) (count int, p99 time.Duration) {
	t.mu.Lock()
	t.took = nil
	t.mu.Unlock()
	time.Sleep(span)
	t.mu.Lock()
	defer t.mu.Unlock()
	if len(t.took) == 0 {
		return 0, span
	}
	slices.Sort(t.took)
	return len(t.took), t.took[len(t.took)*99/100]
}

// end stops the requests, and returns the error of one that has failed.
func (t *traffic) end() error {
	t.stop()
	return t.failed
}

func listShards(c *whole.Cluster) (shards []*api.Shard) {
	stream, err := c.Admin.ListShards(c.Context(), new(api.ListShardsRequest))
	c.Must(err)
	c.Must(rpc.Receive(stream, func(page *api.ListShardsResponse) { shards = append(shards, page.Shards...) }))
	return shards
}
