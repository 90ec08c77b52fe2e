package balance

import (
	"cmp"
	"maps"
	"slices"

	"github.com/longshore-db/longshore/internal/coordinator/health"
	"github.com/longshore-db/longshore/internal/pb"
)

// spreadLeaders evens out leadership without moving data. A node may share no shard with an emptier one, so leadership is
// passed along the shortest chain of shards between the two. When no such chain is left, no assignment is more even.
//
// Each search begins at a node that is out of bounds. One that began at any other would read nearly every shard before it gave up.
func (c *census) spreadLeaders() {
	const mostChanged = 2048
	g := &leadGraph{
		census: c, bounds: c.wanted(leads), read: map[*member]int{}, offered: map[*entry]bool{}, changed: map[*entry]bool{},
		handoffs: [2]map[*member][]*handoff{{}, {}},
	}
	for again := true; again && len(g.changed) < mostChanged; {
		gave, took := g.passLeads(giving), g.passLeads(taking)
		again = gave || took
	}
	for _, e := range slices.SortedFunc(maps.Keys(g.changed), func(a, b *entry) int { return cmp.Compare(a.Id, b.Id) }) {
		c.Add(&pb.Command{Kind: &pb.Command_Lead{Lead: &pb.Lead{Shard: e.Id, Replica: replicaOn(e, e.lead).Id}}}, e.Shard)
	}
}

// A side is a member's part in a handoff.
type side int

const (
	giving side = iota
	taking
)

// handoff is the shards whose lead one member can pass to another, so that a search costs
// what the nodes do and not what the shards do. Some may have changed leader since.
type handoff struct {
	ends   [2]*member // by side
	shards []*entry
}

// leadGraph is the handoffs of the shards that have been read so far.
type leadGraph struct {
	*census
	bounds   bounds
	handoffs [2]map[*member][]*handoff // by the member's side
	read     map[*member]int           // how many of its ids
	offered  map[*entry]bool
	changed  map[*entry]bool
}

// need is higher the more a member should take a side.
func (s side) need(m *member) int {
	if s == giving {
		return m.leads
	}
	return -m.leads - m.due
}

// outside reports whether a member must take a side to come within the bounds.
func (g *leadGraph) outside(m *member, s side) bool {
	if s == giving {
		return m.leads > g.bounds.most
	}
	return g.bounds.under(m, m.leads+m.due)
}

// wantsLead reports whether m should take a side in passing one lead, and other the opposite one.
func (g *leadGraph) wantsLead(m *member, s side, other *member) bool {
	from, to := m, other
	if s == taking {
		from, to = other, m
	}
	has := to.leads + to.due
	return g.outside(m, s) && from.leads-has >= 2 && has < min(g.bounds.most, to.count)
}

// passLeads has each member that is out of bounds on one side give or take a lead, and reports whether any did.
func (g *leadGraph) passLeads(s side) (passed bool) {
	order := slices.DeleteFunc(slices.Clone(g.leaders), func(m *member) bool { return !g.outside(m, s) })
	slices.SortStableFunc(order, func(a, b *member) int { return s.need(b) - s.need(a) })
	dead := map[*member]bool{} // reach no node that could take the other side
	for _, m := range order {
		if !slices.ContainsFunc(g.leaders, func(other *member) bool { return g.wantsLead(m, s, other) }) {
			continue
		}
		for !dead[m] {
			if g.passLead(m, s, dead) {
				passed = true
				break
			}
		}
	}
	return passed
}

// passLead searches breadth first for a member that should take the opposite side to start, and shifts leadership along the way between them.
// If it finds none, either it marks the members that it reached as dead, or the next search will have more of their shards to go by.
func (g *leadGraph) passLead(start *member, s side, dead map[*member]bool) bool {
	opposite := 1 - s
	via := map[*member]*handoff{start: nil}
	queue := []*member{start}
	more := false
	for i := 0; i < len(queue); i++ {
		g.step()
		more = g.offerMore(queue[i]) || more
		var best *member
		for _, h := range g.handoffs[s][queue[i]] {
			other := h.ends[opposite]
			if _, seen := via[other]; seen || dead[other] || !g.usable(h) {
				continue
			}
			via[other], queue = h, append(queue, other)
			if g.wantsLead(start, s, other) && (best == nil || opposite.need(other) > opposite.need(best)) {
				best = other
			}
		}
		if best != nil {
			for m := best; m != start; m = via[m].ends[s] {
				g.hand(via[m])
			}
			return true
		}
	}
	for _, m := range queue {
		dead[m] = !more
	}
	return false
}

// usable drops the first shards of a handoff that can no longer go by it, and reports whether any are left.
func (g *leadGraph) usable(h *handoff) bool {
	from, to := h.ends[giving], h.ends[taking]
	for len(h.shards) > 0 && (h.shards[0].lead != from || g.overloads(from, to, h.shards[0].leading())) {
		h.shards = h.shards[1:]
	}
	return len(h.shards) > 0
}

// hand passes the lead of a usable handoff's first shard.
func (g *leadGraph) hand(h *handoff) {
	e := h.shards[0]
	h.ends[giving].leads--
	h.ends[taking].leads++
	e.leadFrom(h.ends[taking])
	g.changed[e] = true
	g.offer(e)
}

// offerMore adds the handoffs of a member's next few shards, and reports whether any are left after those.
func (g *leadGraph) offerMore(m *member) (more bool) {
	const few = 128
	rest := g.idsOn(m)[g.read[m]:]
	next := rest[:min(few, len(rest))]
	g.read[m] += len(next)
	for e := range g.withIDs(next) {
		if !g.offered[e] && e.lead != nil && e.Settled && !g.Busy(e.Shard) && g.View.NodeVerdict(e.lead.Name).Fit(health.ToLead) {
			g.offered[e] = true
			g.offer(e)
		}
	}
	return len(rest) > few
}

// offer adds e to the handoffs from its leader.
func (g *leadGraph) offer(e *entry) {
	from := e.lead
	for _, r := range e.Replicas {
		to := g.byName[r.Node]
		if to == nil || to == from || !g.View.Sound(e.Shard, r) || !g.View.NodeVerdict(r.Node).Fit(health.ToLead) {
			continue
		}
		i := slices.IndexFunc(g.handoffs[giving][from], func(h *handoff) bool { return h.ends[taking] == to })
		if i < 0 {
			i = len(g.handoffs[giving][from])
			h := &handoff{ends: [2]*member{from, to}}
			g.handoffs[giving][from], g.handoffs[taking][to] = append(g.handoffs[giving][from], h), append(g.handoffs[taking][to], h)
		}
		h := g.handoffs[giving][from][i]
		h.shards = append(h.shards, e)
	}
}
