package probe

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/longshore-db/longshore/internal/base/parallel"
)

// Nothing is counted for warmUp, while connections open and bursts pass, and then for measured.
const (
	warmUp   = 700 * time.Millisecond
	measured = 1500 * time.Millisecond
)

// speed is what a measurement found.
type speed struct {
	rate float64 // bytes a second
	cost float64 // the process's seconds of a core for each byte
}

// measure runs so many workers for a moment, or until they return after about most bytes in all.
func measure(ctx context.Context, workers int, most int64, work func(context.Context, *counter) error) (speed, error) {
	c, used := &counter{from: time.Now(), until: time.Now().Add(warmUp + measured)}, processorTime()
	limited, cancel := context.WithDeadline(ctx, c.until)
	defer cancel()
	defer time.AfterFunc(warmUp, func() { c.restart(most) }).Stop()
	group, limited := parallel.WithContext(limited)
	for range workers {
		group.Go(func() error { return work(limited, c) })
	}
	err := errors.Join(group.Wait(), ctx.Err())
	c.mu.Lock()
	defer c.mu.Unlock()
	took := min(time.Since(c.from), c.until.Sub(c.from))
	return speed{float64(c.timed) / took.Seconds(), (processorTime() - used).Seconds() / float64(max(c.bytes, 1))}, err
}

// counter counts the bytes that are written to it.
type counter struct {
	mu           sync.Mutex
	from, until  time.Time
	bytes, timed int64 // in all, and between those times
}

// restart forgets the warm-up, unless the work is already near its end.
func (c *counter) restart(most int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if now := time.Now(); c.bytes < most/4 && now.Before(c.until) {
		c.from, c.timed = now, 0
	}
}

func (c *counter) Write(p []byte) (int, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.bytes += int64(len(p)); time.Now().Before(c.until) {
		c.timed += int64(len(p))
	}
	return len(p), nil
}
