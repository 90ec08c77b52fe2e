package health

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/pb"
)

// This file keeps what the nodes say of their clients' requests. Each lists only its busiest shards and tables, so all of it costs
// time in nodes. Load is in small reads a second: see package meter.
//
// A node is hot if it has far more load than the mean, and that comes from clients who prefer some data to the rest.
// Requests that are uniform over keys, tables or shards make no node hot, since spreading replicas and bytes spreads those.

const (
	// loadMemory is how long a report on load counts.
	loadMemory = 4 * time.Second
	// leastLevel is a load that any node bears with ease. The mean is taken to be no less.
	leastLevel = 400
	// A node is hot once it has had hotRatio times the mean for hotAfter.
	hotRatio = 1.5
	hotAfter = 5 * time.Second
	// A shard is warm if it has one part in warmPart of a node's mean load, and cool once it has not been for coolAfter.
	warmPart  = 16
	coolAfter = 5 * time.Minute
	// manyTables in one shard cannot be used alike if the few that a node lists have a third of its requests.
	manyTables = 128
)

// Rates are those of requests, a second.
type Rates struct{ Requests, Bytes, Load, WriteLoad float64 }

// mix returns a share of r plus a share of o, which may be nil.
func (r Rates) mix(share float64, o *pb.Rates, oShare float64) Rates {
	return Rates{
		share*r.Requests + oShare*o.GetRequests(), share*r.Bytes + oShare*o.GetBytes(),
		share*r.Load + oShare*o.GetLoad(), share*r.WriteLoad + oShare*o.GetWriteLoad(),
	}
}

// Following returns the load that a shard puts on a replica that does not lead.
func (r Rates) Following() float64 { return r.WriteLoad / 2 }

// ShardLoad is what is known of a busy shard.
type ShardLoad struct {
	Rates
	// Edge divides the load and leaves no part small. It is nil if no such key is known.
	Edge []byte
	// Since is when the shard's present leader began to measure it with its present bounds. It is zero while Rates are a guess.
	Since time.Time

	node     string // that last reported it
	reported time.Time
}

// demand is the view's part on load.
type demand struct {
	shards map[uint64]*ShardLoad
	warm   map[uint64]time.Time // when each was last, within coolAfter
	began  time.Time            // when this leader first weighed the nodes

	weighed time.Time
	level   float64
	total   float64
}

// nodeDemand is a Status's part on load.
type nodeDemand struct {
	report   *pb.LoadReport // nil if none counts
	reported time.Time
	load     float64
	hotSince time.Time // zero unless it has hotRatio times the mean
}

func (v *View) takeLoad(node string, report *pb.LoadReport) {
	if report == nil {
		return
	}
	n := &v.Status(node).demand
	n.report, n.reported = report, v.Now
	for _, r := range report.Shards {
		s := v.Shard(r.Shard)
		if s == nil || !s.Published || !bytes.Equal(s.End, r.End) {
			continue
		}
		if leader, _ := v.Leader(s); leader.GetNode() != node {
			continue
		}
		l := v.demand.shards[s.Id]
		if l == nil || l.node != node {
			l = &ShardLoad{Rates: Rates{}.mix(0, r.Rates, 1), Since: v.Now, node: node}
			v.setLoad(s.Id, l)
		}
		l.Rates, l.Edge, l.reported = l.mix(0.5, r.Rates, 0.5), r.Edge, v.Now
	}
}

func (v *View) setLoad(shard uint64, l *ShardLoad) {
	if v.demand.shards == nil {
		v.demand.shards, v.demand.warm = map[uint64]*ShardLoad{}, map[uint64]time.Time{}
	}
	v.demand.shards[shard] = l
}

// reshapeLoad gives each half of a split shard half of its load, until they are measured.
func (v *View) reshapeLoad(before, after *pb.Shard) {
	l := v.demand.shards[before.GetId()]
	switch {
	case l == nil || after != nil && bytes.Equal(before.End, after.End):
	case after == nil || before.Split == nil:
		delete(v.demand.shards, before.Id)
	default:
		for _, id := range []uint64{before.Id, before.Split.Right} {
			v.setLoad(id, &ShardLoad{Rates: l.mix(0.5, nil, 0), reported: v.Now})
			v.demand.warm[id] = v.Now
		}
	}
}

// weighNodes forgets old reports, and finds the hot nodes and warm shards. It does so once a second.
func (v *View) weighNodes() {
	all := &v.demand
	if v.Now.Sub(all.weighed) < time.Second {
		return
	}
	if all.weighed = v.Now; all.began.IsZero() {
		all.began = v.Now
	}
	maps.DeleteFunc(all.shards, func(id uint64, l *ShardLoad) bool { return v.Now.Sub(l.reported) > loadMemory || v.Shard(id) == nil })
	maps.DeleteFunc(all.warm, func(_ uint64, at time.Time) bool { return v.Now.Sub(at) > coolAfter })
	for _, n := range v.nodes {
		if v.Now.Sub(n.demand.reported) > loadMemory {
			n.demand.report = nil
		}
	}
	byNode, sum := v.NodeLoads(func(s *pb.Shard) *pb.Replica { return v.ShardVerdict(s).Leader }), 0.0
	for _, load := range byNode {
		sum += load
	}
	all.level, all.total = max(sum/float64(max(1, len(v.Usable()))), leastLevel), 0
	for id, l := range all.shards {
		if all.total += l.Load; l.Load*warmPart >= all.level {
			all.warm[id] = v.Now
		}
	}
	for _, n := range v.nodes {
		all.total += n.demand.report.GetOtherLoad()
	}
	uneven := sync.OnceValue(v.hasFavourites)
	for name, n := range v.nodes {
		if n.demand.load = byNode[name]; n.demand.load < hotRatio*all.level {
			n.demand.hotSince = time.Time{}
		} else if n.demand.hotSince.IsZero() && uneven() {
			n.demand.hotSince = v.Now
		}
	}
}

// servesMuch reports whether the node has more load than any bears with ease.
func (n *Status) servesMuch() bool { return n.demand.load > leastLevel }

// NodeLoads returns the load of each node that has any, if the busy shards are led as given.
func (v *View) NodeLoads(leaderOf func(*pb.Shard) *pb.Replica) map[string]float64 {
	byNode := map[string]float64{}
	for name, n := range v.nodes {
		if other := n.demand.report.GetOtherLoad(); other > 0 {
			byNode[name] = other
		}
	}
	for id, l := range v.demand.shards {
		s := v.Shard(id)
		if s == nil {
			continue
		}
		for _, r := range s.Replicas {
			byNode[r.Node] += l.Following()
		}
		if leader := leaderOf(s); leader != nil {
			byNode[leader.Node] += l.Load - l.Following()
		}
	}
	return byNode
}

// hasFavourites reports whether clients prefer some warm shard to other data, or a few of its tables to the rest.
// Splitting such a shard can hide both, so one that came of that counts too.
func (v *View) hasFavourites() bool {
	var stored int64
	for _, share := range v.index.total.shares {
		stored += share.Bytes
	}
	for _, n := range v.nodes {
		for _, r := range n.demand.report.GetShards() {
			s := v.Shard(r.Shard)
			if s == nil || !v.Warm(s.Id) {
				continue
			}
			byBytes := float64(v.ShardVerdict(s).Stored*int64(len(s.Replicas))) / float64(max(1, stored))
			uniform := v.demand.total * max(byBytes, 1/float64(max(1, v.index.total.Shards)))
			if s.LoadEdge || v.Load(s.Id).Load > hotRatio*uniform || v.hasFavouriteTables(s, r, n.demand.report.Tables) {
				return true
			}
		}
	}
	return false
}

func (v *View) hasFavouriteTables(s *pb.Shard, all *pb.ShardLoad, busiest []*pb.TableLoad) bool {
	var favoured float64
	for _, r := range busiest {
		if t := v.Table(r.Table); t != nil && keys.TablesSpan(t.Id, 1).Overlaps(s.Span()) {
			byBytes := all.Rates.GetLoad() * float64(t.StoredBytes) / float64(max(1, v.ShardVerdict(s).Stored))
			favoured += max(0, r.Rates.GetLoad()-byBytes)
		}
	}
	count := 0
	for range v.TablesIn(s.Span()) {
		if count++; count == manyTables {
			return 3*favoured > all.Rates.GetLoad()
		}
	}
	return false
}

// Heat returns how many times the mean load a hot node has, or zero for any other.
func (v *View) Heat(node string) float64 {
	if n := v.Status(node).demand; !n.hotSince.IsZero() && v.demand.weighed.Sub(n.hotSince) >= hotAfter {
		return n.load / v.demand.level
	}
	return 0
}

// KnowsLoad reports whether this leader has had time to hear which shards are busy.
func (v *View) KnowsLoad() bool {
	return !v.demand.began.IsZero() && v.Now.Sub(v.demand.began) > loadMemory
}

// LoadLevel returns the mean load of a node, but no less than one that any node bears with ease.
func (v *View) LoadLevel() float64 { return max(v.demand.level, leastLevel) }

// Load returns that of a shard, or nil if its leader does not list it among the busiest.
func (v *View) Load(shard uint64) *ShardLoad { return v.demand.shards[shard] }

// Warm reports whether a shard has enough load now for its place to matter.
func (v *View) Warm(shard uint64) bool {
	l := v.demand.shards[shard]
	return l != nil && l.Load*warmPart >= v.LoadLevel()
}

// Cool reports whether a shard is known not to have been Warm for minutes.
func (v *View) Cool(shard uint64) bool {
	_, warm := v.demand.warm[shard]
	return !warm && v.KnowsLoad() && v.Now.Sub(v.demand.began) > coolAfter
}

// BusiestShards returns the ids of the shards that have a Load, busiest first.
func (v *View) BusiestShards() []uint64 {
	return busiestFirst(v.demand.shards, func(l *ShardLoad) Rates { return l.Rates })
}

// BusiestTables returns the ids of the tables that nodes list among their busiest, busiest first, and the sums of their rates there.
func (v *View) BusiestTables() ([]uint64, map[uint64]Rates) {
	rates := map[uint64]Rates{}
	for _, n := range v.nodes {
		for _, t := range n.demand.report.GetTables() {
			if v.Table(t.Table) != nil {
				rates[t.Table] = rates[t.Table].mix(1, t.Rates, 1)
			}
		}
	}
	return busiestFirst(rates, func(r Rates) Rates { return r }), rates
}

func busiestFirst[T any](all map[uint64]T, rates func(T) Rates) []uint64 {
	return slices.SortedFunc(maps.Keys(all), func(a, b uint64) int {
		x, y := rates(all[a]), rates(all[b])
		return cmp.Or(cmp.Compare(max(y.Load, y.Requests), max(x.Load, x.Requests)), cmp.Compare(a, b))
	})
}
