package restore

import (
	"fmt"
	"slices"
	"time"

	"github.com/longshore-db/longshore/internal/catalog"
	"github.com/longshore-db/longshore/internal/health"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/units"
)

// recent is how long trouble is named for after it was last seen, and how long a lag must last to be named.
const recent = 3 * time.Second

// currentRate returns the bytes of the backup that a job has been loading a second, of late.
func currentRate(v *health.View, job *pb.JobRecord) (total float64) {
	for _, n := range v.Usable() {
		status := v.Status(n.Name)
		if rate, known := status.Rate(); known {
			total += rate * float64(status.Left[job.Number]) / float64(max(1, status.Backlog()))
		}
	}
	return total / catalog.Copies
}

// bottleneck says what holds a loading job up, the most urgent cause first.
func bottleneck(v *health.View, job *pb.JobRecord) string {
	nodes, flow, pace := v.Usable(), v.Flow(job.Number), measure(v)
	var working, lagging []string
	starved := 0
	for _, n := range nodes {
		status := v.Status(n.Name)
		if status.Left[job.Number] == 0 {
			continue
		}
		if trouble := status.Jobs[job.Number].GetTrouble(); trouble != "" {
			return n.Name + ": " + trouble
		}
		if working = append(working, n.Name); status.Waiting() {
			starved++
		} else if pace.crawls(status, recent) {
			lagging = append(lagging, n.Name)
		}
	}
	lag := func(node string) string {
		return fmt.Sprintf("%s runs at %.0f%% of its peers", node, 100*pace.rate[node]/pace.median)
	}
	absent := slices.DeleteFunc(v.Absent(), func(node string) bool { return v.Holding(node).Replicas == 0 || v.Away(node) <= 0 })
	switch {
	case len(absent) > 0:
		return units.Some(absent) + " away; moving the work"
	case len(pace.slow) > 0:
		return lag(pace.slow[0]) + "; moving its work"
	case v.Now.Sub(flow.Throttled) < recent:
		return "the store is throttling"
	case job.RateLimit > 0 && 2*starved > len(working):
		return "held to the job's rate limit"
	case len(lagging) > 0 && slices.Contains(job.ExemptNodes, lagging[0]):
		return lag(lagging[0]) + "; others have taken over work from it"
	case len(lagging) > 0:
		return lag(lagging[0])
	case v.Now.Sub(flow.Retried) < recent:
		return "the store is failing some requests; retrying"
	case len(working) == 0 || pace.median == 0:
		return ""
	case 2*len(working) < len(nodes):
		return "the last shards are loading on " + units.Some(working)
	case 2*starved > len(working):
		return "the nodes are waiting for the store"
	}
	return "the nodes' own links or disks are the limit"
}
