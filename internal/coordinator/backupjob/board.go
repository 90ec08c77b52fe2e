package backupjob

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/coordinator/catalog"
	"github.com/longshore-db/longshore/internal/coordinator/schedule"
)

const (
	// copiesPerNode keeps a link busy between pieces, and leaves most pieces free to move.
	copiesPerNode = 3
	// fileCost is what a file's request and manifest entry are worth, in bytes.
	fileCost = 1 << 10
	// fileWait is what the wait for its answer is worth. It uses no link, so it only sets the order.
	fileWait = 64 << 10
	// rest is how long a node gets no work after a failure.
	rest = time.Second
	// pieceTimeout is how long a piece waits for nodes that do not answer or cannot reach the store, before the cut is given up.
	pieceTimeout = 20 * time.Second
)

// storeSilence is how long a copy may hear nothing from the store before another node may take its piece.
// It doubles each time that the piece moves, so that a slow store cannot keep it moving for ever.
var storeSilence = parallel.Backoff{First: 3 * time.Second, Most: 24 * time.Hour}

// slowStoreRatio adds to storeSilence that many times the longest silence after which the store has taken a file.
// An upload is silent while buffers drain, which on a slow link is most of the time.
const slowStoreRatio = 3

// Board shares out the pieces of a cut. Each has a planned owner among the nodes
// that pin it, chosen to even out their bytes. Pieces then move between those nodes
// by the rule of package schedule, as a restore's replicas do.
type Board struct {
	tasks   []*task
	byPiece map[int64]*task
	workers map[string]*worker
	names   []string  // of the workers, sorted
	left    int       // tasks that are not done
	bytes   int64     // of all the pieces
	stolen  time.Time // when pieces were last moved, and speeds measured
	// slowest is the longest silence after which the store has taken a file.
	slowest time.Duration
}

type task struct {
	*Held
	size    int64
	holders []*worker
	owner   *worker // its backlog counts the task until that is done
	copy    *Copy   // under way, or nil
	done    bool
	// tooSlow are the nodes whose copies of it were given up for another's. Such a move can be wrong,
	// since a node's speed is unknown at first, so the piece may move on, but not back, unless its copy stalls.
	tooSlow []*worker
}

type worker struct {
	name    string
	tasks   []*task // that it holds, longest first
	backlog int64   // bytes that it has yet to write
	running int
	resting time.Time // until then
	silent  time.Time // since then, or zero
	cutOff  time.Time // since then it cannot reach a store that others can, or zero
	speed   schedule.Meter
	wrote   int64 // since speed was last fed
}

// A Copy is one node's try at one piece.
type Copy struct {
	Piece int64
	Node  string

	sent int64 // up to the task's size
	// allowed is how many bytes its share of the rate limit has let it write so far.
	allowed float64
	stalled bool // it has waited too long for the store
	// silence is the longest that it has waited for the store since it last stored a file.
	silence time.Duration
}

// NewBoard plans the work on some pieces.
func NewBoard(held []*Held) *Board {
	b := &Board{workers: map[string]*worker{}, byPiece: map[int64]*task{}, left: len(held)}
	for _, h := range held {
		b.bytes += h.Bytes
		b.tasks = append(b.tasks, &task{Held: h, size: h.Bytes + fileCost*int64(len(h.Tables))})
		b.byPiece[h.Number] = b.tasks[len(b.tasks)-1]
	}
	largest := slices.SortedStableFunc(slices.Values(b.tasks), func(x, y *task) int { return cmp.Compare(y.size, x.size) })
	for _, t := range largest {
		for _, name := range t.Nodes {
			if b.workers[name] == nil {
				b.workers[name] = &worker{name: name}
			}
			w := b.workers[name]
			w.tasks, t.holders = append(w.tasks, t), append(t.holders, w)
		}
		if t.CopiedBy != "" {
			t.size = 0
			t.give(b.workers[t.CopiedBy])
		} else {
			t.give(t.lightest())
		}
	}
	// Each move lowers the sum of the squared backlogs, so this ends.
	for moved := true; moved; {
		moved = false
		for _, t := range largest {
			if w := t.lightest(); t.size > 0 && w.backlog+t.size < t.owner.backlog {
				t.give(w)
				moved = true
			}
		}
	}
	for _, w := range b.workers {
		slices.SortStableFunc(w.tasks, func(x, y *task) int { return cmp.Compare(y.length(), x.length()) })
	}
	b.names = slices.Sorted(maps.Keys(b.workers))
	return b
}

func (t *task) length() int64 { return t.size + fileWait*int64(len(t.Tables)) }

func (t *task) lightest() *worker {
	return slices.MinFunc(t.holders, func(x, y *worker) int { return cmp.Compare(x.backlog, y.backlog) })
}

// give makes w, or nobody, the owner of a task that is not being copied.
func (t *task) give(w *worker) {
	if t.owner != nil {
		t.owner.backlog -= t.size
	}
	if t.owner = w; w != nil {
		w.backlog += t.size
	}
}

// stop ends a task's copy, and counts all of its bytes as still to write.
func (t *task) stop() {
	t.owner.running--
	t.owner.backlog += t.copy.sent
	t.copy = nil
}

// Start returns the copies to start now. One may replace an earlier, slow copy (see Current), unless
// the rate limit sets that copy's pace. limit is in bytes a second for all copies together, or 0.
func (b *Board) Start(now time.Time, limit int64) (copies []*Copy) {
	if now.Sub(b.stolen) >= stealInterval {
		b.steal(now, limit)
	}
	for _, name := range b.names {
		w := b.workers[name]
		for ; w.running < copiesPerNode && !now.Before(w.resting); w.running++ {
			t := w.next()
			if t == nil {
				break
			}
			t.give(w)
			t.copy = &Copy{Piece: t.Number, Node: name}
			copies = append(copies, t.copy)
		}
	}
	return copies
}

// next returns the first task that waits for w, or that has no owner.
func (w *worker) next() *task {
	w.tasks = slices.DeleteFunc(w.tasks, func(t *task) bool { return t.done })
	for _, t := range w.tasks {
		if t.copy == nil && (t.owner == w || t.owner == nil) {
			return t
		}
	}
	return nil
}

// Current reports whether a copy is still wanted. The methods below take no other.
func (b *Board) Current(c *Copy) bool {
	t := b.byPiece[c.Piece]
	return t != nil && t.copy == c
}

// Sent notes that a copy has stored more bytes, or just that its node answers.
func (b *Board) Sent(c *Copy, bytes int64) {
	t := b.byPiece[c.Piece]
	if bytes > 0 {
		b.slowest, c.silence = max(b.slowest, c.silence), 0
		t.owner.cutOff = time.Time{} // a full link can fail a test of its path
	}
	t.owner.wrote += bytes
	bytes = min(bytes, t.size-c.sent)
	c.sent += bytes
	t.owner.backlog -= bytes
	t.owner.silent = time.Time{}
}

// Waited notes for how long a copy has heard nothing from the store, and reports whether it has stalled.
// Once all of a node's copies have, other nodes may take them.
func (b *Board) Waited(c *Copy, silence time.Duration) (stalled bool) {
	c.silence = max(c.silence, silence)
	c.stalled = silence >= storeSilence.After(len(b.byPiece[c.Piece].tooSlow))+slowStoreRatio*b.slowest
	return c.stalled
}

// Finish notes that a copy is complete.
func (b *Board) Finish(c *Copy) {
	t := b.byPiece[c.Piece]
	t.stop()
	t.give(nil)
	t.done = true
	b.left--
}

// Failure says why a copy failed.
type Failure int

const (
	// Troubled means that the node has the piece, but cannot store it now.
	Troubled Failure = iota
	// Silent means that the node does not answer, or its replica has yet to reach the cut.
	Silent
	// Lost means that the node will never have the piece.
	Lost
)

// Fail frees a copy's piece for another try. Any holder may then take the pieces that waited for its node, however slow it has been.
func (b *Board) Fail(c *Copy, why Failure, now time.Time) {
	t, w := b.byPiece[c.Piece], b.workers[c.Node]
	t.stop()
	if why == Lost {
		t.give(nil)
		t.holders = slices.DeleteFunc(t.holders, func(o *worker) bool { return o == w })
		w.tasks = slices.DeleteFunc(w.tasks, func(o *task) bool { return o == t })
		return
	}
	w.resting = now.Add(rest)
	if why == Troubled {
		w.silent = time.Time{}
	} else if w.silent.IsZero() {
		w.silent = now
	}
	for _, t := range w.tasks {
		if t.owner == w && t.copy == nil {
			t.give(nil)
		}
	}
}

// Needs reports whether a node has work, or holds a piece that no other is copying.
func (b *Board) Needs(node string) bool {
	w := b.workers[node]
	return w.running > 0 || slices.ContainsFunc(w.tasks, func(t *task) bool { return !t.done && t.copy == nil })
}

// Needed counts the nodes that the board needs.
func (b *Board) Needed() (count int) {
	for _, node := range b.names {
		if b.Needs(node) {
			count++
		}
	}
	return count
}

// Left returns the pieces that are not copied yet.
func (b *Board) Left() (left []*Held) {
	for _, t := range b.tasks {
		if !t.done {
			left = append(left, t.Held)
		}
	}
	return left
}

// Done reports whether every piece is copied.
func (b *Board) Done() bool { return b.left == 0 }

// NoteBrokenPaths notes which nodes cannot reach the store, although others can.
func (b *Board) NoteBrokenPaths(nodes []string, now time.Time) {
	for name, w := range b.workers {
		if !slices.Contains(nodes, name) {
			w.cutOff = time.Time{}
		} else if w.cutOff.IsZero() {
			w.cutOff = now
		}
	}
}

// Orphan returns a piece that no node can be expected to copy, or nil. A node that cannot reach the store
// counts as unable only if some replica lacks the piece, since otherwise a new cut would have the same nodes.
func (b *Board) Orphan(now time.Time) *Held {
	lasts := func(since time.Time) bool { return !since.IsZero() && now.Sub(since) >= pieceTimeout }
	for _, t := range b.tasks {
		able := func(w *worker) bool {
			return !lasts(w.silent) && (!lasts(w.cutOff) || len(t.holders) >= catalog.Copies)
		}
		if !t.done && !slices.ContainsFunc(t.holders, able) {
			return t.Held
		}
	}
	return nil
}
