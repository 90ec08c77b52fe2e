package restore

import (
	"cmp"
	"math"
	"time"

	"github.com/longshore-db/longshore/internal/coordinator/balance"
	"github.com/longshore-db/longshore/internal/coordinator/catalog"
	"github.com/longshore-db/longshore/internal/coordinator/health"
	"github.com/longshore-db/longshore/internal/coordinator/schedule"
	"github.com/longshore-db/longshore/internal/pb"
)

const (
	// Speeds go back as far as the estimate looks ahead, within these bounds. A lasting change shows after half of that.
	shortestSpan, longestSpan = 10 * time.Second, 2 * time.Minute
	// endDelay is the seconds from a job's last byte until that replica is attached and reported, and the job has ended.
	endDelay = 0.3
)

// timeLeft returns the seconds that a loading job has left, or -1 if that is not known.
func timeLeft(v *health.View, job *pb.JobRecord) float64 {
	left := -1.0
	if catalog.Planned(job) {
		left = timeLeftOfNodes(v, job)
	}
	// The leader's steps come at an even rate only while it has more than it can take.
	if v.Overloaded() {
		left = max(left, v.SecondsOfSteps(job))
	}
	return left
}

// timeLeftOfNodes is timeLeft for the loading alone. An estimate rests on single nodes' speeds, so it
// counts only if the whole job's rate, over as long as it looks ahead, bears it out, or if those speeds have lasted.
func timeLeftOfNodes(v *health.View, job *pb.JobRecord) float64 {
	flow := v.Flow(job.Number)
	longest := min(max(schedule.Recent, flow.MeasuredAlike()), longestSpan)
	left, share := timeLeftAtPresentSpeeds(v, job, longest), sharingFactor(v, job)
	if left == 0 {
		left, share = timeLeftAtMeanRate(v, job), 1
	}
	rate, known := flow.Rate(min(longest, max(schedule.Recent, schedule.Span(left))))
	if known && schedule.Credible(left, flow.Left, rate) < 0 && (rate == 0 || !lasting(v, job, left, longest)) {
		return -1
	}
	if left < 0 || math.IsInf(left, 1) || share == 0 {
		return -1
	}
	return left * share
}

// lasting reports whether the nodes' latest speeds, and their mean speeds over a long span, both give about the same time
// as an estimate. A node that is steadily slow, and keeps its work, then sets the time however fast the others are.
func lasting(v *health.View, job *pb.JobRecord, estimate float64, span time.Duration) bool {
	const ratio = 1.5
	agrees := func(span time.Duration) bool {
		speeds, median := v.Speeds(job.Number, span)
		if median == 0 {
			return false
		}
		other := lastEnd(v, job, speeds, median)
		return max(estimate, other) < ratio*min(estimate, other)
	}
	return span >= shortestSpan && agrees(span) && agrees(2*schedule.Recent) && len(stuckNodes(v, job)) == 0
}

// timeLeftAtPresentSpeeds goes by speeds over at most the given span. It returns zero if there are none.
func timeLeftAtPresentSpeeds(v *health.View, job *pb.JobRecord, longest time.Duration) float64 {
	flow := v.Flow(job.Number)
	rate, _ := flow.TypicalRates(longest)
	if rate == 0 {
		return 0
	}
	span := min(longest, max(shortestSpan, schedule.Span(float64(flow.Left)/rate)))
	speeds, median := v.TypicalSpeeds(job.Number, span)
	switch whole, files := flow.TypicalRates(span); {
	case median == 0:
		return 0
	case files > 0 && v.Now.Sub(flow.Throttled) < time.Second:
		// A store that limits requests gives files at a steady rate, whatever their size.
		return float64(flow.FilesLeft)/files + schedule.Delay
	case whole > 0 && mostWait(v, job):
		// Nodes that wait for the store have no speed of their own: when one ends, the others get its share.
		return float64(flow.Left)/whole + schedule.Delay
	}
	return lastEnd(v, job, speeds, median)
}

// lastEnd returns when the job will have loaded at some speeds, whose median is not zero.
func lastEnd(v *health.View, job *pb.JobRecord, speeds map[string]float64, median float64) float64 {
	all := func(n *health.Status) int64 { return n.Left[job.Number] }
	return max(lastFinish(v, job, speeds, all, meanShard(job)/median/2), lastSnapshot(v, job, speeds, median)) + endDelay
}

func meanShard(job *pb.JobRecord) float64 { return float64(job.Bytes) / float64(max(1, job.Shards)) }

// lastSnapshot returns when the last of the snapshots that nodes wait for will have arrived. No other node can take that
// work, from a receiver or from a sender. A sender is taken to send as fast as the median node loads.
func lastSnapshot(v *health.View, job *pb.JobRecord, speeds map[string]float64, median float64) (last float64) {
	nodes := working(v, job)
	for _, node := range nodes {
		if bytes := v.Status(node).AwaitedLeft(job.Number); bytes > 0 {
			last = max(last, float64(bytes)/cmp.Or(speeds[node], median))
		}
	}
	for _, bytes := range owedBytes(v, job, nodes) {
		last = max(last, float64(bytes)/median)
	}
	return last
}

// sharingFactor returns the part of its time at present speeds that a job will need, or zero if it is not loading.
// Jobs share the nodes equally, so it speeds up whenever a smaller one ends.
func sharingFactor(v *health.View, job *pb.JobRecord) float64 {
	own := v.Flow(job.Number).Left
	var work, jobs float64
	for _, o := range v.Running() {
		if left := v.Flow(o.Number).Left; left > 0 && v.Active(o) {
			work, jobs = work+float64(min(left, own)), jobs+1
		}
	}
	return work / max(1, jobs*float64(own))
}

// mostWait reports whether most of the nodes that are loading wait for the store or for their peers.
func mostWait(v *health.View, job *pb.JobRecord) bool {
	nodes, waiting := working(v, job), 0
	for _, name := range nodes {
		if waits(v.Status(name).Jobs[job.Number].GetLimit()) {
			waiting++
		}
	}
	return 2*waiting > len(nodes)
}

// lastFinish returns when the last node will have loaded its backlog. Nodes that can take each other's work end
// together, within spread seconds, unless the balance bound holds the fast ones back.
func lastFinish(v *health.View, job *pb.JobRecord, speeds map[string]float64, backlog func(*health.Status) int64, spread float64) (last float64) {
	if job.Request.Policy.GetStayPut() {
		spread = math.Inf(1)
	}
	shard, most := meanShard(job), balance.MostReplicas(v)
	extra := func(w *schedule.Worker) float64 { return shard * float64(max(0, most-v.Holding(w.Name).Replicas)) }

	var all []*schedule.Worker
	for _, n := range v.Usable() {
		all = append(all, &schedule.Worker{Name: n.Name, Speed: speeds[n.Name], Backlog: float64(backlog(v.Status(n.Name)))})
	}
	zone := func(w *schedule.Worker) string { return v.Node(w.Name).Zone }
	groups, orphans := pools(job, all, zone), orphaned(v, job)
	for _, workers := range groups {
		var more, alone float64
		for name, bytes := range orphans {
			if len(groups) == 1 || name == zone(workers[0]) {
				more += bytes
			}
		}
		for _, w := range workers {
			alone = max(alone, w.Finish())
		}
		together := schedule.Pool(workers, more, extra)
		last = max(last, together, min(alone, together+spread))
	}
	return last
}

// timeLeftAtMeanRate is for a leader that has not measured rates yet. The nodes that it has heard
// from stand in for the others.
func timeLeftAtMeanRate(v *health.View, job *pb.JobRecord) float64 {
	left, heard := float64(v.Flow(job.Number).Left), v.Usable()
	if !v.Informed() && len(heard) > 0 {
		var theirs int64
		for _, n := range heard {
			theirs += v.Status(n.Name).Left[job.Number]
		}
		left = min(left, float64(theirs)*float64(len(heard)+len(v.Absent()))/float64(len(heard)))
	}
	done, elapsed := float64(catalog.CopiesOf(job))*float64(job.Bytes)-left, pb.Seconds(job.PlannedMs, v.Now.UnixMilli())
	if job.BytesSealed == 0 || done <= 0 || elapsed < schedule.Recent.Seconds() {
		return -1
	}
	return left / done * elapsed
}
