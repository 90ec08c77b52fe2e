package balance

import (
	"slices"

	"github.com/longshore-db/longshore/internal/pb"
)

// spreadZones moves apart replicas that faults left in one zone. Where the
// counts leave no room for that, it swaps with a replica that loses nothing by
// moving. Every step leaves fewer replicas doubled up, so it comes to an end.
func (c *census) spreadZones() {
	if !slices.ContainsFunc(c.members, func(m *member) bool { return m.Zone != c.members[0].Zone }) {
		return
	}
	most := c.required(replicas).most
	least := c.required(replicas).least
	order := slices.SortedStableFunc(slices.Values(c.members), func(a, b *member) int { return a.count - b.count })
	swaps := 4 * len(order) // searches for a swap, which are slow where zones are simply uneven
	for _, e := range c.entries {
		from, r := c.doubled(e)
		if from == nil || c.Full() {
			continue
		}
		for _, to := range order {
			if c.Clashes(e.Shard, r, to.Zone) >= c.Clashes(e.Shard, r, from.Zone) || to.Filling >= maxFilling || !c.Fits(e.Shard, r, to.Target) {
				continue
			}
			if to.count < most && from.count > least {
				c.transfer(e, from, to)
				break
			}
			if swaps--; swaps < 0 {
				return
			}
			if back := c.choose(to, from, e.stored, false); back != nil && from.Filling < maxFilling {
				c.transfer(e, from, to)
				c.transfer(back, to, from)
				break
			}
		}
	}
}

// doubled returns the fullest node on which e shares a zone with another of its replicas, or nils.
func (c *census) doubled(e *entry) (on *member, replica *pb.Replica) {
	if !e.healthy || c.Busy(e.Shard) {
		return nil, nil
	}
	for _, r := range e.Replicas {
		if m := c.byName[r.Node]; m != nil && c.Clashes(e.Shard, r, m.Zone) > 0 && (on == nil || m.count > on.count) {
			on, replica = m, r
		}
	}
	return on, replica
}
