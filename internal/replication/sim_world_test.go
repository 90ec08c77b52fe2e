package replication

import (
	"container/heap"
	"fmt"
	"io"
	"math/rand/v2"
	"time"

	"github.com/longshore-db/longshore/internal/replication/wire"
)

// A world is one seed of the simulation: real Hosts on one goroutine, with a simulated clock,
// network and disks. Every choice comes from the seed, so a run replays exactly.
type world struct {
	cramped bool // its machines are crampedMachines

	// borrowing has most processes that start find the catalog down.
	borrowing bool

	// sweepEvery, if set, spaces the slow sweep of the processes that start.
	sweepEvery int64

	random *rand.Rand
	shape  worldShape
	trace  io.Writer // nil unless one seed is replayed

	clock  time.Duration
	events eventQueue
	digest uint64 // of every event's time and every step, to compare replays
	counts simCounts

	nodes []*simNode
	twin  *simNode // a second machine under the name of one of the nodes, or nil
	// careless admits a run even while its twin is at work.
	careless bool
	earliest map[string]simImage // each node's disk before it had witnesses
	cuts     map[[2]*simNode]bool
	// lag, if set, sees each frame that is sent, and returns how long it waits in a queue.
	lag     func(*simConnection, *wire.Frame) time.Duration
	catalog simCatalog
	clients simClients

	leaders map[[2]uint64]uint64 // by group and term: the run that led
	applied map[[2]uint64]string // by group and index: the command

}

// worldShape is what a seed decides before it starts.
type worldShape struct {
	nodes, zones int
	latency      time.Duration // the most that a message or a round usually takes
	snapshotTime time.Duration // what a snapshot takes on top
	keptLog      int64
	replaySlice  uint64
	// joinEarly makes a host join a split's new group without waiting for its own parent replica.
	joinEarly bool
	// appoints has groups begin with appointed leaders.
	appoints bool
	// sleeps lets groups sleep, and has the clients pause so that they do.
	sleeps bool
	// fewTurns makes a host's few replicas wait for each other, as thousands do.
	fewTurns bool
	// preserves makes snapshots outlast a crash, as they do once a cluster's upgrade is finished.
	preserves bool
	// mixed leaves the first node without receipts, like one of the fifth release.
	mixed bool
}

// simCounts says how much a seed exercised.
type simCounts struct {
	events, operations, writes, crashes, rollbacks, snapshots, splits, merges, moves, fills, twins, loans, dataless, resumed int
}

func (c *simCounts) add(o simCounts) {
	*c = simCounts{
		c.events + o.events, c.operations + o.operations, c.writes + o.writes, c.crashes + o.crashes, c.rollbacks + o.rollbacks,
		c.snapshots + o.snapshots, c.splits + o.splits, c.merges + o.merges, c.moves + o.moves, c.fills + o.fills, c.twins + o.twins, c.loans + o.loans,
		c.dataless + o.dataless, c.resumed + o.resumed,
	}
}

// A simFailure is the panic that ends a seed.
type simFailure string

func newWorld(seed uint64, trace io.Writer) *world {
	w := &world{
		random: rand.New(rand.NewPCG(seed, 0)), trace: trace, cuts: map[[2]*simNode]bool{},
		leaders: map[[2]uint64]uint64{}, applied: map[[2]uint64]string{},
	}
	w.shape = worldShape{
		nodes: pick(w, 3, 4, 6, 6, 6, 7, 9), zones: 3, latency: pick(w, time.Millisecond, 5*time.Millisecond, 40*time.Millisecond),
		keptLog: pick[int64](w, 0, 1000, keptLog), joinEarly: w.chance(0.5), appoints: seed%4 == 1 || *simAppoints, fewTurns: seed%3 == 0,
		replaySlice: []uint64{replaySlice, 1}[seed/4%2], preserves: seed%7 != 0, mixed: seed%5 == 0, sleeps: seed/8%2 == 0 || *simSleeps,
	}
	for i := range w.shape.nodes {
		w.nodes = append(w.nodes, &simNode{name: string(rune('a' + i)), zone: fmt.Sprint(i % w.shape.zones)})
	}
	w.logf("%+v", w.shape)
	return w
}

func pick[T any](w *world, options ...T) T { return options[w.random.IntN(len(options))] }

func (w *world) chance(p float64) bool { return w.random.Float64() < p }

func (w *world) upTo(d time.Duration) time.Duration { return time.Duration(w.random.Int64N(int64(d))) }

// delay is how long one message or one round takes. A few take far longer than the rest.
func (w *world) delay() time.Duration {
	if w.chance(0.01) {
		return w.upTo(defaultBeat)
	}
	return w.upTo(w.shape.latency)
}

func (w *world) node(name string) *simNode { return w.nodes[name[0]-'a'] }

func (w *world) logf(format string, args ...any) {
	if w.trace != nil {
		fmt.Fprintf(w.trace, "%9.4f %s\n", w.clock.Seconds(), fmt.Sprintf(format, args...))
	}
}

func (w *world) failf(format string, args ...any) {
	panic(simFailure(fmt.Sprintf("at %v: %s", w.clock, fmt.Sprintf(format, args...))))
}

func (w *world) mix(n uint64) { w.digest = (w.digest ^ n) * 0x100000001b3 }

// at schedules f for d from now. Events at the same instant keep their order.
func (w *world) at(d time.Duration, f func()) {
	w.counts.events++
	heap.Push(&w.events, &event{due: w.clock + max(d, 0), order: w.counts.events, do: f})
}

// runFor lets d pass.
func (w *world) runFor(d time.Duration) {
	end := w.clock + d
	for len(w.events) > 0 && w.events[0].due <= end {
		e := heap.Pop(&w.events).(*event)
		w.clock = e.due
		w.mix(uint64(e.due))
		e.do()
	}
	w.clock = end
}

// runUntil reports whether done came true within limit.
func (w *world) runUntil(limit time.Duration, done func() bool) bool {
	for end := w.clock + limit; !done(); w.runFor(defaultBeat / 4) {
		if w.clock > end {
			return false
		}
	}
	return true
}

// checkLeader fails the seed if two runs have led one term.
func (w *world) checkLeader(g *Group) {
	status := g.Status()
	if status.Leader.ID != g.Replica() {
		return
	}
	key := [2]uint64{g.group, status.Term}
	if other, ok := w.leaders[key]; ok && other != g.replica.run {
		w.failf("term %d of group %d has a second leader, %v", status.Term, g.group, status.Leader)
	}
	w.leaders[key] = g.replica.run
}

// checkApplied fails the seed if two replicas apply different commands at one index.
func (w *world) checkApplied(n name, index uint64, command []byte) {
	key := [2]uint64{n.group, index}
	if other, ok := w.applied[key]; ok && other != string(command) {
		w.failf("replica %v applied %q at %d, where another applied %q", n, command, index, other)
	}
	w.applied[key] = string(command)
}

type event struct {
	due   time.Duration
	order int
	do    func()
}

// eventQueue implements heap.Interface.
type eventQueue []*event

func (q *eventQueue) Len() int      { return len(*q) }
func (q *eventQueue) Swap(i, j int) { (*q)[i], (*q)[j] = (*q)[j], (*q)[i] }
func (q *eventQueue) Push(e any)    { *q = append(*q, e.(*event)) }

func (q *eventQueue) Less(i, j int) bool {
	a, b := (*q)[i], (*q)[j]
	return a.due < b.due || a.due == b.due && a.order < b.order
}

func (q *eventQueue) Pop() any {
	last := (*q)[len(*q)-1]
	*q = (*q)[:len(*q)-1]
	return last
}
