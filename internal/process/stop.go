package process

import (
	"context"
	"time"
)

// These bound the steps of a clean stop. Together they stay under the ten seconds after which
// `longshore down` and most container runtimes kill a process.
const (
	// HandOverLimit is for handing leaderships to other processes.
	HandOverLimit = 5 * time.Second
	// DrainLimit is for answering the requests in progress.
	DrainLimit = 2 * time.Second
)

// BeforeStop runs one step of a clean stop, with a context that ends after limit.
func (c Config) BeforeStop(limit time.Duration, step func(context.Context)) {
	if !c.CleanStop {
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), limit)
	defer cancel()
	step(ctx)
}
