package ui

import (
	"context"
	"errors"
	"sync"
	"time"

	grpcstatus "google.golang.org/grpc/status"
)

const (
	// leastRest is the shortest pause between two readings of one thing.
	leastRest = 800 * time.Millisecond
	// restFactor keeps the coordinator's work for a large listing to about a tenth of the time.
	restFactor = 9
	maxRest    = time.Minute
	// patience is how much longer than the last one a reading may take, before that one is stale.
	patience = 3 * time.Second
)

// cached is the last reading of something in the cluster. Asking never waits for the cluster, and
// any number of pages cost it the same as one.
type cached[T any] struct {
	ctx  context.Context
	read func(context.Context) (T, error)

	mu      sync.Mutex
	last    reading[T]
	at, due time.Time
	began   time.Time     // the latest try
	cost    time.Duration // of the last reading that succeeded
	busy    bool
}

// reading is a value and how far to trust it.
type reading[T any] struct {
	Value T       `json:"value"` // nil until a reading has succeeded
	Age   float64 `json:"age"`   // of Value, in seconds
	Error string  `json:"error"` // of the latest try
	Stale bool    `json:"stale"` // the latest try has failed, or its successor is overdue
	// Asking says that it is stale only because nobody had asked for a while, and that its successor is not late yet.
	Asking bool `json:"asking"`
}

func newCached[T any](ctx context.Context, read func(context.Context) (T, error)) *cached[T] {
	return &cached[T]{ctx: ctx, read: read, at: time.Now(), due: time.Now()}
}

// get returns the last reading, and starts the next if it is due.
func (c *cached[T]) get() reading[T] {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.busy && !time.Now().Before(c.due) {
		c.busy, c.began = true, time.Now()
		go c.refresh()
	}
	c.last.Age = time.Since(c.at).Seconds()
	c.last.Stale = c.last.Error != "" || time.Since(c.due) > c.cost+patience
	c.last.Asking = c.last.Stale && c.last.Error == "" && time.Since(c.began) <= c.cost+patience
	return c.last
}

func (c *cached[T]) refresh() {
	value, err := c.read(c.ctx)
	c.mu.Lock()
	defer c.mu.Unlock()
	rest := leastRest
	switch {
	case errors.Is(err, ErrUnconfirmed):
		c.last, c.at = reading[T]{Value: value, Error: err.Error()}, time.Now()
	case err != nil:
		c.last.Error = grpcstatus.Convert(err).Message()
	default:
		c.last, c.at = reading[T]{Value: value}, time.Now()
		// The same call may be slow once because of an election, which is no reason to rest.
		cost := time.Since(c.began)
		rest, c.cost = min(max(rest, restFactor*min(cost, c.cost)), maxRest), cost
	}
	c.busy, c.due = false, time.Now().Add(rest)
}

// keepFresh reads whenever a reading is due, until the context ends.
func (c *cached[T]) keepFresh() {
	for c.ctx.Err() == nil {
		c.get()
		time.Sleep(leastRest / 4)
	}
}
