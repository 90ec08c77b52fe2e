package coordinator

import (
	"context"
	"time"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/base/parallel"
)

// A coordinator that is absent may have been rebuilt into a catalog of its own, and those that a rebuild has given up
// may still have a leader. So while any coordinator is out, a leader speaks for tables only if most nodes follow it.
// A node follows one catalog at a time, and never returns to one from before a rebuild.

const (
	// followTimeout is how long a new leader holds calls back for the nodes to find it, before it refuses them.
	followTimeout = 2 * time.Second
	followPoll    = 5 * time.Millisecond
)

// errFewFollow has its caller try again, as it would during an election.
var errFewFollow = api.Errorf(api.Reason_REASON_NOT_LEADER, "unavailable: a coordinator is out and too few nodes follow this one, so it cannot tell "+
	"that no other catalog is in use; start the processes that `longshore nodes` shows as down, or give nodes up with `longshore recover --gone NAME`")

// authoritative is confirmed, for a call that reads or changes tables or acts on a job.
func (c *coordinator) authoritative(ctx context.Context) (*leader, error) {
	l, err := c.confirmed(ctx)
	if err != nil {
		return nil, err
	}
	for !l.followed.Load() && !c.quorum.Unanimous() {
		switch {
		case l.replaced.Load():
			return nil, errReplaced
		case l.ctx.Err() != nil:
			return nil, c.notLeader()
		case time.Since(l.began) > followTimeout || !parallel.Sleep(ctx, followPoll):
			return nil, errFewFollow
		}
	}
	return l, nil
}

// countFollowers brings followed up to date. The caller holds the lock.
func (l *leader) countFollowers() { l.followed.Store(l.view.MostFollow()) }
