package backupjob

import (
	"cmp"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/longshore-db/longshore/internal/coordinator/catalog"
)

// lateBatch is how long a batch runs before nodes that have no work take its pieces too.
const lateBatch = 10 * time.Second

// Batches shares out the pieces that nodes can store from their written keys. Each node gets all of its pieces in one
// call, so that they share a segment. A shard goes to the same node at every point, whose files are then open and in its
// cache, unless that node fails or is late. Any result is as good as another, so the first one counts.
type Batches struct {
	open    map[int64]*keyedTask // by piece: those that are neither stored nor given up
	waiting []*keyedTask         // that no batch has, or only late ones
	nodes   map[string]*batchNode
}

type keyedTask struct {
	*Held
	able []*batchNode // the most favoured first
	// batch is the last that was given the task, until it fails or is late.
	batch *Batch
}

type batchNode struct {
	name     string
	running  *Batch
	failures int       // in a row
	resting  time.Time // until then
	moved    time.Time // when it last got on, before any of those failures
	lost     bool      // it will never have the cut
}

// A Batch is one node's try at some pieces.
type Batch struct {
	Node   string
	Pieces []int64 // in key order

	began time.Time
	late  bool
}

// NewBatches plans the work on some pieces, in key order. Those that no node knows are given up at once.
func NewBatches(held []*Held) *Batches {
	b := &Batches{open: make(map[int64]*keyedTask, len(held)), nodes: map[string]*batchNode{}}
	var names []string
	for _, h := range held {
		t := &keyedTask{Held: h, able: make([]*batchNode, 0, len(h.Knowing))}
		names = append(names[:0], h.Knowing...)
		slices.SortFunc(names, h.byFavour)
		for _, name := range names {
			if b.nodes[name] == nil {
				b.nodes[name] = &batchNode{name: name}
			}
			t.able = append(t.able, b.nodes[name])
		}
		if len(t.able) > 0 {
			b.open[h.Number], b.waiting = t, append(b.waiting, t)
		}
	}
	return b
}

// byFavour orders nodes for a piece's shard, alike at every point.
func (h *Held) byFavour(x, y string) int {
	return cmp.Compare(xxh3.HashStringSeed(x, h.Shard), xxh3.HashStringSeed(y, h.Shard))
}

// Favourite returns the node that is to store the shard's next slices, if all of those that pin it stay well.
func (h *Held) Favourite() string {
	if len(h.Nodes) == 0 {
		return ""
	}
	return slices.MinFunc(h.Nodes, h.byFavour)
}

// Start returns the batches to start now. With paced, a batch that gets on is never late, since a limit sets its speed.
//
// It gives a piece up once no node can store it, or all that can are stuck and some replica is not among them.
// If all the replicas are stuck, so would a comparison be, unless a fold is the cause.
func (b *Batches) Start(now time.Time, paced bool) (started []*Batch) {
	for _, n := range b.nodes {
		if batch := n.running; batch != nil && !batch.late && now.Sub(batch.began) >= lateBatch && (!paced || now.Sub(n.moved) >= lateBatch) {
			batch.late = true
			b.release(batch)
		}
	}
	stuck := func(n *batchNode) bool {
		return (n.running != nil || n.failures > 0) && now.Sub(n.moved) >= pieceTimeout
	}
	fresh := map[*batchNode]*Batch{}
	b.waiting = slices.DeleteFunc(b.waiting, func(t *keyedTask) bool {
		t.able = slices.DeleteFunc(t.able, func(n *batchNode) bool { return n.lost })
		if len(t.able) < catalog.Copies && !slices.ContainsFunc(t.able, func(n *batchNode) bool { return !stuck(n) }) {
			delete(b.open, t.Number)
		}
		if b.open[t.Number] == nil {
			return true
		}
		n := slices.MinFunc(t.able, func(x, y *batchNode) int { return cmp.Compare(x.trouble(), y.trouble()) })
		if n.running != nil || now.Before(n.resting) {
			return false
		}
		if fresh[n] == nil {
			fresh[n] = &Batch{Node: n.name, began: now}
			started = append(started, fresh[n])
		}
		t.batch, fresh[n].Pieces = fresh[n], append(fresh[n].Pieces, t.Number)
		return true
	})
	for n, batch := range fresh {
		if n.running = batch; n.failures == 0 {
			n.moved = now
		}
	}
	return started
}

// trouble orders nodes by how unlikely they are to store another batch soon.
func (n *batchNode) trouble() int {
	if n.running != nil && n.running.late {
		return 1 << 30
	}
	return n.failures
}

// release lets other nodes have a batch's open pieces.
func (b *Batches) release(batch *Batch) {
	for _, piece := range batch.Pieces {
		if t := b.open[piece]; t != nil && t.batch == batch {
			t.batch, b.waiting = nil, append(b.waiting, t)
		}
	}
}

// Moved notes that a batch gets on, or is paused.
func (b *Batches) Moved(batch *Batch, now time.Time) {
	if n := b.nodes[batch.Node]; n.failures == 0 {
		n.moved = now
	}
}

// Finish ends a batch whose node has stored all but some pieces. It returns those for which its result counts.
func (b *Batches) Finish(batch *Batch, unknown []int64) (stored []int64) {
	n := b.nodes[batch.Node]
	n.running, n.failures = nil, 0
	for _, piece := range unknown {
		if t := b.open[piece]; t != nil {
			t.able = slices.DeleteFunc(t.able, func(other *batchNode) bool { return other == n })
		}
	}
	for _, piece := range batch.Pieces {
		if t := b.open[piece]; t != nil && slices.Contains(t.able, n) {
			stored = append(stored, piece)
			delete(b.open, piece)
		}
	}
	b.release(batch)
	return stored
}

// Fail ends a batch that has no result.
func (b *Batches) Fail(batch *Batch, why Failure, now time.Time) {
	n := b.nodes[batch.Node]
	n.running, n.failures, n.resting, n.lost = nil, n.failures+1, now.Add(rest), why == Lost
	b.release(batch)
}

// Done reports whether every piece is stored or given up.
func (b *Batches) Done() bool { return len(b.open) == 0 }
