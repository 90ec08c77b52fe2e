package upload

import (
	"context"
	"sync"
	"time"

	"github.com/longshore-db/longshore/internal/pace"
)

// yieldEvery is how often the rate that clients leave is reconsidered.
const yieldEvery = 250 * time.Millisecond

// clients holds all of a node's copies back while they make client requests wait, as a restore's downloads are.
type clients struct {
	pacer *pacer

	mu    sync.Mutex
	yield pace.Yield
	since time.Time // the last tick; long ago if nothing is being copied
	bytes int64     // since then
	rate  float64   // recent bytes a second
}

func newClients() *clients {
	c := &clients{pacer: newPacer()}
	c.pacer.set(false, 0)
	return c
}

// ObserveClient notes how long a client's request took on this node.
func (s *Server) ObserveClient(latency time.Duration) {
	c := s.clients
	c.mu.Lock()
	defer c.mu.Unlock()
	c.yield.Observe(latency, c.copying(time.Now()))
}

func (c *clients) copying(now time.Time) bool { return now.Sub(c.since) < 4*yieldEvery }

// wait returns once clients leave room for n more bytes.
func (c *clients) wait(ctx context.Context, n int) error {
	c.count(n, time.Now())
	return c.pacer.wait(ctx, n)
}

func (c *clients) count(n int, now time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.bytes += int64(n)
	switch dt := now.Sub(c.since); {
	case !c.copying(now):
		c.yield.Rest()
	case dt >= yieldEvery:
		c.rate = pace.Smooth(c.rate, float64(c.bytes)/dt.Seconds(), dt, time.Second)
		c.yield.Tick(dt, c.rate)
	default:
		return
	}
	c.since, c.bytes = now, 0
	c.pacer.set(false, int64(c.yield.Rate()))
}
