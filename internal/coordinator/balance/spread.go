package balance

import (
	"cmp"
	"slices"

	"github.com/longshore-db/longshore/internal/coordinator/catalog"
	"github.com/longshore-db/longshore/internal/coordinator/health"
	"github.com/longshore-db/longshore/internal/pb"
)

// spreadReplicas moves replicas from full nodes to empty ones. It doubles shards up in a zone only to
// bring a node down to the required maximum, and only when no other move is left or under way.
func (c *census) spreadReplicas() {
	if c.repairing { // the mean is about to rise
		return
	}
	required := c.required(replicas)
	if wanted := c.wanted(replicas); c.shift(wanted, amongPartners) || c.shift(wanted, freely) || c.moving || c.shift(required, toExempt) {
		return
	}
	if !c.mayDoubleUp() || c.shift(bounds{most: required.most}, doublingUp) {
		return
	}
	if c.settling { // the job could not end otherwise
		c.shift(bounds{most: required.most}, intoOneZone)
	}
}

// mayDoubleUp reports whether a bound may be met at the cost of a zone. It may not while the counts are about to change by
// themselves: as replicas leave absent or draining nodes or, unless a job could end sooner, as absent nodes return and failing ones recover.
func (c *census) mayDoubleUp() bool {
	draining := len(c.draining) > 0 && len(c.View.Unplaced) == 0
	return !c.repairing && !draining && (!c.awaitsNodes() && !c.awaitsRecovery() || !c.jobsAwaitNodes())
}

// allAwaitNodes reports whether each of the jobs has a replica on an absent node, and so cannot end however even the cluster is.
func (c *census) allAwaitNodes(jobs []*pb.JobRecord) bool {
	owners, waiting := NewOwners(jobs), map[*pb.JobRecord]bool{}
	for e := range c.in(health.IsUnhealthy) {
		if len(waiting) == len(jobs) {
			break
		}
		if slices.ContainsFunc(e.Replicas, func(r *pb.Replica) bool { return c.View.Away(r.Node) > 0 }) {
			for _, job := range owners.Of(e.Shard) {
				waiting[job] = true
			}
		}
	}
	return len(waiting) == len(jobs)
}

// awaitsRecovery reports whether a node has only lately begun to fail. It keeps its replicas, but they are
// left out of the mean, so the nodes of other zones look fuller than they will once it has recovered.
func (c *census) awaitsRecovery() bool {
	v := c.View
	return slices.ContainsFunc(v.Absent(), func(node string) bool {
		return v.NodeVerdict(node).Is(health.NodeFailing) && v.FailingFor(node) <= AbsenceTimeout
	})
}

// resort says which moves shift may make. Each allows those before it.
type resort int

const (
	amongPartners resort = iota // moves that are free, and give no partner to a node that has enough
	freely                      // moves that cost neither a zone nor a job's time
	toExempt                    // moves to nodes that were slow or absent during the job
	doublingUp                  // moves that put two replicas in one zone
	intoOneZone                 // moves that put all three there
)

// shift moves replicas until the counts are within b, and reports whether it moved any.
func (c *census) shift(b bounds, allowed resort) (moved bool) {
	order := slices.Clone(c.members)
	tries := 4 * len(order) // a stuck cluster must not cost nodes squared
	for _, m := range order {
		m.refused = 0
	}
	for again := true; again && !c.Full(); {
		again = false
		slices.SortStableFunc(order, func(a, b *member) int { return b.count - a.count })
		under := slices.DeleteFunc(slices.Clone(order), func(m *member) bool { return !b.under(m, m.count) })
		for _, from := range order {
			takers := order
			if c.step(); from.count <= b.most {
				takers = under
			}
			for _, to := range slices.Backward(takers) {
				if from.count-to.count < 2 || tries < 0 || to.Room <= 0 {
					continue
				}
				if from.count <= b.most && !b.under(to, to.count) || to.exempt && allowed < toExempt {
					continue
				}
				c.step()
				if !c.mayCopyTo(to.Target, c.mostFilling) {
					c.moving = c.moving || c.View.NodeVerdict(to.Name).Is(health.NodeOverdue) // so that no worse move is made instead
					continue
				}
				if c.onlyDoubled(from, to, allowed) && len(c.doubledOn(from)) == 0 || allowed == amongPartners && c.outOfReach(from.Name, to.Name) {
					continue
				}
				if e := c.tryToGive(from, to, (from.bytes-to.bytes)/int64(from.count-to.count), allowed); e != nil {
					c.transfer(e, from, to)
					moved, again = true, true
					break
				}
				tries--
			}
		}
	}
	return moved
}

// tryToGive is choose, but gives up on a node that has been offered thousands of shards in vain, as when
// its disk has less room than any needs. A stuck cluster must not cost a look at every shard.
func (c *census) tryToGive(from, to *member, size int64, allowed resort) *entry {
	if to.refused > 2*health.PieceShards {
		return nil
	}
	before := c.steps
	e := c.choose(from, to, size, allowed)
	if e == nil {
		to.refused += c.steps - before
	}
	return e
}

// choose returns the shard to move between two nodes: the one that does most
// for zones, then for the limit on partners, then one that need not change its leader, then the one nearest to
// size. It returns nil if none can go.
func (c *census) choose(from, to *member, size int64, allowed resort, except ...*entry) (best *entry) {
	const enough = 128
	if !from.movable {
		return nil
	}
	var bestHarm, seen int
	candidates := c.on(from)
	if c.onlyDoubled(from, to, allowed) {
		candidates = slices.Values(c.doubledOn(from))
	}
	for e := range candidates {
		if !e.healthy || c.Busy(e.Shard) || c.pinned(e, from) || allowed <= freely && c.keptForLoad(e, from, to) || slices.Contains(except, e) {
			continue
		}
		r := replicaOn(e, from)
		clashes := c.Clashes(e.Shard, r, to.Zone)
		harm := clashes - c.Clashes(e.Shard, r, from.Zone)
		if !c.Fits(e.Shard, r, to.Target) || harm > 0 && (allowed < doublingUp || allowed < intoOneZone && clashes == catalog.Copies-1) {
			continue
		}
		excess := c.excessPartners(e.Shard, r, to.Target)
		if excess > 0 && allowed == amongPartners {
			continue
		}
		if harm = 2 * (catalog.Copies*harm + excess); e.lead == from {
			harm++
		}
		if best == nil || cmp.Or(harm-bestHarm, cmp.Compare(abs(e.stored-size), abs(best.stored-size))) < 0 {
			best, bestHarm = e, harm
		}
		if seen++; seen == enough {
			break
		}
	}
	return best
}

// onlyDoubled reports whether only a shard that is doubled up may move between two members. With as many zones as
// replicas, any other that is healthy has a replica in each zone.
func (c *census) onlyDoubled(from, to *member, allowed resort) bool {
	return allowed < doublingUp && c.zones == catalog.Copies && !c.otherZones && from.Zone != to.Zone
}

// usesOtherZones reports whether healthy shards have replicas in a zone with no member, as on a node that is failing or draining.
func (c *census) usesOtherZones() bool {
	return slices.ContainsFunc(c.View.Nodes(), func(n *pb.NodeRecord) bool {
		return c.byName[n.Name] == nil && c.tally.Share(n.Name).Healthy > 0 && !slices.ContainsFunc(c.members, func(m *member) bool { return m.Zone == n.Zone })
	})
}

// doubledOn returns the entries that are doubled up and have a replica on a member.
func (c *census) doubledOn(m *member) []*entry {
	if !c.listedDoubled {
		c.listedDoubled = true
		for e := range c.in(health.IsDoubledUp) {
			for _, r := range e.Replicas {
				if holder := c.byName[r.Node]; holder != nil {
					holder.doubled = append(holder.doubled, e)
				}
			}
		}
	}
	return m.doubled
}

// pinned reports whether m's replica of e must stay for now because it leads: just after a job, or if its lead would
// put another node past the balance bound. A job that waits has the leaders evened out again before it ends.
func (c *census) pinned(e *entry, m *member) bool {
	if e.lead != m || c.settling {
		return false
	}
	next := c.nextLead(e)
	return c.quiet || next != nil && next.leads+next.due >= c.mostLeads
}

// nextLead returns the member that the catalog will plan as e's leader if the present one's replica is moved, or nil.
func (c *census) nextLead(e *entry) (next *member) {
	for _, r := range e.Replicas {
		if m := c.byName[r.Node]; m != nil && m != e.lead && (next == nil || m.leads < next.leads) {
			next = m
		}
	}
	return next
}

// exemptFull frees the nodes that have no room for another shard from the minimum.
func (c *census) exemptFull() {
	least := c.required(replicas).least
	for _, m := range c.members {
		if !m.exempt && min(m.count, m.holding) < least && find(c.from(nil), func(e *entry) bool { return c.Fits(e.Shard, nil, m.Target) }) == nil {
			c.Exempt(m.Name)
		}
	}
}

func (c *census) transfer(e *entry, from, to *member) {
	c.Move(e.Shard, replicaOn(e, from), to.Target, pb.Move_BALANCE)
	if next := c.nextLead(e); e.lead == from && next != nil && !c.settling {
		from.leads--
		next.leads++
		e.leadFrom(next)
	}
	from.passReplica(e, to)
}

func abs(n int64) int64 { return max(n, -n) }

// spreadBytes swaps a large replica for a small one between a heavy and a
// light node, which leaves the counts as they are.
func (c *census) spreadBytes() {
	const manyReplicas = 32 // from this many a node, one replica is a small enough step for bytes to come within a twentieth
	order := slices.SortedFunc(slices.Values(c.members), func(a, b *member) int { return cmp.Compare(b.bytes, a.bytes) })
	mean := int64(c.mean(storedBytes))
	limit := mean + mean/4
	if c.mean(replicas) >= manyReplicas {
		limit = mean + mean/20
	}
	used := map[*member]bool{}
	for _, heavy := range order {
		if heavy.bytes <= limit {
			return
		}
		for _, light := range slices.Backward(order) {
			if light.bytes >= mean || used[light] {
				continue
			}
			if c.swap(heavy, light, mean/100) {
				used[light] = true
				break
			}
		}
	}
}

// swap narrows the gap between two nodes by at least gain on each side, if it can.
func (c *census) swap(heavy, light *member, gain int64) bool {
	c.step()
	gap := heavy.bytes - light.bytes
	small := c.tryToGive(light, heavy, 0, freely)
	if small == nil {
		return false
	}
	large := c.tryToGive(heavy, light, small.stored+gap/2, freely)
	if large == nil {
		return false
	}
	if shift := large.stored - small.stored; shift <= gain || shift >= gap-gain {
		return false
	}
	c.transfer(large, heavy, light)
	c.transfer(small, light, heavy)
	return true
}
