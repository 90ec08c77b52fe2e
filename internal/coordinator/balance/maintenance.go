package balance

import (
	"slices"

	"github.com/longshore-db/longshore/internal/coordinator/health"
	"github.com/longshore-db/longshore/internal/pb"
)

// A node under maintenance has been called safe to stop, and may stop at any moment. So it is given a
// replica only if the shard can do without it.

// canSpare reports whether s would keep its majority if t replaced from and then stopped for maintenance.
func (r *Round) canSpare(s *pb.Shard, from *pb.Replica, t *Target) bool {
	return r.View.Maintenance(t.Name) == 0 ||
		!slices.ContainsFunc(s.Replicas, func(o *pb.Replica) bool { return o != from && !r.View.NodeVerdict(o.Node).Fit(health.ToStayUp) })
}

// secondUnderMaintenance reports whether t is under maintenance, and so is one of a new shard's team.
func (r *Round) secondUnderMaintenance(team []*Target, t *Target) bool {
	maintained := func(t *Target) bool { return r.View.Maintenance(t.Name) > 0 }
	return maintained(t) && slices.ContainsFunc(team, maintained)
}

// barredByMaintenance returns the nodes under maintenance that have room for a healthy shard, and may
// not take it because one of its members is under maintenance too.
func (c *census) barredByMaintenance() (names []string) {
	for _, m := range c.members {
		barred := func(e *entry) bool {
			holds := slices.ContainsFunc(e.Replicas, func(r *pb.Replica) bool { return r.Node == m.Name })
			return e.healthy && !holds && c.hasRoom(e.Shard, m.Target) && !c.canSpare(e.Shard, nil, m.Target)
		}
		if c.View.Maintenance(m.Name) > 0 && find(c.from(nil), barred) != nil {
			names = append(names, m.Name)
		}
	}
	return names
}
