package health

import (
	"google.golang.org/protobuf/proto"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/pb"
)

// Nodes count a job's traffic from the start of their processes, and the catalog has the total as of
// the last seal. A new leader starts from that total, so as not to lose what restarted nodes have
// forgotten, and takes off it whatever the nodes still remember. If any has restarted, the traffic
// between that seal and the first reports goes uncounted.

func (v *View) inheritTraffic(job *pb.JobRecord) {
	if job.Traffic != nil {
		v.flow(job.Number).Traffic, v.inherited[job.Number] = proto.CloneOf(job.Traffic), proto.CloneOf(job.Traffic)
	}
}

// discountTraffic keeps a node's first report on a job from being counted twice.
func (v *View) discountTraffic(n *Status, reports []*pb.JobReport) {
	for _, r := range reports {
		if v.inherited[r.Job] == nil || r.Traffic == nil || n.Jobs[r.Job] != nil {
			continue
		}
		inherited, total := counters(v.inherited[r.Job]), counters(v.flow(r.Job).Traffic)
		for i, reported := range counters(r.Traffic) {
			both := min(*reported, *inherited[i])
			*inherited[i] -= both
			*total[i] -= both
		}
	}
}

func counters(t *api.Traffic) []*int64 {
	return []*int64{&t.StoreBytes, &t.PeerBytes, &t.Requests, &t.Retries, &t.Throttled, &t.Hedged}
}
