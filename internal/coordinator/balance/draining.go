package balance

import (
	"fmt"

	"github.com/longshore-db/longshore/internal/pb"
)

// A draining node takes no replicas, so it is no member of a census. But it serves what it still has, so the balance bound's maximum holds for it too.

// drainingHolders returns, by name, the counts of the live draining nodes that still have replicas.
func (c *census) drainingHolders() map[string]*member {
	holders := map[string]*member{}
	for _, n := range c.View.Nodes() {
		if share := c.tally.Share(n.Name); n.State == pb.NodeRecord_DRAINING && c.View.Away(n.Name) <= 0 && share.Holding+share.Leading > 0 {
			holders[n.Name] = &member{Target: &Target{Name: n.Name}, holding: share.Holding, leading: share.Leading}
		}
	}
	return holders
}

// busiestDraining returns the draining node with the highest count, or nil, and the mean over those nodes and the members.
func (c *census) busiestDraining(count metric) (busiest *member, mean float64) {
	sum := count.sum(c.members)
	for _, m := range c.draining {
		sum += count.of(m)
		if busiest == nil || count.of(m) > count.of(busiest) || count.of(m) == count.of(busiest) && m.Name < busiest.Name {
			busiest = m
		}
	}
	return busiest, float64(sum) / float64(max(1, len(c.members)+len(c.draining)))
}

// drainingBreach says, with the numbers, which draining node is over the balance bound's maximum, or is empty.
func (c *census) drainingBreach() string {
	for _, count := range standingCounts {
		if m, mean := c.busiestDraining(count.metric); m != nil && count.of(m) > Most(mean, MaxSkew) {
			return fmt.Sprintf("%s is draining and still "+count.words+", and the bound is %d", m.Name, count.of(m), Most(mean, MaxSkew))
		}
	}
	return ""
}
