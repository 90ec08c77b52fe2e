package balance

import (
	"github.com/longshore-db/longshore/internal/coordinator/health"
	"github.com/longshore-db/longshore/internal/pb"
)

// tracesAtOnce bounds the shards that one round gives an order.
const tracesAtOnce = 16

// Trace takes the next step in having the shards of an earlier release store which tables they have, so that a rebuilt
// catalog finds the empty ones. It goes in key order, and waits for a shard that is not healthy.
// It waits for no job, which may be paused for ever, but comes back to the shards that a job had yet to publish.
func Trace(v *health.View) []*pb.Command {
	if v.RetraceDue() {
		return []*pb.Command{{Kind: &pb.Command_BeginTracing{BeginTracing: true}}}
	}
	untraced, left := v.Untraced()
	if !left {
		return nil
	}
	end, count := untraced.End, 0
	for s := range v.ShardsIn(untraced) {
		if count == tracesAtOnce || s.Published && !v.Healthy(s) && !v.Lost(s) {
			if end = s.Start; count == 0 {
				return nil
			}
			break
		}
		count++
	}
	return []*pb.Command{{Kind: &pb.Command_TraceBefore{TraceBefore: end}}}
}
