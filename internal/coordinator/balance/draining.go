package balance

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/longshore-db/longshore/internal/coordinator/health"
	"github.com/longshore-db/longshore/internal/pb"
)

// A draining node takes no replicas, so it is no member of a census. But it serves what it still has, so the balance bound's maximum holds for it too.
// The same goes for a failing node.

// holders returns, by name, the counts of the live nodes of a kind that are no members and still have replicas.
func (c *census) holders(kind func(*pb.NodeRecord) bool) map[string]*member {
	holders := map[string]*member{}
	for _, n := range c.View.Nodes() {
		if share := c.tally.Share(n.Name); kind(n) && c.byName[n.Name] == nil && c.View.Away(n.Name) <= 0 && share.Holding+share.Leading > 0 {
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

// skewBesideDrains returns the most replicas on a member, as a multiple of the mean with the draining nodes.
func (c *census) skewBesideDrains() (skew float64) {
	if draining, mean := c.busiestDraining(holding); draining != nil && mean > 0 {
		for _, m := range c.members {
			skew = max(skew, float64(m.holding)/mean)
		}
	}
	return skew
}

// overfullFailing returns the failing nodes that hold more replicas than the balance bound allows, and that maximum.
func (c *census) overfullFailing() (over []*member, most int) {
	failing := c.holders(func(n *pb.NodeRecord) bool {
		return c.View.NodeVerdict(n.Name).Is(health.NodeFailing) && n.State == pb.NodeRecord_ACTIVE
	})
	over = slices.SortedFunc(maps.Values(failing), func(a, b *member) int { return strings.Compare(a.Name, b.Name) })
	most = Most(holding.mean(slices.Concat(c.members, over)), MaxSkew)
	return slices.DeleteFunc(over, func(m *member) bool { return m.holding <= most }), most
}

// drainingBreach says, with the numbers, which node is over the balance bound's maximum once the draining ones count towards
// the mean, or is empty. The end of the drains mends that, so nothing is moved for it.
func (c *census) drainingBreach() string {
	for _, count := range boundedCounts {
		m, mean := c.busiestDraining(count.metric)
		if m == nil {
			break
		}
		most := Most(mean, MaxSkew)
		if count.of(m) > most {
			return fmt.Sprintf("%s is draining and still "+count.words+", and the bound is %d", m.Name, count.of(m), most)
		}
		// A replica that is leaving counts as held again if it is elected, or its successor restarts.
		for _, name := range slices.Sorted(maps.Keys(c.draining)) {
			if held := len(c.View.Holding(name).Shards); !count.leadership && held > most {
				return fmt.Sprintf("%s is draining and still "+count.words+", and the bound is %d", name, held, most)
			}
		}
		// The members must lead what the draining nodes may not.
		if i := slices.IndexFunc(c.members, func(m *member) bool { return count.of(m) > most }); i >= 0 && !count.leadership {
			return fmt.Sprintf("%s "+count.words+", and the bound is %d while %s is draining", c.members[i].Name, count.of(c.members[i]), most, m.Name)
		}
	}
	return ""
}
