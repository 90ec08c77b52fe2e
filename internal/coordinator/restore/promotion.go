package restore

import (
	"slices"
	"time"

	"github.com/longshore-db/longshore/internal/coordinator/balance"
	"github.com/longshore-db/longshore/internal/coordinator/health"
	"github.com/longshore-db/longshore/internal/pb"
)

// settleTime is how long after its tables have opened a promotion may wait for merges and moves. Operators wait for it before
// they send clients over, so it must not wait for copies of much data, as after a node has been added.
const settleTime = 10 * time.Second

// PromotionSettles reports whether a standby whose tables serve should wait for the cluster to be compact and even. The balancer
// keeps it so while it follows, but the last point may have brought or emptied some shards. With a node away, waiting would not help.
func PromotionSettles(v *health.View, job *pb.JobRecord) bool {
	if !maySettle(v, job) {
		return false
	}
	return slices.ContainsFunc(v.Loads(job), func(load *pb.JobRecord) bool { return load.State == pb.JobRecord_RUNNING }) || !balance.WithinBounds(v)
}

func maySettle(v *health.View, job *pb.JobRecord) bool {
	return job.Following.Stage == pb.Following_DONE && v.Now.Sub(time.UnixMilli(job.LoadedMs)) <= settleTime && len(v.Absent()) == 0
}

// settlingPromotions returns a job that owns no shard for each promotion that may wait. Some moves, splits and merges are made only for a job.
func settlingPromotions(v *health.View) (jobs []*pb.JobRecord) {
	for _, job := range v.RunningStandbys() {
		if maySettle(v, job) {
			jobs = append(jobs, &pb.JobRecord{Number: job.Number, LoadedMs: job.LoadedMs})
		}
	}
	return jobs
}
