package balance

import (
	"cmp"
	"maps"
	"slices"

	"github.com/longshore-db/longshore/internal/coordinator/catalog"
	"github.com/longshore-db/longshore/internal/coordinator/health"
	"github.com/longshore-db/longshore/internal/pb"
)

// spreadLeaders evens out leadership without moving data. A node may share no
// shard with an emptier one, so leadership is passed along the shortest chain
// of shards that ends at one. When no such chain is left, no assignment is more even.
func (c *census) spreadLeaders() {
	b := c.wanted(leads)
	outside := func(m *member) bool { return m.leads > b.most || b.under(m, m.leads) && m.leads < m.count }
	changed := map[*entry]bool{}
	order := slices.Clone(c.leaders)
	for again := true; again && len(changed) < 2048; {
		again = false
		slices.SortStableFunc(order, func(a, b *member) int { return b.leads - a.leads })
		if !slices.ContainsFunc(order, outside) {
			break
		}
		dead := map[*member]bool{} // reach no node that could take a leader
		for _, from := range order {
			if !slices.ContainsFunc(order, func(to *member) bool { return b.wantsLead(from, to) }) {
				break // nor for those that lead fewer
			}
			for !dead[from] {
				if c.passLead(from, b, dead, changed) {
					again = true
					break
				}
			}
		}
	}
	for _, e := range slices.SortedFunc(maps.Keys(changed), func(a, b *entry) int { return cmp.Compare(a.Id, b.Id) }) {
		c.Add(&pb.Command{Kind: &pb.Command_Lead{Lead: &pb.Lead{Shard: e.Id, Replica: replicaOn(e, e.lead).Id}}}, e.Shard)
	}
}

// replaceLeader returns the command that plans another leader for s, if the planned one's node may not lead.
// It prefers the real leader, which then stops trying to hand over.
func replaceLeader(v *health.View, s *pb.Shard) *pb.Command {
	// A shard that sleeps without its planned leader hands nothing over, and that one may be back before it wakes.
	if planned := s.Member(s.Leader); v.NodeVerdict(planned.Node).Fit(health.ToLead) || v.Asleep(s) && !v.Runs(s, planned) {
		return nil
	}
	able := slices.DeleteFunc(slices.Clone(s.Replicas), func(r *pb.Replica) bool { return !v.NodeVerdict(r.Node).Fit(health.ToLead) || !v.Sound(s, r) })
	if len(able) == 0 {
		return nil
	}
	next, _ := v.Leader(s)
	if !slices.Contains(able, next) {
		next = able[s.Id%uint64(len(able))]
	}
	return &pb.Command{Kind: &pb.Command_Lead{Lead: &pb.Lead{Shard: s.Id, Replica: next.Id}}}
}

// replaceAppointedLeader returns the command that plans another leader for a restore's leaderless shard, if the planned one's replica is lost.
// That wakes the others. If it was lost before it began, on a node that runs, they would sleep under it for ever.
func replaceAppointedLeader(v *health.View, s *pb.Shard) *pb.Command {
	if s.Published || !v.Unrecoverable(s, s.Member(s.Leader)) {
		return nil
	}
	for _, r := range s.Replicas {
		if !r.Late && v.Runs(s, r) && !v.Unrecoverable(s, r) {
			return &pb.Command{Kind: &pb.Command_Lead{Lead: &pb.Lead{Shard: s.Id, Replica: r.Id}}}
		}
	}
	return nil
}

// handoff is the shards whose lead one member can pass to another, so that a search costs
// what the nodes do and not what the shards do. Some may have changed leader since.
type handoff struct {
	to     *member
	shards []*entry
}

// wantsLead reports whether one member should lead a shard fewer, and another one more.
func (b bounds) wantsLead(from, to *member) bool {
	has := to.leads + to.due
	return from.leads-has >= 2 && has < min(b.most, to.count) && (from.leads > b.most || b.under(to, has))
}

// offerMore adds to a member's handoffs from its next few shards, and reports whether any are left after those.
func (c *census) offerMore(m *member) (more bool) {
	const few = 128
	rest := c.idsOn(m)[m.offered:]
	next := rest[:min(few, len(rest))]
	m.offered += len(next)
	for e := range c.withIDs(next) {
		if e.lead == m && e.Settled && !c.Busy(e.Shard) {
			c.offer(e)
		}
	}
	return len(rest) > few
}

// offer adds e to its leader's handoffs.
func (c *census) offer(e *entry) {
	from := e.lead
	for _, r := range e.Replicas {
		to := c.byName[r.Node]
		if to == nil || to == from || !c.View.Sound(e.Shard, r) || !c.View.NodeVerdict(r.Node).Fit(health.ToLead) {
			continue
		}
		i := slices.IndexFunc(from.handoffs, func(h *handoff) bool { return h.to == to })
		if i < 0 {
			i, from.handoffs = len(from.handoffs), append(from.handoffs, &handoff{to: to})
		}
		from.handoffs[i].shards = append(from.handoffs[i].shards, e)
	}
}

// passLead searches breadth first for a node that should take one leader from
// `from`, and shifts leadership along the way to it. If it finds none, either it marks the nodes that it reached as dead,
// or the next search will have more of their shards to go by.
func (c *census) passLead(from *member, b bounds, dead map[*member]bool, changed map[*entry]bool) bool {
	via := map[*member]*entry{from: nil}
	queue := []*member{from}
	more := false
	for i := 0; i < len(queue); i++ {
		c.step()
		more = c.offerMore(queue[i]) || more
		for _, h := range queue[i].handoffs {
			to := h.to
			if _, seen := via[to]; seen || dead[to] {
				continue
			}
			for len(h.shards) > 0 && (h.shards[0].lead != queue[i] || c.overloads(queue[i], to, h.shards[0].leading())) {
				h.shards = h.shards[1:]
			}
			if len(h.shards) == 0 {
				continue
			}
			via[to] = h.shards[0]
			queue = append(queue, to)
			if !b.wantsLead(from, to) {
				continue
			}
			from.leads--
			to.leads++
			for to != from {
				e := via[to]
				next := e.lead
				e.leadFrom(to)
				to = next
				changed[e] = true
				c.offer(e)
			}
			return true
		}
	}
	for _, m := range queue {
		dead[m] = !more
	}
	return false
}

// openLeads is for when no chain is left and a node still leads too many: those that could lead
// more hold too few replicas, as a slow node may. One of them gets a replica of a shard that the first leads.
func (c *census) openLeads() {
	leaders, counts := c.required(leads), c.required(replicas)
	order := slices.SortedStableFunc(slices.Values(c.leaders), func(a, b *member) int { return a.leads - b.leads })
	for _, over := range slices.Backward(order) {
		if over.leads <= leaders.most {
			return
		}
		for _, to := range order {
			if to.leads+to.due >= leaders.most || to.count >= counts.most || to.Filling >= maxFilling {
				continue
			}
			if e, from := c.chooseLed(over, to, counts); e != nil {
				c.transfer(e, from, to)
				to.leads++
				break
			}
		}
	}
}

// chooseLed returns a shard that leader leads, and the member whose replica of it can go to `to` with the least harm to zones.
func (c *census) chooseLed(leader, to *member, counts bounds) (best *entry, from *member) {
	var bestHarm int
	mayDoubleUp := c.mayDoubleUp()
	for e := range c.on(leader) {
		if e.lead != leader || !e.healthy || c.Busy(e.Shard) {
			continue
		}
		for _, r := range e.Replicas {
			m, clashes := c.byName[r.Node], c.Clashes(e.Shard, r, to.Zone)
			if m == nil || m == to || counts.under(m, m.count-1) || !c.Fits(e.Shard, r, to.Target) {
				continue
			}
			harm := clashes - c.Clashes(e.Shard, r, m.Zone)
			if (harm <= 0 || mayDoubleUp && clashes < catalog.Copies-1) && (best == nil || harm < bestHarm) {
				best, from, bestHarm = e, m, harm
			}
		}
	}
	return best, from
}
