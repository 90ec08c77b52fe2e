package restores

import (
	"context"
	"time"

	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/coordinator/catalog"
	"github.com/longshore-db/longshore/internal/coordinator/health"
	"github.com/longshore-db/longshore/internal/coordinator/restore"
)

const (
	// openingPoll is how often a promotion looks whether it may go on.
	openingPoll = 50 * time.Millisecond
	// unfreezeWait is how long a failback waits for nodes to store the end of the freeze. One that has not heard of it has clients try again.
	unfreezeWait = 5 * time.Second
)

// inspect calls look once every shard has been classified, with the view's lock held.
func (f *follower) inspect(ctx context.Context, look func(*health.View)) error {
	if err := f.Informed(ctx); err != nil {
		return err
	}
	for more := true; more && ctx.Err() == nil; {
		f.Update(func(v *health.View) {
			if more = v.Classify(health.PieceShards); !more {
				look(v)
			}
		})
	}
	return ctx.Err()
}

// awaitServing returns once all of a standby's shards can serve. A shard that cannot may have to be recovered from an
// old copy, which only a table that is still hidden can make up for.
func (f *follower) awaitServing(ctx context.Context) error {
	for {
		var unserved string
		if err := f.inspect(ctx, func(v *health.View) { unserved = restore.Unserved(v, f.job) }); err != nil || unserved == "" {
			return err
		}
		f.note(func(n *restore.StandbyNotes) {
			n.Trouble = unserved + "; its tables stay hidden until that is mended, unless it is promoted with --now --force"
		})
		parallel.Sleep(ctx, openingPoll)
	}
}

// finish ends a standby whose tables are open, once they all serve and the cluster has settled. Its wait is part of the outage,
// so it does not back off as failed steps do.
func (f *follower) finish(ctx context.Context) error {
	for began := time.Now(); ; {
		var settling, stuck bool
		var unserved, breach string
		f.note(func(*restore.StandbyNotes) { stuck = f.stuck })
		err := f.inspect(ctx, func(v *health.View) {
			if unserved = restore.Unserved(v, f.job); unserved != "" {
				unserved = "its tables are open, but " + unserved
			} else {
				breach, settling = restore.PromotionWaits(v, f.job, stuck)
			}
			settling = settling || f.job.Request.Replace && time.Since(began) < unfreezeWait && len(v.Unaware()) > 0
		})
		if err != nil {
			return err
		} else if unserved == "" && !settling {
			behind := f.nodesBehind(ctx)
			if ctx.Err() != nil {
				return ctx.Err()
			}
			return f.advance(catalog.SucceedStandby(f.Versions.InUse(), breach, behind))
		}
		f.note(func(n *restore.StandbyNotes) { n.Trouble, n.Breach = unserved, breach })
		parallel.Sleep(ctx, openingPoll)
	}
}
