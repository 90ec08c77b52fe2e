package balance

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/coordinator/catalog"
	"github.com/longshore-db/longshore/internal/coordinator/health"
	"github.com/longshore-db/longshore/internal/pb"
)

const (
	// evenSkew is the factor over the mean that the balancer works towards while no job waits, as far as zones allow.
	evenSkew = 1.02
	// evenFilling takes the place of maxFilling for those moves, which leaves the rest to repair and to clients.
	evenFilling = 2

	movingZonesApart = "moving replicas into different zones"
)

// member is one usable node's share of the shards in a census.
type member struct {
	*Target
	exempt  bool
	movable bool // some of its shards are healthy
	refused int  // see tryToGive
	count   int  // replicas
	holding int  // replicas that it has now, with those whose successors are still being filled
	leads   int  // shards that it should lead
	leading int  // shards that it does lead
	due     int  // shards, besides leads, that it will lead once its replicas have started
	bytes   int64

	ids     []uint64 // see idsOn
	doubled []*entry // see doubledOn

	// While leaders are spread: the leads that it can pass on, from the first offered of its ids.
	handoffs []*handoff
	offered  int
}

// census is the published shards that no loading job owns, which are the ones
// that compactness and the balance bound are about.
type census struct {
	*Round
	yield         func()
	steps, sorted int // work since it began, and ids sorted since the last yield

	loading       []uint64 // the jobs whose shards are left out
	tally         *health.Tally
	entries       map[uint64]*entry // those that have been looked at
	surplus       *entry            // see resize
	zones         int               // of the members; see countZones
	otherZones    bool              // see usesOtherZones
	listedDoubled bool              // see doubledOn

	members []*member
	leaders []*member // the members that may lead
	byName  map[string]*member
	// draining holds, by name, the live draining nodes that still have replicas. Only holding and leading are counted for them.
	draining map[string]*member
	// settling means that a job waits for the bounds, so only moves that they need are made.
	settling bool
	// quiet means that a job has just ended. Only what cannot wait is done, and no leader's replica is moved by choice:
	// its leadership would fall to a node that may be at the balance bound's maximum.
	quiet bool
	// moving means that an earlier order that changes the counts is still being carried out.
	moving bool
	// repairing means that absent nodes' replicas are being replaced for a job, or soon will be. That changes the mean.
	repairing bool
	// unheard is a shard that this leader has yet to hear of, or nil.
	unheard *entry
	// mostFilling is how many copies to one node may be under way for another to be ordered.
	mostFilling int
}

func newCensus(r *Round, settling []*pb.JobRecord, yield func()) *census {
	v := r.View
	v.ClassifyAll(yield)
	c := &census{Round: r, yield: yield, entries: map[uint64]*entry{}, byName: map[string]*member{}, settling: len(settling) > 0, mostFilling: maxFilling}
	for _, job := range v.Running() {
		if !catalog.Loaded(job) || v.Flow(job.Number).Late > 0 {
			c.loading = append(c.loading, job.Number)
		}
	}
	c.tally, c.zones = v.Tally(c.loading), countZones(r.Targets)
	for _, t := range r.Targets {
		share := c.tally.Share(t.Name)
		m := &member{
			Target: t, exempt: c.settling && exempt(settling, t.Name),
			count: share.Replicas, movable: share.Healthy > 0, holding: share.Holding, leads: share.Leads, leading: share.Leading, bytes: share.Bytes,
		}
		if !c.settling { // a job does not wait for them
			m.due = share.Due
		}
		c.byName[t.Name], c.members = m, append(c.members, m)
		if v.MayLead(t.Name) {
			c.leaders = append(c.leaders, m)
		}
	}
	c.draining, c.otherZones = c.holders(func(n *pb.NodeRecord) bool { return n.State == pb.NodeRecord_DRAINING }), c.usesOtherZones()
	if c.unheard = first(c.in(health.IsUnheard)); c.unheard != nil && c.mayEndUnheard(settling) {
		c.unheard = nil
	}
	c.moving = first(c.in(health.IsHandingOver)) != nil || find(c.in(health.IsUnsettled), c.progresses) != nil
	return c
}

// mayEndUnheard reports whether a job has long waited for shards that are unheard of, and compactness and the balance bound hold
// whatever those report. While clients' writes keep shards splitting, there are always some.
func (c *census) mayEndUnheard(settling []*pb.JobRecord) bool {
	if !slices.ContainsFunc(settling, func(job *pb.JobRecord) bool { return !c.loadedLately(job) }) {
		return false
	}
	small, mayLead, most := c.tally.Small, map[string]int{}, c.required(leading).most
	for e := range c.in(health.IsUnheard) {
		if small++; small > c.mostSmall() {
			return false
		}
		for _, r := range e.Members() {
			if mayLead[r.Node]++; c.byName[r.Node] != nil && c.byName[r.Node].leading+mayLead[r.Node] > most {
				return false
			}
		}
	}
	return true
}

// loadedLately allows for elections, restarts and the space of replicas that have left, which all take a moment.
func (c *census) loadedLately(job *pb.JobRecord) bool {
	return c.View.Now.Sub(time.UnixMilli(job.LoadedMs)) < reclaimTime
}

// mostSmall is the bound of compactness.
func (c *census) mostSmall() int { return max(1, c.View.TableCount()/50) }

// progresses reports whether a shard's order can be waited for. A copy to a node that is away, or has no room, may not end for minutes.
func (c *census) progresses(e *entry) bool {
	v := c.View
	_, unplaced := v.Unplaced[e.Id]
	return !unplaced && !slices.ContainsFunc(e.Replicas, func(r *pb.Replica) bool { return v.Away(r.Node) > 0 && v.Unfilled(e.Shard, r) && len(e.Leaving) > 0 })
}

// bounds is a range of counts.
type bounds struct{ least, most int }

func (b bounds) under(m *member, count int) bool { return count < b.least && !m.exempt }

// A metric is an amount that is spread over the members.
type metric struct {
	of         func(*member) int
	leadership bool // only the members that may lead share it
}

var (
	replicas    = metric{of: func(m *member) int { return m.count }}
	holding     = metric{of: func(m *member) int { return m.holding }}
	storedBytes = metric{of: func(m *member) int { return int(m.bytes) }}
	leads       = metric{of: func(m *member) int { return m.leads }, leadership: true}
	leading     = metric{of: func(m *member) int { return m.leading }, leadership: true}
)

// sharing returns the members over which count is spread.
func (c *census) sharing(count metric) []*member {
	if count.leadership {
		return c.leaders
	}
	return c.members
}

func (count metric) sum(members []*member) (sum int) {
	for _, m := range members {
		sum += count.of(m)
	}
	return sum
}

func (count metric) mean(members []*member) float64 {
	return float64(count.sum(members)) / float64(max(1, len(members)))
}

func (c *census) mean(count metric) float64 { return count.mean(c.members) }

// required returns the balance bound's limits on a count. A member that may not lead counts towards the mean like any other,
// unless it is failing.
func (c *census) required(count metric) bounds {
	mean := c.mean(count)
	if count.leadership {
		mean = count.mean(slices.DeleteFunc(slices.Clone(c.members), func(m *member) bool { return c.View.Failing(m.Name) }))
	}
	return bounds{int(mean / 2), Most(mean, MaxSkew)}
}

// wanted returns the bounds to work towards now.
func (c *census) wanted(count metric) bounds {
	if c.settling {
		return c.required(count)
	}
	mean := count.mean(c.sharing(count))
	most := Most(mean, evenSkew)
	if count.leadership {
		mean = count.level(c.leaders)
		most = max(most, Most(mean, 1), min(Most(mean, evenSkew), c.required(count).most))
	}
	return bounds{int(min(math.Ceil(mean*(2-evenSkew)), mean)), most}
}

// level is like mean, for leadership. A member can lead only the shards that it holds, so the others share the rest.
func (count metric) level(members []*member) float64 {
	rest := count.sum(members)
	sharing := slices.SortedFunc(slices.Values(members), func(a, b *member) int { return a.count - b.count })
	for len(sharing) > 1 && sharing[0].count*len(sharing) < rest {
		rest, sharing = rest-sharing[0].count, sharing[1:]
	}
	return float64(rest) / float64(max(1, len(sharing)))
}

func (c *census) within(count metric) bool {
	b := c.required(count)
	return !c.exceeds(count) && !slices.ContainsFunc(c.sharing(count), func(m *member) bool { return b.under(m, count.of(m)) })
}

// exceeds reports whether some member is over the balance bound's maximum.
func (c *census) exceeds(count metric) bool {
	most := c.required(count).most
	return slices.ContainsFunc(c.members, func(m *member) bool { return count.of(m) > most })
}

// skew returns the largest amount on a live node, as a multiple of the mean.
func (c *census) skew(amount metric) float64 {
	skew, most := 1.0, 0
	for _, m := range c.members {
		most = max(most, amount.of(m))
	}
	if most > 0 {
		skew = float64(most) / c.mean(amount)
	}
	if m, mean := c.busiestDraining(amount); m != nil && mean > 0 {
		skew = max(skew, float64(amount.of(m))/mean)
	}
	return skew
}

// Verdict is how compact and even a cluster is.
type Verdict struct {
	Balance *api.Balance
	Small   int64
	// DoubledUp counts the shards with more than one replica in a zone.
	DoubledUp int64
	// Pending says what compactness or the balance bound still waits for; empty if they hold.
	Pending string
	// NoRoom says how they are broken, if only a lack of room keeps them so. An emergency may end despite that.
	NoRoom string
}

// Even orders the merges and moves that make the cluster compact and
// balanced. settling lists the jobs that wait for that.
func (b *Balancer) Even(r *Round, settling []*pb.JobRecord) Verdict {
	c := newCensus(r, settling, b.Yield)
	c.quiet = !c.settling && r.View.Now.Before(b.quietUntil)
	verdict := Verdict{Balance: &api.Balance{
		ReplicaSkew: c.skew(holding), LeaderSkew: c.skew(leading),
		ByteSkew: c.skew(storedBytes),
	}}
	verdict.Small, verdict.DoubledUp = int64(c.tally.Small), int64(c.tally.DoubledUp)
	var breach string
	if c.settling && c.unheard == nil {
		breach = c.breach(verdict.Small)
	}
	if breach != "" && slices.ContainsFunc(settling, func(job *pb.JobRecord) bool { return !job.Held && job.TablesFailed == 0 }) {
		b.replaceAbsent(c)
	}
	if verdict.Pending = b.order(c, settling); verdict.Pending == "" && breach != "" {
		c.holdToBounds(&verdict, breach, settling)
	}
	return verdict
}

// order adds the next merges and moves to the round, and says which of them a job must wait for.
func (b *Balancer) order(c *census, settling []*pb.JobRecord) (pending string) {
	r := c.Round
	// Counts that lack a shard's leader or size prove nothing, so no job may end on them. Merges need no counts,
	// and must go on: each leaves its right shard unheard of for a while, so they would otherwise take turns.
	if c.unheard != nil && c.settling {
		pairs, _ := c.pairSmall()
		b.join(c, pairs)
		return fmt.Sprintf("waiting to hear how shard %d stands", c.unheard.Id)
	}
	// A job needs the bounds to hold as the cluster stands, and also once the orders under way are done.
	even := c.within(replicas) && c.within(leading) && c.within(leads) && (!c.settling || c.within(holding))
	// Zones come first. Merges and splits change the counts, so they come next.
	resizing := c.settling && !even && !c.repairing && c.resize()
	pairs, merging := c.pairSmall()
	spreading := c.spreadZones()
	if b.join(c, pairs); merging {
		return "merging small shards"
	}
	if resizing {
		return "splitting or merging shards, so that their count divides evenly enough"
	}
	if split := c.splitting(settling); split != "" {
		return split
	}
	if e := first(c.in(health.IsUnmeasured)); e != nil && c.settling {
		return fmt.Sprintf("waiting for shard %d to be measured", e.Id)
	}
	if c.moving = c.moving || len(r.Commands) > 0; c.settling && !even {
		c.exemptFull()
	}
	now := r.View.Now
	if !c.settling || !even || now.After(b.quietUntil) {
		b.evenSince = now
	}
	if c.settling {
		b.quietUntil = now.Add(afterJob)
	}
	// Within the balance bound there is no hurry: a job may end on this verdict, and its tables' first users come first.
	if c.settling && even || c.quiet {
		if c.exceeds(leads) { // as after a repair or a drain
			c.spreadLeaders()
		}
		if spreading {
			return movingZonesApart
		}
		if c.moving && now.Sub(b.evenSince) < handover {
			return "handing over leaders"
		}
		return ""
	}
	if even {
		c.mostFilling = evenFilling
	}
	before := len(r.Commands)
	c.spreadReplicas()
	c.spreadLeaders()
	if len(r.Commands) == before && !c.moving {
		c.openLeads()
	}
	if len(r.Commands) == before && !c.settling && !c.moving {
		c.spreadBytes()
	}
	if !even && (c.moving || len(r.Commands) > before) {
		return "evening out replicas and leaders"
	}
	if spreading {
		return movingZonesApart
	}
	return ""
}
