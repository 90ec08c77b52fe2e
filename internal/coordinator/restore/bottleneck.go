package restore

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/longshore-db/longshore/internal/base/units"
	"github.com/longshore-db/longshore/internal/coordinator/balance"
	"github.com/longshore-db/longshore/internal/coordinator/catalog"
	"github.com/longshore-db/longshore/internal/coordinator/health"
	"github.com/longshore-db/longshore/internal/coordinator/schedule"
	"github.com/longshore-db/longshore/internal/pb"
)

// behindRatio is the share of the median node's speed under which a node is shown as behind. Healthy
// machines differ by a factor of two, and one with a single core works in bursts. It affects only what is shown.
const behindRatio = 0.25

// notableYield is the least share of its speed that a node with full cores must give up for clients to be its limit.
const notableYield = 0.2

var limitWords = map[pb.JobReport_Limit]string{
	pb.JobReport_STORE:       "the nodes are waiting for the store",
	pb.JobReport_PEERS:       "the nodes are waiting for the store",
	pb.JobReport_LINK:        "the nodes' links are the limit",
	pb.JobReport_DISK:        "the nodes' disks are the limit",
	pb.JobReport_COORDINATOR: "the leading coordinator is the limit",
	pb.JobReport_PROCESSOR:   "the nodes' processors are the limit",
}

// leaderLimits reports whether the leading coordinator is what a job waits for: it is behind with the shards that have changed,
// most nodes wait for it to list their files, or most have run out of work because the plan is not all written.
func leaderLimits(v *health.View, job *pb.JobRecord) bool {
	usable, waiting := v.Usable(), 0
	for _, n := range usable {
		status := v.Status(n.Name)
		if status.Jobs[job.Number].GetLimit() == pb.JobReport_COORDINATOR || status.Left[job.Number] == 0 && !catalog.Planned(job) {
			waiting++
		}
	}
	return v.Overloaded() || 2*waiting > len(usable)
}

// working returns the usable nodes that have replicas of a job left to load.
func working(v *health.View, job *pb.JobRecord) (names []string) {
	for _, n := range v.Usable() {
		if v.Status(n.Name).Left[job.Number] > 0 {
			names = append(names, n.Name)
		}
	}
	return names
}

// yielded returns the mean share of their speed that a job's nodes are giving up for clients.
func yielded(v *health.View, job *pb.JobRecord) (share float64) {
	nodes := working(v, job)
	for _, name := range nodes {
		share += float64(v.Status(name).Jobs[job.Number].GetYielded()) / float64(len(nodes))
	}
	return share
}

// limitShown returns what limits a node. One that is short of cores takes the delay for a queue on its link, and gives
// up a little of its speed for that.
func limitShown(report *pb.JobReport) pb.JobReport_Limit {
	limit := report.GetLimit()
	if report.GetShortOfCores() && (limit == pb.JobReport_LINK || limit == pb.JobReport_CLIENTS && report.Yielded < notableYield) {
		return pb.JobReport_PROCESSOR
	}
	return limit
}

// bottleneck says what holds a loading job up, the most urgent cause first.
func bottleneck(v *health.View, job *pb.JobRecord) string {
	flow, nodes := v.Flow(job.Number), working(v, job)
	var usual pb.JobReport_Limit // what most nodes say limits them
	counts, rateLimited, crawling := map[pb.JobReport_Limit]int{}, false, 0
	for _, name := range nodes {
		report := v.Status(name).Jobs[job.Number]
		if report.GetTrouble() != "" {
			return name + ": " + report.Trouble
		}
		rateLimited = rateLimited || report.GetRateLimited()
		if report.GetCrawls() {
			crawling++
		}
		if limit := limitShown(report); limit != pb.JobReport_NONE {
			if counts[limit]++; counts[limit] > counts[usual] {
				usual = limit
			}
		}
	}
	absent := slices.DeleteFunc(v.Absent(), func(node string) bool { return v.Holding(node).Replicas == 0 || v.Away(node) <= 0 })
	stalled := slices.DeleteFunc(stuckNodes(v, job), func(node string) bool { return !slices.Contains(nodes, node) })
	snapshots, copiesFail := awaitedSnapshots(v, job, nodes)
	switch last := behind(v, job, nodes); {
	case v.MostAreLate() && v.Starved():
		return limitWords[pb.JobReport_PROCESSOR]
	case v.MostAreLate() && !v.Overloaded():
		return "most nodes are heard late: the processors or the network are overloaded"
	case len(absent) > 0:
		return absence(v, job, absent)
	case v.Now.Sub(flow.Throttled) < schedule.Recent:
		return "the store is throttling"
	case flow.StoreCrawls() && 2*crawling > len(nodes) && snapshots == "":
		return limitWords[pb.JobReport_STORE] + ", which sends far less than it did"
	case job.RateLimit > 0 && rateLimited && !copiesFail && (usual == pb.JobReport_NONE || waits(usual)):
		return "held to the job's rate limit"
	case leaderLimits(v, job):
		return limitWords[pb.JobReport_COORDINATOR]
	case len(stalled) > 0 && !v.FirstPending(job.Number):
		return "no progress on " + units.Some(stalled) + "; other nodes take the work where they can"
	case snapshots != "":
		return snapshots
	case usual == pb.JobReport_CLIENTS && flow.Left == flow.SecondPassLeft: // which yields whatever the job prefers
		return fmt.Sprintf("yielding %.0f%% of its speed to clients", 100*yielded(v, job))
	case usual == pb.JobReport_CLIENTS:
		return fmt.Sprintf("yielding %.0f%% of its speed to clients; `longshore job prefer %s restore` takes that back", 100*yielded(v, job), job.Id)
	case last != "" && catalog.Planned(job):
		return last
	case v.Now.Sub(flow.Retried) < schedule.Recent:
		return "the store is failing some requests; retrying"
	case flow.Left == flow.SecondPassLeft && heldBack(v, job) != "":
		return heldBack(v, job)
	case len(nodes) > 0 && 2*len(nodes) < len(v.Usable()):
		return "the last shards are loading on " + units.Some(nodes)
	case usual == pb.JobReport_LINK && v.Starved(): // a node cannot tell that from its own rate
		return limitWords[pb.JobReport_PROCESSOR]
	}
	return limitWords[usual]
}

// absence says what becomes of the work of a job's absent nodes.
func absence(v *health.View, job *pb.JobRecord, absent []string) string {
	if zone, left := balance.AwaitedZone(v, job); zone != "" {
		return fmt.Sprintf("zone %s is away; hidden tables wait for it for up to %s more, except those of `longshore job first`", zone, (left + time.Second).Truncate(time.Second))
	}
	return units.Some(absent) + " away; other nodes take the work unless that ends soon"
}

// heldBack says what one of a job's loaded shards waits for before its tables can open, or is empty.
// It looks at only the first few such shards, of which other jobs may have very many.
func heldBack(v *health.View, job *pb.JobRecord) string {
	seen := 0
	for s := range v.In(health.IsHeldBack) {
		if s.Job == job.Number {
			return shardNote(v, s)
		}
		if seen++; seen == health.PieceShards {
			break
		}
	}
	return ""
}

func shardNote(v *health.View, s *pb.Shard) string {
	return fmt.Sprintf("shard %d: %s", s.Id, note(v, s))
}

// behind describes the node that will finish last, if it is slow enough to be what holds the job up.
func behind(v *health.View, job *pb.JobRecord, nodes []string) string {
	speeds, median := v.Speeds(job.Number, schedule.Memory)
	// A node that has just begun, or begun again after a restart, has not reached its speed. One that waits for snapshots has its senders'.
	nodes = slices.DeleteFunc(slices.Clone(nodes), func(node string) bool {
		return v.Status(node).Measured(job.Number) < 3*schedule.Recent || v.Status(node).AwaitedLeft(job.Number) > 0
	})
	if median == 0 || len(nodes) == 0 {
		return ""
	}
	finish := func(node string) float64 { return float64(v.Status(node).Left[job.Number]) / max(speeds[node], 1) }
	last := slices.MaxFunc(nodes, func(a, b string) int { return cmp.Compare(finish(a), finish(b)) })
	usual := float64(v.Flow(job.Number).Left) / float64(len(speeds)) / median
	if speeds[last] > behindRatio*median || behindRatio*finish(last) < usual || waits(v.Status(last).Jobs[job.Number].GetLimit()) {
		return ""
	}
	return fmt.Sprintf("%s runs at %.0f%% of its peers; other nodes take its work where they can", last, 100*speeds[last]/median)
}
