package balance

import (
	"math"
	"slices"
	"time"

	"github.com/longshore-db/longshore/internal/coordinator/catalog"
	"github.com/longshore-db/longshore/internal/coordinator/health"
	"github.com/longshore-db/longshore/internal/pb"
)

// spreadZones moves apart replicas that are in one zone, and reports whether any such move is under way or still to
// come. Where the counts leave no room, it makes room with moves that cost no zone. Every step leaves fewer replicas
// doubled up, so it comes to an end. The nodes that a job found slow, absent or new are the last choice,
// but the job waits for them too: they may be the only ones in their zone that are under the bound.
func (c *census) spreadZones() (pending bool) {
	order := slices.SortedStableFunc(slices.Values(c.members), func(a, b *member) int {
		switch {
		case a.exempt == b.exempt:
			return a.count - b.count
		case a.exempt:
			return 1
		}
		return -1
	})
	order = slices.DeleteFunc(order, func(m *member) bool { return c.View.NodeVerdict(m.Name).Is(health.NodeFailing) })
	search := roomSearch{census: c, order: order, most: c.required(replicas).most, failures: 256 + 4*len(order)}
	pending = find(c.in(health.IsUnsettled), c.movingApart) != nil
	for e := range c.in(improvable(c.zones)) {
		from, r := c.doubled(e)
		if from == nil || c.Full() {
			continue
		}
		var hops []*hop
		for _, to := range order {
			c.step()
			if c.Harm(e.Shard, r, to.Target) < 0 && c.Fits(e.Shard, r, to.Target) {
				hops = append(hops, &hop{shard: e, from: from, to: to})
			}
		}
		chain := search.find(hops, from)
		pending = pending || chain != nil
		if !slices.ContainsFunc(chain, func(h *hop) bool { return !c.mayCopyTo(h.to.Target, maxFilling) }) {
			for _, h := range chain {
				c.transfer(h.shard, h.from, h.to)
			}
		}
	}
	return pending
}

// countZones returns the number of the targets' zones, or the largest int if one has none, as any number of replicas may be on such nodes.
func countZones(targets []*Target) int {
	zones := map[string]bool{}
	for _, t := range targets {
		zones[t.Zone] = true
	}
	if zones[""] {
		return math.MaxInt
	}
	return len(zones)
}

// improvable returns the condition of the shards that could be spread better over so many zones.
func improvable(zones int) health.Condition {
	if zones < catalog.Copies {
		return health.IsInOneZone
	}
	return health.IsDoubledUp
}

// movingApart reports whether e is doubled up only until copies end that a job can wait for.
func (c *census) movingApart(e *entry) bool {
	v := c.View
	if _, unplaced := v.Unplaced[e.Id]; unplaced || e.Settled || !e.doubledUp || !e.serves {
		return false
	}
	return !slices.ContainsFunc(e.Replicas, func(r *pb.Replica) bool {
		m, report := c.byName[r.Node], v.Report(e.Shard, r)
		return m == nil || v.NodeVerdict(r.Node).Is(health.NodeFailing) && v.Unfilled(e.Shard, r) || c.Clashes(e.Shard, r, m.Zone) > 0 ||
			len(report.GetStuckCopies()) > 0 || report.GetAwaitsNeighbours()
	})
}

// hop is the move of one replica, which makes room on its node for the hop before.
type hop struct {
	shard    *entry
	from, to *member
	before   *hop
}

// chain returns h and the hops before it, first to last.
func (h *hop) chain() []*hop {
	if h == nil {
		return nil
	}
	return append(h.before.chain(), h)
}

// roomSearch finds chains of moves that put no node past the most replicas that it may have.
type roomSearch struct {
	*census
	order    []*member // the nodes that may take replicas, best first
	most     int
	failures int // how many more pairs of nodes may prove to have no move, which is slow to find out where zones are simply uneven
}

// find searches breadth first from the hops in queue, which all leave start, for a chain that ends on start or on a node
// with room. It prefers first hops whose nodes can be sent a copy now, and returns nil if there is no chain.
func (s *roomSearch) find(queue []*hop, start *member) []*hop {
	busy := func(h *hop) int { return h.to.Filling / maxFilling }
	slices.SortStableFunc(queue, func(a, b *hop) int { return busy(a) - busy(b) })
	ends := func(m *member) bool { return m == start || m.count < s.most }
	seen := map[*member]bool{}
	for _, h := range queue {
		if seen[h.to] = true; ends(h.to) {
			return h.chain()
		}
	}
	for i := 0; i < len(queue) && s.failures > 0; i++ {
		h := queue[i]
		var taken []*entry
		for _, earlier := range h.chain() {
			taken = append(taken, earlier.shard)
		}
		for _, to := range s.order {
			if seen[to] {
				continue
			}
			e := s.choose(h.to, to, h.shard.stored, freely, taken...)
			if e == nil {
				s.failures--
				continue
			}
			next := &hop{shard: e, from: h.to, to: to, before: h}
			if ends(to) {
				return next.chain()
			}
			seen[to], queue = true, append(queue, next)
		}
	}
	return nil
}

// doubled returns the fullest node on which e shares a zone with another of its replicas, or nils.
func (c *census) doubled(e *entry) (on *member, replica *pb.Replica) {
	if !e.healthy || e.merging || c.Busy(e.Shard) || !e.doubledUp {
		return nil, nil
	}
	for _, r := range e.Replicas {
		if m := c.byName[r.Node]; m != nil && !c.pinned(e, m) && c.Clashes(e.Shard, r, m.Zone) > 0 && (on == nil || m.count > on.count) {
			on, replica = m, r
		}
	}
	return on, replica
}

// spreadZonesWhileLoading is spreadZones for the hours in which a job loads and no census is taken.
// It moves only replicas that serve, so it delays no table.
func (b *Balancer) spreadZonesWhileLoading(r *Round) {
	const pause = time.Second
	v := r.View
	jobs := v.Running()
	if v.Now.Before(b.nextZonePass) || slices.ContainsFunc(jobs, catalog.Loaded) || !slices.ContainsFunc(jobs, func(job *pb.JobRecord) bool { return !job.Held }) {
		return
	}
	b.nextZonePass = v.Now.Add(pause)
	open := slices.DeleteFunc(slices.Clone(r.Targets), func(t *Target) bool {
		return !r.MayGain(t) || t.Room <= 0 || !v.NodeVerdict(t.Name).Fit(health.ToTakeExtraWork)
	})
	if len(open) == 0 {
		return
	}
	start, budget := b.zonePassFrom, maxWeighings
	b.zonePassFrom = 0
	for s := range v.InFrom(improvable(countZones(r.Targets)), start) {
		if budget -= 2 * (len(open) + weighingsPerShard); budget < 0 {
			b.zonePassFrom = s.Id
			return
		}
		for _, from := range s.Replicas {
			if r.Full() || r.Busy(s) || !s.Published || !v.Availability(s).Healthy() || r.Clashes(s, from, v.Node(from.Node).Zone) == 0 {
				continue
			}
			to := r.BestOf(open, s, from, func(t *Target) float64 {
				if !r.MayGain(t) || !r.mayCopyTo(t, evenFilling) || r.Harm(s, from, t) >= 0 {
					return math.Inf(1)
				}
				return float64(t.Replicas)
			})
			if to != nil {
				r.Move(s, from, to, pb.Move_BALANCE)
			}
		}
	}
}
