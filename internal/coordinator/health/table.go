package health

import (
	"math/bits"
	"time"

	"github.com/longshore-db/longshore/internal/base/idmap"
	"github.com/longshore-db/longshore/internal/coordinator/catalog"
	"github.com/longshore-db/longshore/internal/pb"
)

// With a million shards, nearly all of the leader's time would go to cache misses in hash maps. So all that the view
// knows of a shard is in one place, shards lie in the order of their ids, and marked ones are visited in that order.

// pageShards is how many consecutive ids share a page: one for each bit of a mark.
const pageShards = 64

// tracked is what the view knows of one shard.
type tracked struct {
	ShardVerdict
	reports  []heldReport               // at most one for each node
	room     [catalog.Copies]heldReport // holds reports, unless they are more
	owed     []order                    // see trackOrders
	unserved time.Time                  // since when it has been sealed, and had no leader with a majority; or zero
}

// A mark says that a shard waits for some work.
type mark int

const (
	unclassified mark = iota // for Classify
	// The rest are for Touched, and a shard has at most one. They matter only to a leader that is behind: see takeTouched.
	touchedLast // it awaits more reports, which will mark it again
	touched
	touchedFirst // it is sealed, and awaits no report
	markCount
)

type page struct {
	shards [pageShards]*tracked
	marked [markCount]uint64
	queued [markCount]bool
}

// shardTable holds a tracked for each shard, and a queue for each mark.
type shardTable struct {
	pages  idmap.Map[page]
	queues [markCount][]uint64 // of pages, oldest first. One may have been deleted since
}

// get returns a shard's entry, or nil.
func (t *shardTable) get(id uint64) *tracked {
	if p := t.pages.Get(id / pageShards); p != nil {
		return p.shards[id%pageShards]
	}
	return nil
}

// add gives a shard an entry, unless it has one.
func (t *shardTable) add(id uint64) {
	p := t.pages.Get(id / pageShards)
	if p == nil {
		p = &page{}
		t.pages.Set(id/pageShards, p)
	}
	if p.shards[id%pageShards] == nil {
		entry := &tracked{}
		entry.reports, p.shards[id%pageShards] = entry.room[:0], entry
	}
}

// delete removes the entry of a shard that has one, with its marks.
func (t *shardTable) delete(id uint64) {
	p := t.pages.Get(id / pageShards)
	p.shards[id%pageShards] = nil
	for m := range markCount {
		p.marked[m] &^= 1 << (id % pageShards)
	}
	if p.shards == [pageShards]*tracked{} {
		t.pages.Set(id/pageShards, nil)
	}
}

// mark marks a shard as unclassified, if it has an entry. It also gives it the mark m, in place of a less urgent one.
func (t *shardTable) mark(id uint64, m mark) {
	p, bit := t.pages.Get(id/pageShards), uint64(1)<<(id%pageShards)
	if p == nil || p.shards[id%pageShards] == nil {
		return
	}
	for other := touchedLast; other < markCount && m != unclassified; other++ {
		if p.marked[other]&bit != 0 {
			p.marked[other], m = p.marked[other]&^bit, max(m, other)
		}
	}
	for _, m := range [...]mark{unclassified, m} {
		if p.marked[m] |= bit; !p.queued[m] {
			p.queued[m], t.queues[m] = true, append(t.queues[m], id/pageShards)
		}
	}
}

// unmark removes a mark from a shard that has an entry, and reports whether it was there.
func (t *shardTable) unmark(id uint64, m mark) bool {
	p, bit := t.pages.Get(id/pageShards), uint64(1)<<(id%pageShards)
	was := p.marked[m]&bit != 0
	p.marked[m] &^= bit
	return was
}

// take removes a mark from up to limit shards, and returns their ids.
func (t *shardTable) take(m mark, limit int) (ids []uint64) {
	queue := t.queues[m]
	for ; len(queue) > 0; queue = queue[1:] {
		p := t.pages.Get(queue[0])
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

// takeTouched is take for all the marks of Touched. A leader that is behind thus opens the tables that have loaded before it
// seals more shards, and looks at a shard once for all its replicas' reports. Each mark gets a few places in any case.
func (t *shardTable) takeTouched(limit int) []uint64 {
	ids := append(t.take(touchedLast, limit/32), t.take(touched, limit/8)...)
	for m := touchedFirst; m >= touchedLast; m-- {
		ids = append(ids, t.take(m, limit-len(ids))...)
	}
	return ids
}

// waiting reports whether some shard may have a mark. It is exact just after take.
func (t *shardTable) waiting(m mark) bool { return len(t.queues[m]) > 0 }

// warmShards is how many shards' records fit the processor's nearer caches.
const warmShards = 256

// warm reads the memory that a look at some shards will need. It is scattered, and the processor fetches it several
// times faster in short loops, where one read does not wait for the last.
func (v *View) warm(ids []uint64) {
	var (
		shards  [warmShards]*pb.Shard
		entries [warmShards]*tracked
		count   int
	)
	for _, id := range ids[:min(len(ids), warmShards)] {
		if shards[count], entries[count] = v.PeekShard(id), v.index.shards.get(id); shards[count] != nil && entries[count] != nil {
			count++
		}
	}
	for i, s := range shards[:count] {
		t := entries[i]
		v.warmed += s.Id + s.Job + uint64(len(s.Replicas)+len(t.reports)+len(t.owed)+int(t.conditions)) + t.room[catalog.Copies-1].replica
	}
	for _, s := range shards[:count] {
		v.warmed += uint64(s.Start[0]) + uint64(s.Content.GetPriority())
		for _, r := range s.Replicas {
			v.warmed += r.Id + uint64(r.Urgency)
		}
	}
}

// heldReport is the latest report of a node on one shard. The report itself may be shared: see reportPool.
type heldReport struct {
	node    *Status
	replica uint64
	report  *pb.ReplicaReport
	fresh   bool // it came after the last change of the shard's record, which a node always answers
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

// markAfterReport returns the mark that a shard gets when one of its replicas has reported.
func (t *tracked) markAfterReport(s *pb.Shard) mark {
	for _, r := range s.Replicas {
		held := t.reportOf(r.Id)
		awaited := !held.fresh || s.State == pb.Shard_LOADING && !r.Late && downloading(held.report)
		if awaited && (held.node == nil || held.node.present()) {
			return touchedLast
		}
	}
	if s.State == pb.Shard_SEALED {
		return touchedFirst
	}
	return touched
}
