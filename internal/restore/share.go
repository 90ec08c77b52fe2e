package restore

import (
	"cmp"
	"slices"

	"github.com/longshore-db/longshore/internal/balance"
	"github.com/longshore-db/longshore/internal/health"
)

const (
	// lookAhead is the seconds of work, beyond one shard, under which a node is about to run out.
	lookAhead = 1.0
	// worthwhile is the least gain, in seconds, for which a healthy node gives up a replica.
	worthwhile = 2.0
	// begun is the share of a replica that may be thrown away for that.
	begun = 0.25
)

// share lets each node that is about to run out of work take one replica from the node that will
// finish last. That node is behind by all that it has lost since the job began, which noise cannot
// fake. Being behind is no fault, so nobody is named, and P5 and the zones are kept in full.
func share(r *balance.Round, p pace, jobs map[uint64]bool) {
	v := r.View
	running := v.Running()
	// A node that waits for the store would be no faster for losing work. But one that has lost its own
	// will be refilled sooner or later, and that is free only before the replicas are loaded.
	refills := func(t *balance.Target) bool { return r.Lacks(t) && named(running, t.Name) }
	var takers, givers []*balance.Target
	for _, t := range r.Targets {
		status := v.Status(t.Name)
		if status.Backlog() == 0 && v.Now.Sub(status.Worked) > health.Memory && p.left > health.Memory.Seconds() {
			p.rate[t.Name] = max(p.rate[t.Name], p.median) // only new work can show whether it has recovered
		}
		_, measured := status.Rate()
		switch rate := p.rate[t.Name]; {
		case rate == 0 || troubled(status) || refills(t) && !v.Steady(t.Name):
		case p.eta[t.Name] <= p.shard/rate+lookAhead:
			takers = append(takers, t)
		case measured || !refills(t):
			givers = append(givers, t)
		}
	}
	if !slices.ContainsFunc(takers, refills) {
		givers = slices.DeleteFunc(givers, func(t *balance.Target) bool { return v.Status(t.Name).Waiting() })
	}
	slices.SortStableFunc(takers, func(a, b *balance.Target) int { return cmp.Compare(p.eta[a.Name], p.eta[b.Name]) })
	lists := map[*balance.Target][]work{}
	for len(takers) > 0 && len(givers) > 0 && !r.Full() {
		from := slices.MaxFunc(givers, func(a, b *balance.Target) int { return cmp.Compare(p.eta[a.Name], p.eta[b.Name]) })
		done := func(t *balance.Target, bytes int64) float64 { return p.eta[t.Name] + float64(bytes)/p.rate[t.Name] }
		pays := func(t *balance.Target, bytes int64) bool {
			return done(t, bytes)+worthwhile < p.eta[from.Name] && r.StaysEven(from, t, bytes) && (!v.Status(from.Name).Waiting() || refills(t))
		}
		if p.eta[takers[0].Name]+worthwhile >= p.eta[from.Name] {
			return
		}
		able := slices.DeleteFunc(slices.Clone(takers), func(t *balance.Target) bool { return !pays(t, int64(p.shard/2)) })
		if lists[from] == nil && len(able) > 0 {
			lists[from] = unfinished(v, from.Name, jobs)
		}
		var to *balance.Target
		for to == nil && len(able) > 0 && len(lists[from]) > 0 {
			w := lists[from][0]
			lists[from] = lists[from][1:]
			if r.Busy(w.shard) || float64(w.left) < (1-begun)*float64(w.shard.StoredBytes) {
				continue
			}
			i := slices.IndexFunc(able, func(t *balance.Target) bool {
				return pays(t, w.shard.StoredBytes) && r.Fits(w.shard, w.replica, t) &&
					r.Clashes(w.shard, w.replica, t.Zone) <= r.Clashes(w.shard, w.replica, from.Zone)
			})
			if i >= 0 {
				to = able[i]
				r.Move(w.shard, w.replica, to)
				from.Replicas--
				p.eta[from.Name] -= float64(w.left) / p.rate[from.Name]
			}
		}
		takers = slices.DeleteFunc(takers, func(t *balance.Target) bool { return t == to })
		givers = slices.DeleteFunc(givers, func(t *balance.Target) bool { return t == from && to == nil })
	}
}
