package balance

import (
	"iter"
	"maps"
	"slices"

	"github.com/longshore-db/longshore/internal/coordinator/health"
	"github.com/longshore-db/longshore/internal/pb"
)

// A census takes its counts from the view, and looks at a shard only when it seeks one to move or merge.
// The iterators here yield the leader's lock as they go.

// entry is one shard in a census, as its verdict had it.
type entry struct {
	*pb.Shard
	stored    int64
	small     bool
	surplus   bool // it is to be merged though it is not small; see resize
	healthy   bool // it is health.Complete
	serves    bool
	keepsUp   bool // it serves, and no member lags
	doubledUp bool
	splitDue  bool
	merging   bool    // it is small, and is to follow a neighbour onto that one's nodes
	lead      *member // the planned leader if it runs and may lead, or else the real one; may be nil

	// load is what a warm shard puts on its leader, and following on each other replica, as multiples of a node's mean.
	load, following float64
}

// entry returns a shard's entry, which is the same throughout a census, or nil if it is not part of the census.
func (c *census) entry(id uint64) *entry {
	e, known := c.entries[id]
	if known {
		return e
	}
	verdict := c.View.ShardVerdict(c.View.Shard(id))
	if _, loading := slices.BinarySearch(c.loading, verdict.GetJob()); verdict.GetPublished() && !loading {
		e = &entry{
			Shard: verdict.Shard, stored: verdict.Stored, lead: c.byName[verdict.Lead.GetNode()],
			healthy: verdict.Availability == health.Complete, serves: verdict.Availability.Serves(), doubledUp: verdict.Has(health.IsDoubledUp),
			small: verdict.Has(health.IsSmall), splitDue: c.settling && verdict.Has(health.IsSplitDue),
		}
		e.keepsUp = e.serves && !verdict.Has(health.HasLaggingMember)
	}
	c.entries[id] = e
	return e
}

// step counts one unit of work, and lets others have the lock after each piece.
func (c *census) step() {
	if c.steps++; c.steps%health.PieceShards == 0 {
		c.yield()
	}
}

// withIDs yields the entries of those of the shards that are part of the census.
func (c *census) withIDs(ids []uint64) iter.Seq[*entry] {
	return func(yield func(*entry) bool) {
		for _, id := range ids {
			c.step()
			if e := c.entry(id); e != nil && !yield(e) {
				return
			}
		}
	}
}

// in yields the entries in a condition, by id.
func (c *census) in(condition health.Condition) iter.Seq[*entry] {
	return func(yield func(*entry) bool) {
		for s := range c.View.In(condition) {
			c.step()
			if e := c.entry(s.Id); e != nil && !yield(e) {
				return
			}
		}
	}
}

// from yields the entries that end after key, in key order. A nil key gives all. It is only for a job that
// cannot end, and the loop that uses it must not yield the lock itself.
func (c *census) from(key []byte) iter.Seq[*entry] {
	return func(yield func(*entry) bool) {
		for s := range c.View.ShardsInPieces(key, health.PieceShards, c.yield) {
			if e := c.entry(s.Id); e != nil && !yield(e) {
				return
			}
		}
	}
}

// idsOn returns, in order, the ids of the shards that name a member.
func (c *census) idsOn(m *member) []uint64 {
	if m.ids == nil {
		m.ids = c.sortedIDs(m.Name)
	}
	return m.ids
}

func (c *census) sortedIDs(node string) []uint64 {
	ids := slices.Sorted(maps.Keys(c.View.Holding(node).Shards))
	if c.sorted += len(ids); c.sorted > 32*health.PieceShards { // sorting an id costs far less than a step
		c.sorted = 0
		c.yield()
	}
	return ids
}

// on yields the entries with a replica on a member, by id.
func (c *census) on(m *member) iter.Seq[*entry] {
	return func(yield func(*entry) bool) {
		for e := range c.withIDs(c.idsOn(m)) {
			if replicaOn(e, m) != nil && !yield(e) {
				return
			}
		}
	}
}

// replicaOn returns m's replica of e, unless that is leaving; or nil.
func replicaOn(e *entry, m *member) *pb.Replica {
	for _, r := range e.Replicas {
		if r.Node == m.Name {
			return r
		}
	}
	return nil
}

// neighbour returns the entry that e could merge with on its left (side -1) or right (side 1), or nil.
func (c *census) neighbour(e *entry, side int) *entry {
	left, right := e, e
	if side < 0 {
		left = c.entry(c.View.ShardBefore(e.Shard).GetId())
	} else {
		right = c.entry(c.View.ShardAfter(e.Shard).GetId())
	}
	if left == nil || right == nil || left == right || left.KeepSmall || right.KeepSmall || !c.View.Adjacent(left.Shard, right.Shard) {
		return nil
	}
	if side < 0 {
		return left
	}
	return right
}

// find returns the first entry that passes a test, or nil.
func find(entries iter.Seq[*entry], test func(*entry) bool) *entry {
	for e := range entries {
		if test(e) {
			return e
		}
	}
	return nil
}

// first returns the first entry, or nil.
func first(entries iter.Seq[*entry]) *entry { return find(entries, func(*entry) bool { return true }) }
