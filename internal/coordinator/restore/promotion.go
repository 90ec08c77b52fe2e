package restore

import (
	"slices"
	"time"

	"github.com/longshore-db/longshore/internal/coordinator/balance"
	"github.com/longshore-db/longshore/internal/coordinator/health"
	"github.com/longshore-db/longshore/internal/pb"
)

// The balancer keeps a standby compact and even while it follows, but its last point may have brought or emptied shards. So a promotion
// waits for the bounds, for as long as the balancer needs. Operators send clients over when it ends, so it does not wait for a change
// of the cluster's members, which can take hours. It then says how the cluster is past the bounds.
const (
	// mostCopied is the most that a promotion waits for one node to give or take: about ten seconds of a slow disk.
	mostCopied = 512 << 20
	// settleTime is how long it waits while a node is away, or the balancer can do nothing.
	settleTime = 10 * time.Second
)

// PromotionWaits reports whether a standby whose tables serve is to wait, and how the cluster is past the bounds, if it is.
// stuck says that the last census found nothing that the balancer can do for the job.
func PromotionWaits(v *health.View, job *pb.JobRecord, stuck bool) (breach string, wait bool) {
	breach, copied := balance.Breach(v)
	early, whole := v.Now.Sub(time.UnixMilli(job.LoadedMs)) <= settleTime, len(v.Absent()) == 0
	if breach == "" { // a load's shards count only once they have all their copies
		return "", early && whole && slices.ContainsFunc(v.Loads(job), func(load *pb.JobRecord) bool { return load.State == pb.JobRecord_RUNNING })
	}
	return breach, copied <= mostCopied && (early || whole && !stuck)
}

// settlingPromotions returns a job that owns no shard for each promotion whose tables are open. Some moves, splits and merges are made only for a job.
func settlingPromotions(v *health.View) (jobs []*pb.JobRecord) {
	for _, job := range v.RunningStandbys() {
		if job.Following.Stage == pb.Following_DONE {
			jobs = append(jobs, &pb.JobRecord{Number: job.Number, LoadedMs: job.LoadedMs})
		}
	}
	return jobs
}
