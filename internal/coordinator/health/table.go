package health

import (
	"math/bits"
	"time"

	"github.com/longshore-db/longshore/internal/pb"
)

// With a million shards, nearly all of the leader's time would go to cache misses in hash maps. So all that the view
// knows of a shard is in one place, shards lie in the order of their ids, and marked ones are visited in that order.

// pageShards is how many consecutive ids share a page: one for each bit of a mark.
const pageShards = 64

// tracked is what the view knows of one shard.
type tracked struct {
	ShardVerdict
	reports  []heldReport // at most one for each node
	owed     []order      // see trackOrders
	unserved time.Time    // since when it has been sealed, and had no leader with a majority; or zero
}

// A mark says that a shard waits for some work.
type mark int

const (
	unclassified mark = iota // for Classify
	touched                  // for Touched
	markCount
)

type page struct {
	shards [pageShards]*tracked
	marked [markCount]uint64
	queued [markCount]bool
}

// shardTable holds a tracked for each shard, and a queue for each mark.
type shardTable struct {
	pages  map[uint64]*page
	queues [markCount][]uint64 // of pages, oldest first. One may have been deleted since
}

// get returns a shard's entry, or nil.
func (t *shardTable) get(id uint64) *tracked {
	if p := t.pages[id/pageShards]; p != nil {
		return p.shards[id%pageShards]
	}
	return nil
}

// add gives a shard an entry, unless it has one.
func (t *shardTable) add(id uint64) {
	p := t.pages[id/pageShards]
	if p == nil {
		p = &page{}
		t.pages[id/pageShards] = p
	}
	if p.shards[id%pageShards] == nil {
		p.shards[id%pageShards] = &tracked{}
	}
}

// delete removes the entry of a shard that has one, with its marks.
func (t *shardTable) delete(id uint64) {
	p := t.pages[id/pageShards]
	p.shards[id%pageShards] = nil
	for m := range markCount {
		p.marked[m] &^= 1 << (id % pageShards)
	}
	if p.shards == [pageShards]*tracked{} {
		delete(t.pages, id/pageShards)
	}
}

// mark marks a shard, if it has an entry.
func (t *shardTable) mark(id uint64, marks ...mark) {
	p := t.pages[id/pageShards]
	if p == nil || p.shards[id%pageShards] == nil {
		return
	}
	for _, m := range marks {
		if p.marked[m] |= 1 << (id % pageShards); !p.queued[m] {
			p.queued[m], t.queues[m] = true, append(t.queues[m], id/pageShards)
		}
	}
}

// take removes a mark from up to limit shards, and returns their ids.
func (t *shardTable) take(m mark, limit int) (ids []uint64) {
	queue := t.queues[m]
	for ; len(queue) > 0; queue = queue[1:] {
		p := t.pages[queue[0]]
		if p == nil {
			continue
		}
		for ; p.marked[m] != 0 && len(ids) < limit; p.marked[m] &= p.marked[m] - 1 {
			ids = append(ids, queue[0]*pageShards+uint64(bits.TrailingZeros64(p.marked[m])))
		}
		if p.marked[m] != 0 {
			break
		}
		p.queued[m] = false
	}
	if t.queues[m] = queue; len(queue) == 0 {
		t.queues[m] = nil // which frees a long one
	}
	return ids
}

// waiting reports whether some shard may have a mark. It is exact just after take.
func (t *shardTable) waiting(m mark) bool { return len(t.queues[m]) > 0 }

// heldReport is the latest report of a node on one shard. The report itself may be shared: see reportPool.
type heldReport struct {
	node    *Status
	replica uint64
	report  *pb.ReplicaReport
}

// reportOf returns the report of the replica with an id. It is the zero value if there is none, or t is nil.
func (t *tracked) reportOf(replica uint64) heldReport {
	if t != nil {
		for _, held := range t.reports {
			if held.replica == replica {
				return held
			}
		}
	}
	return heldReport{}
}
