package health

import (
	"slices"
	"time"

	"github.com/longshore-db/longshore/api"
)

// Rates is a job's traffic a second, over all nodes.
type Rates struct {
	Store, Peers        float64 // bytes
	Answered, Throttled float64 // requests
}

// A trend remembers a job's traffic over the last Memory, for as long as it flows without a break.
type trend struct {
	points []point // at least spacing apart
	limit  int64   // the job's rate limit at those times
}

type point struct {
	at                                time.Time
	store, peers, answered, throttled int64
}

// trendGap is how long a job may receive nothing before its past stops predicting its future.
const trendGap = 5 * time.Second

// follow notes a job's totals after a node's report that it has received more. A node's first
// report holds all of its past, so it starts the trend afresh.
func (v *View) follow(job uint64, f *Flow, first bool) {
	t, limit := &f.trend, v.Job(job).GetRateLimit()
	if first || limit != t.limit || !t.current(v.Now) {
		*t = trend{limit: limit}
	}
	if n := len(t.points); n > 0 && v.Now.Sub(t.points[n-1].at) < spacing || first {
		return
	}
	t.points = append(t.points, newPoint(v.Now, f.Traffic))
	for len(t.points) > 2 && v.Now.Sub(t.points[1].at) >= Memory {
		t.points = t.points[1:]
	}
}

func newPoint(at time.Time, t *api.Traffic) point {
	return point{at, t.StoreBytes, t.PeerBytes, t.Requests - t.Retries, t.Throttled}
}

func (t *trend) current(now time.Time) bool {
	return len(t.points) > 0 && now.Sub(t.points[len(t.points)-1].at) < trendGap
}

// Rates returns a job's rates over the last span, or as much of it as is remembered. It reports
// false if that is too little to go by.
func (v *View) Rates(job uint64, span time.Duration) (Rates, bool) {
	t := v.Flow(job).trend
	if !t.current(v.Now) {
		return Rates{}, false
	}
	to := t.points[len(t.points)-1]
	i, _ := slices.BinarySearchFunc(t.points, to.at.Add(-max(span, window)), func(p point, at time.Time) int { return p.at.Compare(at) })
	from := t.points[max(0, i-1)]
	took := to.at.Sub(from.at)
	if took < window {
		return Rates{}, false
	}
	rate := func(from, to int64) float64 { return float64(to-from) / took.Seconds() }
	return Rates{
		Store: rate(from.store, to.store), Peers: rate(from.peers, to.peers),
		Answered: rate(from.answered, to.answered), Throttled: rate(from.throttled, to.throttled),
	}, true
}
