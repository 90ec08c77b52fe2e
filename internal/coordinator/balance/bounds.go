package balance

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/longshore-db/longshore/internal/base/units"
	"github.com/longshore-db/longshore/internal/coordinator/catalog"
	"github.com/longshore-db/longshore/internal/coordinator/health"
	"github.com/longshore-db/longshore/internal/pb"
)

// Stuck begins what a job waits for, if the bounds are broken and nothing can be done about that now.
const Stuck = "the cluster cannot be made compact and even: "

const awaitingDrain = "waiting for a drain: "

// Mends reports whether what a job waits for is the balancer's own work.
func Mends(waitsFor string) bool {
	return waitsFor != "" && !strings.HasPrefix(waitsFor, Stuck) && !strings.HasPrefix(waitsFor, awaitingDrain)
}

// Breach says how the cluster is past compactness or the balance bound, or may be while the planned leads change hands. It is empty
// if neither. copied is the most bytes that one node has to give or take for the bound. It leaves out the shards of jobs that still load.
func Breach(v *health.View) (breach string, copied int64) {
	c := newCensus(NewRound(v), nil, nil, func() {})
	if breach = c.breach(int64(c.tally.Small)); breach == "" && first(c.in(health.IsUnmeasured)) != nil && !c.compactAtWorst() {
		breach = "shards that have shrunk have yet to be measured"
	}
	handovers, held, led := len(slices.Collect(c.in(health.IsHandingOver))), c.required(holding), c.required(leading)
	size := int64(storedBytes.sum(c.members) / max(1, holding.sum(c.members)))
	for _, m := range c.members {
		copied = max(copied, size*int64(max(m.holding-held.most, held.least-m.holding)))
		switch {
		case breach != "":
		case max(m.leading+handovers, m.leads) > c.mostLeads:
			breach = fmt.Sprintf("%s may come to lead over %d shards", m.Name, c.mostLeads)
		case m.holding < held.least || m.leading < led.least && slices.Contains(c.leaders, m):
			breach = fmt.Sprintf("%s holds %d replicas and leads %d shards, and the least is %d and %d", m.Name, m.holding, m.leading, held.least, led.least)
		}
	}
	return breach, copied
}

// holdToBounds says what the jobs wait for when compactness or the balance bound is breached and the balancer waits for nothing.
func (c *census) holdToBounds(verdict *Verdict, breach string, settling []*pb.JobRecord) {
	v := c.View
	absent, barred, expired := c.absentHolders(), c.barredByMaintenance(), c.expired()
	needsRepair := first(c.in(health.IsUnhealthy))
	switch {
	case len(c.Commands) > 0 || c.moving || c.repairing || slices.ContainsFunc(settling, c.loadedLately):
		verdict.pending = "making the cluster compact and even: " + breach
	case len(barred) > 0:
		verdict.pending = fmt.Sprintf("%s%s, and no shard may be on two nodes under maintenance, which keeps replicas off %s; "+
			"the job goes on when the maintenance ends (to end it now, run `longshore node maintain NAME --end`)", Stuck, breach, units.Some(barred))
	case len(expired) > 0 && c.exceeds(leading):
		verdict.pending = fmt.Sprintf("%s%s, and a node whose certificate has expired leads nothing; the job goes on once you have renewed that of %s "+
			"(run `longshore cert issue` again, and restart the node)", Stuck, breach, units.Some(expired))
	case len(v.Unplaced) == 0 && len(v.FailingNotes()) > 0:
		verdict.pending = Stuck + breach + ", and no other node can take the place of a failing one; repair that, or add a node"
	case len(v.Unplaced) == 0 && needsRepair == nil && len(c.draining) > 0: // its next copies are about to be ordered, or it waits for absent nodes
		verdict.pending = awaitingDrain + breach
	case len(v.Unplaced) > 0 || needsRepair == nil:
		verdict.pending = Stuck + breach + ", and other disks lack room; free space or add nodes, or repeat the restore with --emergency to accept that"
		verdict.NoRoom = breach
	case len(absent) > 0:
		verdict.pending = fmt.Sprintf("%s%s, and shards with a replica on %s cannot move; the job goes on when absent nodes return or their replicas are replaced "+
			"(for one that will not return, run `longshore node remove NAME`)", Stuck, breach, units.Some(absent))
	default:
		s := needsRepair.Shard
		verdict.pending = strings.TrimSuffix(fmt.Sprintf("%s%s, and shard %d cannot move: %s", Stuck, breach, s.Id, v.Note(s)), ": ")
	}
}

// replaceAbsent repairs every shard as soon as a job's own would be. One with a replica on an absent node can be
// neither moved nor merged. This ends with the breach, so the node keeps the rest for as long as usual.
// A failing node loses only the replicas that are in the way of a merge, or put it over the balance bound.
func (b *Balancer) replaceAbsent(c *census) {
	v, grace := c.View, c.newGrace().least
	over, _ := c.overfullFailing()
	for _, n := range v.Nodes() {
		failing := v.NodeVerdict(n.Name).Is(health.NodeFailing) && c.byName[n.Name] == nil
		if v.Away(n.Name) <= 0 && !failing || b.awaited(v, n) || len(c.Targets) < catalog.Copies {
			continue
		}
		absent := &member{Target: &Target{Name: n.Name}}
		overfull := slices.ContainsFunc(over, func(m *member) bool { return m.Name == n.Name })
		for e := range c.on(absent) {
			away := v.Away(n.Name)
			if failing && (overfull || c.awaitsMerge(e)) {
				away = max(away, v.FailingFor(n.Name))
			}
			if away <= 0 || !e.serves {
				continue
			}
			if away > grace && !c.Full() && !c.Busy(e.Shard) && !e.Reshaping() {
				c.replace(e.Shard, replicaOn(e, absent))
			}
			_, unplaced := v.Unplaced[e.Id]
			c.repairing = c.repairing || !unplaced
		}
	}
}

// boundedCounts are the counts that the balance bound limits: what nodes have now, whatever is planned for them.
var boundedCounts = []struct {
	words string
	metric
}{{"holds %d replicas", holding}, {"leads %d shards", leading}}

// breach says, with the numbers, how the census breaks compactness or the balance bound, or is empty. A node under the minimum
// counts only if an absent node may be the reason: otherwise the balancer has given it all that it can take.
func (c *census) breach(small int64) string {
	if most := int64(c.mostSmall()); small > most && c.smallHaveNeighbours() {
		return fmt.Sprintf("%d shards are under 1 MiB, and the bound is %d", small, most)
	}
	absent := len(c.absentHolders()) > 0
	for _, count := range boundedCounts {
		b := c.required(count.metric)
		for _, m := range c.members {
			if n := count.of(m); n > b.most || absent && b.under(m, n) && slices.Contains(c.sharing(count.metric), m) {
				return fmt.Sprintf("%s "+count.words+", and the bounds are %d to %d", m.Name, n, b.least, b.most)
			}
		}
	}
	if over, most := c.overfullFailing(); len(over) > 0 {
		return fmt.Sprintf("%s is failing and still holds %d replicas, and the bound is %d", over[0].Name, over[0].holding, most)
	}
	return cmp.Or(c.drainingBreach(), c.splitBreach())
}

// smallHaveNeighbours reports whether some small shard could ever be merged before another job ends.
func (c *census) smallHaveNeighbours() bool {
	return find(c.in(health.IsMergeDue), func(e *entry) bool { return c.neighbour(e, -1) != nil || c.neighbour(e, 1) != nil }) != nil
}

// absentHolders returns the nodes that are away and have replicas.
func (c *census) absentHolders() (names []string) {
	for _, n := range c.View.Nodes() {
		if n.State != pb.NodeRecord_GONE && c.View.Away(n.Name) > 0 && c.View.Holding(n.Name).Replicas > 0 {
			names = append(names, n.Name)
		}
	}
	return names
}

// expired returns the members whose certificates have expired.
func (c *census) expired() (names []string) {
	for _, m := range c.members {
		if c.View.NodeVerdict(m.Name).Is(health.NodeExpired) {
			names = append(names, m.Name)
		}
	}
	return names
}
