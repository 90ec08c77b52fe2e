package restore

import (
	"math"
	"time"

	"github.com/longshore-db/longshore/internal/coordinator/balance"
	"github.com/longshore-db/longshore/internal/coordinator/catalog"
	"github.com/longshore-db/longshore/internal/coordinator/health"
	"github.com/longshore-db/longshore/internal/coordinator/schedule"
	"github.com/longshore-db/longshore/internal/pb"
)

// spanShare is the share of the time left over which speeds are taken, so that an estimate of hours does not jump about.
const spanShare = 0.125

// timeLeft returns the seconds that a loading job has left, or -1 if that is not known.
func timeLeft(v *health.View, job *pb.JobRecord) float64 {
	flow := v.Flow(job.Number)
	rate, known := flow.Rate(schedule.Recent)
	if _, median := v.Speeds(job.Number, schedule.Recent); !known || rate == 0 || median == 0 {
		return timeLeftAtMeanRate(v, job)
	}
	span := max(schedule.Recent, time.Duration(min(spanShare*float64(flow.Left)/rate, schedule.Memory.Seconds())*float64(time.Second)))
	// Jobs share the nodes equally, so this one speeds up whenever a smaller one ends.
	var work, jobs float64
	for _, o := range v.Running() {
		if left := v.Flow(o.Number).Left; left > 0 && v.Active(o) {
			work, jobs = work+float64(min(left, flow.Left)), jobs+1
		}
	}
	left := lastFinish(v, job, span)
	// Nodes that wait for the store have no speed of their own: when one ends, the others get its share.
	if whole, _ := flow.Rate(span); whole > 0 && mostWait(v, job) {
		left = float64(flow.Left)/whole + schedule.Delay
	}
	// A store that limits requests gives files at a steady rate, whatever their size.
	if files, _ := flow.FileRate(span); files > 0 && v.Now.Sub(flow.Throttled) < time.Second {
		left = float64(flow.FilesLeft)/files + schedule.Delay
	}
	if math.IsInf(left, 1) || jobs == 0 {
		return -1
	}
	return left * work / jobs / float64(flow.Left)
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

// lastFinish returns when the last node will end. Nodes that can take each other's work end together, give or
// take half a shard, unless the balance bound holds the fast ones back.
func lastFinish(v *health.View, job *pb.JobRecord, span time.Duration) (last float64) {
	speeds, median := v.Speeds(job.Number, span)
	shard, most := float64(job.Bytes)/float64(max(1, job.Shards)), balance.MostReplicas(v)
	extra := func(w *schedule.Worker) float64 { return shard * float64(max(0, most-v.Holding(w.Name).Replicas)) }

	// With as many zones as replicas, work stays in its zone.
	pools := map[string][]*schedule.Worker{}
	var all []*schedule.Worker
	for _, n := range v.Usable() {
		w := &schedule.Worker{Name: n.Name, Speed: speeds[n.Name], Backlog: float64(v.Status(n.Name).Left[job.Number])}
		pools[n.Zone], all = append(pools[n.Zone], w), append(all, w)
	}
	zoned := len(pools) == catalog.CopiesOf(job)
	if !zoned {
		pools = map[string][]*schedule.Worker{"": all}
	}
	for zone, workers := range pools {
		var orphaned, alone float64
		for _, name := range v.Absent() {
			if !zoned || v.Node(name).Zone == zone {
				orphaned += float64(v.Status(name).Left[job.Number])
			}
		}
		for _, w := range workers {
			alone = max(alone, w.Finish())
		}
		together := schedule.Pool(workers, orphaned, extra)
		last = max(last, together, min(alone, together+shard/median/2))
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
