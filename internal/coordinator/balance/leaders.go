package balance

import (
	"slices"

	"github.com/longshore-db/longshore/internal/coordinator/catalog"
	"github.com/longshore-db/longshore/internal/coordinator/health"
	"github.com/longshore-db/longshore/internal/pb"
)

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
