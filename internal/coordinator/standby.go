package coordinator

import (
	"context"

	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/coordinator/health"
)

// standBy begins the view with which this coordinator would take over. The caller holds the lock.
func (c *coordinator) standBy() {
	c.standby = health.NewStandby(c.catalog)
	c.catalog.Watch(c.standby)
	c.standbyBegun.Send()
}

// completeStandbys completes each standby as it is begun, until ctx ends.
func (c *coordinator) completeStandbys(ctx context.Context) {
	for {
		select {
		case <-c.standbyBegun:
			c.completeStandby(ctx)
		case <-ctx.Done():
			return
		}
	}
}

// completeStandby has the standby, if there is one, take in the rest of the shards. It takes the lock for each piece.
func (c *coordinator) completeStandby(ctx context.Context) {
	for more := true; more && ctx.Err() == nil; {
		parallel.Locked(&c.mu, func() { more = c.standby != nil && c.standby.Scan() })
	}
}
