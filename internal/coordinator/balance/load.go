package balance

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/coordinator/catalog"
	"github.com/longshore-db/longshore/internal/coordinator/health"
	"github.com/longshore-db/longshore/internal/pb"
)

// This file spreads clients' load. It begins when a node is hot, and goes on while it finds something to do for any node
// with over evenLoad times the mean. Each step takes load from such a node: it splits a shard whose load is too large
// to place, or moves the lead of a warm shard, or else a replica. A move must lower the larger of the two nodes' loads.
// A copy takes from its sender's clients, and its shard can neither split nor change its leader meanwhile. So copies come last,
// and each node sends one at a time.
//
// The counts of replicas and leaders are then evened out with other shards. Only if those cannot meet the balance bound
// does a warm shard move against its load, and it is then left alone for a while. So the two do not undo each other's moves.

// Loads are given as multiples of a node's mean.
const (
	evenLoad = 1.2
	// A node must have over copyLoad for a copy to be worth its cost.
	copyLoad = 1.3
	// After a move, its target must have this much less load than its source had before, so that noise cannot call for the reverse.
	margin = 0.15
	// A shard with over coarseLoad is split before anything else is tried, and one with over fineLoad if no change of leader helps.
	coarseLoad = 1.0
	fineLoad   = 0.25
)

const (
	// loadVersion is the cluster version from which shards are split and copied for their load.
	loadVersion = 6
	// loadSteps bounds the steps that one census tries.
	loadSteps = 16
	// loadPatience is how long spreading goes on after its last step.
	loadPatience = 20 * time.Second
	// edgeWait is how long a leader may need to find where a shard's load divides.
	edgeWait = 15 * time.Second
	// copyWait follows each split or change of leader, so that its outcome is measured and the next is tried before any copy.
	copyWait = 5 * time.Second
	// overruledRest is how long a shard that the balance bound has moved is left there.
	overruledRest = 5 * time.Minute
	// coolMerges bounds the merges of cooled shards that are under way.
	coolMerges = 8
)

// SpreadsLoad reports whether load is being spread, or should be. That takes frequent censuses.
func (b *Balancer) SpreadsLoad(v *health.View) bool {
	return v.Now.Before(b.spreadLoadUntil) || slices.ContainsFunc(v.Nodes(), func(n *pb.NodeRecord) bool { return v.Heat(n.Name) > 0 })
}

// weigh gives the members the loads that they will have once the orders under way are done, and lists their warm shards.
// A copy takes long, so meanwhile its shard also counts for the member that still leads it.
func (c *census) weigh() {
	v := c.View
	planned := func(s *pb.Shard) *pb.Replica {
		if r := s.Member(s.Leader); r != nil && c.byName[r.Node] != nil && v.NodeVerdict(r.Node).Fit(health.ToLead) {
			return r
		}
		return v.ShardVerdict(s).Leader
	}
	for name, load := range v.NodeLoads(planned) {
		if m := c.byName[name]; m != nil {
			m.load = load / v.LoadLevel()
		}
	}
	for e := range c.withIDs(slices.DeleteFunc(v.BusiestShards(), func(id uint64) bool { return !v.Warm(id) })) {
		l := v.Load(e.Id)
		if l == nil { // it has gone while the census yielded
			continue
		}
		e.load, e.following = l.Load/v.LoadLevel(), l.Following()/v.LoadLevel()
		if sender := c.byName[v.ShardVerdict(e.Shard).Leader.GetNode()]; sender != nil && len(e.Leaving) > 0 {
			if sender.sends = true; planned(e.Shard).GetNode() != sender.Name {
				sender.load += e.leading()
			}
		}
		if lead := c.byName[planned(e.Shard).GetNode()]; lead != nil && e.lead != nil && lead != e.lead {
			e.lead.leads--
			lead.leads++
			e.lead = lead
		}
		for _, r := range e.Replicas {
			if m := c.byName[r.Node]; m != nil {
				m.warm = append(m.warm, e)
			}
		}
	}
}

// spreadLoad adds the next steps that spread load to the round.
func (b *Balancer) spreadLoad(c *census) {
	c.weigh()
	if c.spreadsLoad = b.SpreadsLoad(c.View); !c.spreadsLoad {
		return
	}
	left := slices.Clone(c.members)
	for step := 0; step < loadSteps && len(left) > 0; step++ {
		from := slices.MaxFunc(left, func(a, b *member) int { return cmp.Compare(a.load, b.load) })
		if from.load <= evenLoad {
			return
		}
		free := slices.DeleteFunc(slices.Clone(from.warm), func(e *entry) bool {
			return !e.healthy || !e.keepsUp || e.lead == nil || c.Busy(e.Shard) || c.View.Now.Before(b.overruled[e.Id])
		})
		switch now := c.View.Now; {
		case c.splitForLoad(from, free, coarseLoad) || c.moveForLoad(from, free, c.leadMoves) || c.splitForLoad(from, free, fineLoad):
			b.spreadLoadUntil, b.copyLoadFrom = now.Add(loadPatience), now.Add(copyWait)
		case from.load > copyLoad && now.After(b.copyLoadFrom) && c.moveForLoad(from, free, c.copyMoves):
			b.spreadLoadUntil = now.Add(loadPatience)
		default:
			left = slices.DeleteFunc(left, func(m *member) bool { return m == from })
		}
	}
}

// splitForLoad splits the first of some shards that a member leads, has more than a load, and has an edge.
func (c *census) splitForLoad(m *member, shards []*entry, above float64) bool {
	for _, e := range shards {
		l := c.View.Load(e.Id)
		if e.lead != m || e.load <= above || e.KeepSmall || l == nil || len(l.Edge) < keys.PrefixLen || c.View.Version() < loadVersion {
			continue
		}
		if table, _ := keys.Decode(l.Edge); c.View.Table(table) != nil {
			stored, logical := c.View.Sizes(e.Shard)
			split := &pb.BeginSplit{At: catalog.At(e.Shard), Key: l.Edge, StoredBytes: stored, LogicalBytes: logical, ForLoad: true}
			c.Add(&pb.Command{Kind: &pb.Command_BeginSplit{BeginSplit: split}}, e.Shard)
			return true
		}
	}
	return false
}

// A loadMove gives a member the lead of a shard, or a replica, or both.
type loadMove struct {
	e        *entry
	to       *member
	replaced *pb.Replica // nil if the member has a replica
	leads    bool
	gain     float64 // by how much the larger of the two members' loads falls
}

// moveForLoad makes the move of one of some shards that does most for a member, if any does enough.
func (c *census) moveForLoad(from *member, shards []*entry, moves func(*member, *entry) []loadMove) bool {
	var best loadMove
	for _, e := range shards {
		c.step()
		for _, m := range moves(from, e) {
			if m.gain > best.gain {
				best = m
			}
		}
	}
	e, to := best.e, best.to
	switch {
	case e == nil:
		return false
	case best.replaced == nil:
		c.Add(&pb.Command{Kind: &pb.Command_Lead{Lead: &pb.Lead{Shard: e.Id, Replica: replicaOn(e, to).Id}}}, e.Shard)
	default:
		c.Move(e.Shard, best.replaced, to.Target, pb.Move_BALANCE)
		c.Commands[len(c.Commands)-1].GetMove().Leads = best.leads
		old := c.byName[best.replaced.Node]
		old.passReplica(e, to)
		old.warm = slices.DeleteFunc(old.warm, func(o *entry) bool { return o == e })
		to.warm, e.lead.sends = append(to.warm, e), true
		if best.leads {
			from.load += e.leading() // as in weigh
		}
	}
	if best.leads {
		from.leads--
		to.leads++
		e.leadFrom(to)
	}
	return true
}

// gain returns by how much the larger of two loads falls if from sheds some and to takes some, or zero if that is not worth a move.
// A large load needs a wider margin, or it would only be passed around.
func gain(from, to *member, shed, taken float64) float64 {
	if to.load+taken > from.load-max(margin, taken/4) {
		return 0
	}
	return min(shed, from.load-to.load-taken)
}

// leadMoves lists the ways in which a member can pass the lead of a shard to another of its replicas.
func (c *census) leadMoves(from *member, e *entry) (moves []loadMove) {
	for _, r := range e.Replicas {
		if to := c.byName[r.Node]; e.lead == from && to != nil && to != from && c.View.Sound(e.Shard, r) && c.mayLeadFewer(from) && c.mayLeadMore(to) {
			moves = append(moves, loadMove{e: e, to: to, leads: true, gain: gain(from, to, e.leading(), e.leading())})
		}
	}
	return moves
}

// copyMoves lists the best new place for each replica whose move can relieve a member. If that leads the shard, so does the new one.
func (c *census) copyMoves(from *member, e *entry) (moves []loadMove) {
	l := c.View.Load(e.Id)
	if c.View.Version() < loadVersion || l == nil || e.lead.sends {
		return nil
	}
	if e.lead != from && e.lead.load > from.load-2*margin {
		return nil // the copy would make its sender the busiest
	}
	if e.load > coarseLoad && (l.Since.IsZero() || c.View.Now.Sub(l.Since) < edgeWait) {
		return nil // it may be about to split, which the copy would hold up
	}
	leads, counts := e.lead == from, c.required(replicas)
	if leads && !c.mayLeadFewer(from) {
		return nil
	}
	for _, r := range e.Replicas {
		shed, taken := 0.0, e.following
		if leads {
			shed, taken = e.leading(), e.load
		}
		if r.Node == from.Name {
			shed += e.following
		}
		if shed < margin/4 || c.byName[r.Node] == nil || c.byName[r.Node].count <= counts.least {
			continue
		}
		t := c.Best(e.Shard, r, func(t *Target) float64 {
			to := c.byName[t.Name]
			// One replica past the bound is made up for by a cold one, in the same round.
			full := to.count > counts.most || len(to.warm) >= counts.most
			if full || t.Name == r.Node || gain(from, to, shed, taken) == 0 || c.Harm(e.Shard, r, t) > 0 || !c.mayCopyTo(t, evenFilling) || leads && !c.mayLeadMore(to) {
				return math.Inf(1)
			}
			return to.load
		})
		if t != nil {
			to := c.byName[t.Name]
			// Of equal moves, the one that takes a replica from the fullest node wins.
			tie := float64(c.byName[r.Node].count) * 1e-9
			moves = append(moves, loadMove{e, to, r, leads, gain(from, to, shed, taken) + tie})
		}
	}
	return moves
}

// mayLeadMore reports whether a member can lead one more warm shard within the balance bound, if need be in place of a cold one.
func (c *census) mayLeadMore(m *member) bool {
	verdict := c.View.NodeVerdict(m.Name)
	return m.warmLeads() < c.mostLeads && m.leads <= c.mostLeads && verdict.Fit(health.ToLead) && !verdict.Is(health.NodeOverdue)
}

// mayLeadFewer is the same for one fewer.
func (c *census) mayLeadFewer(m *member) bool {
	return m.warmLeads()+m.count-len(m.warm) > c.leastLeads
}

func (m *member) warmLeads() (count int) {
	for _, e := range m.warm {
		if e.lead == m {
			count++
		}
	}
	return count
}

// leading returns the load that e's leader has beyond a follower's.
func (e *entry) leading() float64 { return e.load - e.following }

// leadFrom gives e's lead, and the load that goes with it, to a member.
func (e *entry) leadFrom(to *member) {
	e.lead.load -= e.leading()
	to.load += e.leading()
	e.lead = to
}

// passReplica counts the move of m's replica of e, apart from any lead.
func (m *member) passReplica(e *entry, to *member) {
	m.count, m.bytes, m.load = m.count-1, m.bytes-e.stored, m.load-e.following
	to.count, to.bytes, to.load = to.count+1, to.bytes+e.stored, to.load+e.following
}

// overloads reports whether evening out the counts must not move so much load between two members.
func (c *census) overloads(from, to *member, load float64) bool {
	return load > 0 && !c.overrules && to.load+load > max(from.load-margin, evenLoad-margin)
}

// keptForLoad reports whether evening out the counts must leave a member's replica of e where it is.
func (c *census) keptForLoad(e *entry, from, to *member) bool {
	return !c.overrules && (e.load > 0 && e.lead == from || c.spreadsLoad && e.load > coarseLoad) || c.overloads(from, to, e.following)
}

// overrule meets the balance bound whatever that does to the load, and notes the warm shards that it moves.
func (b *Balancer) overrule(c *census) {
	var free []*entry
	for _, m := range c.members {
		free = append(free, slices.DeleteFunc(slices.Clone(m.warm), func(e *entry) bool { return c.Busy(e.Shard) })...)
	}
	if len(free) == 0 {
		return
	}
	c.overrules = true
	c.spreadReplicas()
	c.spreadLeaders()
	for _, e := range free {
		if c.Busy(e.Shard) {
			b.overruled[e.Id] = c.View.Now.Add(overruledRest)
		}
	}
}

// pairCooled pairs the two sides of edges that were made for load, if both have cooled and fit in one shard.
func (c *census) pairCooled() (pairs []pair) {
	paired := map[*entry]bool{}
	for right := range c.in(health.HasLoadEdge) {
		if len(pairs) == coolMerges {
			break
		}
		if !c.View.Cool(right.Id) || paired[right] {
			continue
		}
		left := c.partner(right, -1)
		if left == nil || paired[left] || !c.View.Cool(left.Id) || 3*(left.stored+right.stored) > 2*min(left.SplitSize, right.SplitSize) {
			continue
		}
		paired[left], paired[right] = true, true
		if left.stored < right.stored {
			pairs = append(pairs, pair{left, right})
		} else {
			pairs = append(pairs, pair{right, left})
		}
	}
	return pairs
}
