package restores

import (
	"context"
	"time"

	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/coordinator/health"
	"github.com/longshore-db/longshore/internal/coordinator/restore"
	"github.com/longshore-db/longshore/internal/pb"
)

// openingPoll is how often a promotion whose tables are open looks whether it may end.
const openingPoll = 50 * time.Millisecond

// finish ends a standby whose tables are open, once they all serve and the cluster has settled. Its wait is part of the outage,
// so it does not back off as failed steps do.
func (f *follower) finish(ctx context.Context) error {
	if err := f.Informed(ctx); err != nil {
		return err
	}
	for ctx.Err() == nil {
		var more, settling, stuck bool
		var unserved, breach string
		f.note(func(*restore.StandbyNotes) { stuck = f.stuck })
		f.Update(func(v *health.View) {
			if more = v.Classify(health.PieceShards); !more {
				if unserved = restore.Unserved(v, f.job); unserved == "" {
					breach, settling = restore.PromotionWaits(v, f.job, stuck)
				}
				settling = settling || f.job.Request.Replace && len(v.Unaware()) > 0 // of the end of a freeze
			}
		})
		if more {
			continue
		} else if unserved == "" && !settling {
			return f.advance(&pb.StepStandby{Step: &pb.StepStandby_Succeed{Succeed: true}, PastBounds: breach})
		}
		f.note(func(n *restore.StandbyNotes) { n.Trouble, n.Breach = unserved, breach })
		parallel.Sleep(ctx, openingPoll)
	}
	return ctx.Err()
}
