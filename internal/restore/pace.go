package restore

import (
	"slices"
	"time"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/catalog"
	"github.com/longshore-db/longshore/internal/health"
	"github.com/longshore-db/longshore/internal/pb"
)

const (
	// slowShare is the share of the median speed under which a node is slow. Healthy machines
	// differ by up to a factor of two.
	slowShare = 0.4
	// piledShare takes its place for a node that is partway through a read-back, which shows only once it ends.
	piledShare = 0.3
	// evidence is the share of the time left for which a node must have been slow. Early in a
	// job much is at stake and nothing is lost by waiting, as the others have work of their own.
	evidence = 0.25
	// firstVerdict is how long a node with a clean record must have been slow, and how late it must
	// look. The verdict loosens P5 for the whole job, which a second or two is not worth.
	firstVerdict = 3 * time.Second
	// throttledVerdict takes its place if the store has lately throttled. A node needs some seconds
	// to speed up afterwards, and reading alone it gets a third of what nodes that share do.
	throttledVerdict = 15 * time.Second
	// Work comes in lumps. So a node must also have been slow for as long as its peers take over
	// lumpShards shards, and over pileTimes what it has fetched and not finished.
	lumpShards = 2
	pileTimes  = 4
	// A node that has waited for others is judged only if leastOwn of the time was its own.
	leastOwn = 0.5
	// A store that sends under slack of its mean rate so far is not full.
	slack = 0.6
)

// pace is how fast the nodes load, and when each will be done.
type pace struct {
	median float64            // bytes a second
	shard  float64            // bytes of a usual shard
	rate   map[string]float64 // the median, for a node not yet measured
	eta    map[string]float64 // seconds
	left   float64            // the median of eta
	slow   []string
	// contended means that the store may be full, and shared out unfairly. Nodes find that out by
	// copying from peers, so it stays open only while a job forbids that and keeps the store busy.
	contended bool
}

func measure(v *health.View) pace {
	p := pace{eta: map[string]float64{}}
	nodes, jobs := v.Usable(), v.Running()
	for _, job := range jobs {
		p.shard = max(p.shard, float64(job.Bytes)/float64(max(1, job.Shards)))
	}
	if p.rate, p.median = v.Speeds(); p.median <= 1 {
		return pace{}
	}
	var etas []float64
	var inflow float64
	for _, n := range nodes {
		p.eta[n.Name] = v.Status(n.Name).Ahead() / p.rate[n.Name]
		etas = append(etas, p.eta[n.Name])
		// Those that were starved need a moment to take up what a finished node has left of the store.
		if rate, _ := v.Status(n.Name).Rate(); v.Now.Sub(v.Status(n.Name).Worked) < firstVerdict {
			inflow += rate
		}
	}
	p.contended = inflow > p.median && slices.ContainsFunc(jobs, func(job *pb.JobRecord) bool {
		fetched := float64(catalog.Copies*job.BytesSealed + v.Flow(job.Number).Fetched)
		return job.Request.Source == api.Source_SOURCE_STORE && inflow*pb.Seconds(job.PlannedMs, v.Now.UnixMilli()) > slack*fetched
	})
	p.left = health.Median(etas)
	verdict := firstVerdict
	if slices.ContainsFunc(jobs, func(job *pb.JobRecord) bool { return v.Now.Sub(v.Flow(job.Number).Throttled) < health.Memory }) {
		verdict = throttledVerdict
	}
	for _, n := range nodes {
		status := v.Status(n.Name)
		span, late := duration(evidence*p.left), 2*margin
		if !named(jobs, n.Name) {
			span, late = max(span, verdict), verdict.Seconds()
		}
		// A node that has been slow before cannot plead waiting for ever.
		if speed, known := status.Speed(health.Memory); known && speed < slowShare*p.median && status.Waiting() && named(jobs, n.Name) {
			p.rate[n.Name] = max(speed, 1)
			p.eta[n.Name], p.slow = status.Ahead()/p.rate[n.Name], append(p.slow, n.Name)
		}
		if status.Waiting() || !p.crawls(status, 0) {
			continue
		}
		// It has slowed down, so its past says little.
		rate, _ := status.RateOver(p.span(status, 0))
		p.rate[n.Name] = max(rate, 1)
		p.eta[n.Name] = status.Ahead() / p.rate[n.Name]
		if p.crawls(status, span) && p.eta[n.Name] > 1.5*p.left+late {
			p.slow = append(p.slow, n.Name)
		}
	}
	return p
}

// named reports whether one of the jobs already counts a node as slow or absent.
func named(jobs []*pb.JobRecord, node string) bool {
	return slices.ContainsFunc(jobs, func(job *pb.JobRecord) bool { return slices.Contains(job.ExemptNodes, node) })
}

func duration(seconds float64) time.Duration {
	return time.Duration(min(seconds, health.Memory.Seconds()) * float64(time.Second))
}

// span returns how long a node must be watched, and at least least, for lumps not to mislead.
func (p pace) span(status *health.Status, least time.Duration) time.Duration {
	return max(least, duration((lumpShards*p.shard+pileTimes*float64(status.Piled))/max(p.median, 1)))
}

// crawls reports whether a node is slow now, and has been for long enough to tell and for at least least.
func (p pace) crawls(status *health.Status, least time.Duration) bool {
	rate, current := status.Rate()
	return current && rate < slowShare*p.median && p.lags(status, p.span(status, least))
}

// lags reports whether a node has been slow over the last span. The time that it waited for others does not count.
func (p pace) lags(status *health.Status, span time.Duration) bool {
	speed, known := status.Speed(span)
	own := 1 - status.Waited(span)
	if own < leastOwn {
		return false
	}
	speed /= own
	if status.Piled > 0 {
		return known && speed < piledShare*p.median
	}
	return known && speed < slowShare*p.median
}

// troubled reports whether something stops a node's work on any job.
func troubled(status *health.Status) bool {
	for _, job := range status.Jobs {
		if job.Trouble != "" {
			return true
		}
	}
	return false
}
