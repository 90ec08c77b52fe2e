package balance

import (
	"cmp"
	"slices"

	"github.com/longshore-db/longshore/internal/coordinator/catalog"
	"github.com/longshore-db/longshore/internal/coordinator/health"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/plan"
)

// resize changes the count of shards if the balance bound cannot be met with these, but can with a few more or fewer.
// That is so when some nodes can take no more, and rounding the maximum down leaves the others just short.
// It splits the largest shards or, if too few can be split, marks the smallest for a merge.
// It reports whether a split or merge is under way.
func (c *census) resize() bool {
	toAdd := func(divisible int) int {
		more, _ := plan.ShardsToAdd(c.capacities(), replicas.sum(c.members), c.tally.Shards, divisible)
		return more
	}
	if toAdd(c.tally.Shards) == 0 {
		return false
	}
	var fit, divisible []*entry
	var underWay bool
	for e := range c.from(nil) {
		if e.KeepSmall || !e.keepsUp {
			continue
		}
		underWay = underWay || e.Reshaping() && c.viable(e) || e.Halve && e.splitDue && e.healthy
		if (!e.Halve || e.splitDue) && plan.Divisible(c.View.Sizes(e.Shard)) {
			divisible = append(divisible, e)
		}
		if c.viable(e) {
			fit = append(fit, e)
		}
	}
	more := toAdd(len(divisible))
	if more == 0 || underWay {
		return more != 0
	}
	bySize := func(a, b *entry) int { return cmp.Compare(a.stored, b.stored) }
	if more < 0 && len(fit) > 0 {
		c.surplus = slices.MinFunc(fit, bySize)
		c.surplus.surplus = true
	}
	slices.SortStableFunc(divisible, bySize)
	before := len(c.Commands)
	for _, e := range divisible[len(divisible)-max(more, 0):] {
		if e.healthy && !e.Halve && !c.Busy(e.Shard) && !c.Full() {
			c.Add(&pb.Command{Kind: &pb.Command_BeginSplit{BeginSplit: &pb.BeginSplit{At: catalog.At(e.Shard)}}}, e.Shard)
		}
	}
	return len(c.Commands) > before
}

// capacities says what each member could hold, in replicas of the mean size.
func (c *census) capacities() (all []plan.Capacity) {
	size := int64(storedBytes.sum(c.members) / max(1, replicas.sum(c.members)))
	for _, m := range c.members {
		all = append(all, plan.Capacity{Replicas: m.count + plan.Fitting(m.Room, size), Leads: c.View.NodeVerdict(m.Name).Fit(health.ToLead)})
	}
	return all
}
