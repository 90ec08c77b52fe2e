package restore

import (
	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/coordinator/catalog"
	"github.com/longshore-db/longshore/internal/coordinator/health"
	"github.com/longshore-db/longshore/internal/pb"
)

// Orders returns what every node should know of the jobs that need their backups. A job has
// no order until it has shards.
func Orders(v *health.View) (orders []*pb.JobOrder) {
	for _, job := range append(v.Running(), v.CancelledWithLate()...) {
		if !catalog.Begun(job) {
			continue
		}
		r, urls := job.Request, job.URLs()
		source := r.Source
		if r.VerifyOnly {
			source = api.Source_SOURCE_STORE // its replicas have no peers
		}
		orders = append(orders, &pb.JobOrder{
			Job: job.Number, Url: urls[0], Mirrors: urls[1:], Digest: job.Digest, Point: job.Point, Source: source, Policy: r.Policy,
			Paused: !v.Active(job), RateLimit: job.RateLimit, Emergency: r.Emergency, Prefer: job.Prefer, Sharing: v.Flow(job.Number).Sharing(),
			ReadBack: r.Policy.GetVerifyAtEnd() && catalog.Planned(job) && (v.Flow(job.Number).Left == 0 || job.BytesSealed > 0),
			// Under a rate limit, a node that waited would waste its part.
			FirstPending: job.RateLimit == 0 && v.FirstPending(job.Number),
		})
		if order := orders[len(orders)-1]; job.State == pb.JobRecord_CANCELLED {
			order.Cancelled, order.Paused = true, false
		}
	}
	return orders
}

// Share returns a node's part of a job's rate limit. Parts follow the bytes left
// to read from the store, so they add up to the limit and the nodes finish together.
func Share(v *health.View, order *pb.JobOrder, node string) int64 {
	if order.RateLimit == 0 {
		return 0
	}
	status, flow := v.Status(node), v.Flow(order.Job)
	part, whole := status.StoreLeft(order.Job), flow.StoreLeft
	if (order.Paused || order.Cancelled) && flow.RescueLeft > 0 { // such a job reads nothing else
		part, whole = status.RescueLeft(order.Job), flow.RescueLeft
	} else if whole == 0 {
		part, whole = status.Left[order.Job], max(1, flow.Left)
	}
	return max(1, int64(float64(order.RateLimit)*min(1, float64(part)/float64(whole))))
}
