package restore

import (
	"cmp"
	"slices"
	"time"

	"github.com/longshore-db/longshore/internal/health"
	"github.com/longshore-db/longshore/internal/pb"
)

const (
	// slowShare is the share of the median speed under which a node is slow. Healthy machines
	// differ by up to a factor of two. Behind a full store every node is equally slow.
	slowShare = 0.4
	// evidence is the share of the time left for which a node must have been slow. Early in a
	// job much is at stake and nothing is lost by waiting, as the others have work of their own.
	evidence = 0.25
	// firstVerdict is how long a node with a clean record must have been slow, and how late it must
	// look. The verdict loosens P5 for the whole job, which a second or two is not worth.
	firstVerdict = 3 * time.Second
	// Work comes in lumps. So a node must also have been slow for as long as its peers take over
	// lumpShards shards, and over pileTimes what it has fetched and not finished.
	lumpShards = 2
	pileTimes  = 4
)

// pace is how fast the nodes load, and when each will be done.
type pace struct {
	median float64            // bytes a second
	shard  float64            // bytes of a usual shard
	rate   map[string]float64 // the median, for a node not yet measured
	eta    map[string]float64 // seconds
	slow   []string
}

func measure(v *health.View) pace {
	p := pace{rate: map[string]float64{}, eta: map[string]float64{}}
	nodes, jobs := v.Usable(), v.Running()
	for _, job := range jobs {
		p.shard = max(p.shard, float64(job.Bytes)/float64(max(1, job.Shards)))
	}
	var rates, etas []float64
	for _, n := range nodes {
		status := v.Status(n.Name)
		if _, current := status.Rate(); current || status.Usual() > 0 {
			p.rate[n.Name] = max(status.Usual(), 1)
			rates = append(rates, status.Usual())
		}
	}
	if p.median = median(rates); p.median == 0 {
		return p
	}
	for _, n := range nodes {
		p.rate[n.Name] = cmp.Or(p.rate[n.Name], p.median)
		p.eta[n.Name] = ahead(v.Status(n.Name)) / p.rate[n.Name]
		etas = append(etas, p.eta[n.Name])
	}
	left := median(etas)
	for _, n := range nodes {
		status := v.Status(n.Name)
		span, late := duration(evidence*left), 2*margin
		if !slices.ContainsFunc(jobs, func(job *pb.JobRecord) bool { return slices.Contains(job.ExemptNodes, n.Name) }) {
			span, late = max(span, firstVerdict), firstVerdict.Seconds()
		}
		if waiting(status) || !p.crawls(status, 0) {
			continue
		}
		// It has slowed down, so its past says little.
		rate, _ := status.RateOver(p.span(status, 0))
		p.rate[n.Name] = max(rate, 1)
		p.eta[n.Name] = ahead(status) / p.rate[n.Name]
		if p.crawls(status, span) && p.eta[n.Name] > 1.5*left+late {
			p.slow = append(p.slow, n.Name)
		}
	}
	return p
}

// ahead returns a node's work left, in bytes. A replica that is fetched counts as half done.
func ahead(status *health.Status) float64 { return float64(status.Backlog() + status.Piled/2) }

func duration(seconds float64) time.Duration {
	return time.Duration(min(seconds, health.Memory.Seconds()) * float64(time.Second))
}

// span returns how long a node must be watched, and at least least, for lumps not to mislead.
func (p pace) span(status *health.Status, least time.Duration) time.Duration {
	return max(least, duration((lumpShards*p.shard+pileTimes*float64(status.Piled))/max(p.median, 1)))
}

// crawls reports whether a node is slow now, and has been for long enough to tell and for at least least.
func (p pace) crawls(status *health.Status, least time.Duration) bool {
	return p.lags(status, 0) && p.lags(status, p.span(status, least))
}

// lags reports whether a node has been slow over the last span.
func (p pace) lags(status *health.Status, span time.Duration) bool {
	speed, known := status.Speed(span)
	return known && speed < slowShare*p.median
}

// waiting reports whether a node's rate is set by the peers that it copies from, and so says nothing about it.
func waiting(status *health.Status) bool {
	for _, job := range status.Jobs {
		if job.Waiting && job.Trouble == "" {
			return true
		}
	}
	return false
}

func median(values []float64) float64 {
	if len(values) == 0 {
		return 0
	}
	slices.Sort(values)
	return values[len(values)/2]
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
