package keptlog

import (
	"context"
	"flag"
	"fmt"
	"maps"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/base/slowtest"
	"github.com/longshore-db/longshore/internal/keeper"
	"github.com/longshore-db/longshore/internal/keeper/keeperpb"
)

var (
	seeds     = flag.Uint64("seeds", 150, "how many histories to simulate")
	firstSeed = flag.Uint64("first-seed", 1, "the first one's seed")
)

// The real leader's code meets the worst that coordinators' disks allow. A new group may start at any time from a copy of
// any earlier one, however old, and no group stops. One keeper, or with an even seed three that are coordinators, are rolled back again and again.
// Messages are lost and delayed.
func TestSimulation(t *testing.T) { simulateSeeds(t, (*group).clone) }

// As above, but each new group has followed a Raft log that mixes several histories, as it may once a term has been used twice.
func TestSimulationWithMixedRaftLogs(t *testing.T) { simulateSeeds(t, (*group).diverge) }

// diverge returns a clone of g, or of a state from before the log began, that has also applied any of the commands that any group has.
// It may have saved the result with a keeper, as coordinators do for a recovery.
func (g *group) diverge(id uint64) *group {
	w, c := g.w, g.clone(id)
	var steps [][]byte
	w.change(func() { steps = w.steps })
	if w.intn(3) == 0 {
		c = w.newGroup(id)
		c.Foreign = true
	} else {
		steps = steps[w.intn(len(steps)):]
	}
	for i, step := range steps {
		if i == 0 || w.intn(len(steps)) > 0 {
			_, err := c.State.Apply(0, step)
			must(w.t, err)
		}
	}
	k := w.some(1)[0]
	_, _ = c.State.CopyTo(w.t.Context(), c.Reach(k), k.Disk)
	return c.clone(id) // as by a Raft snapshot
}

// simulateSeeds makes each new group with derive.
func simulateSeeds(t *testing.T, derive func(from *group, id uint64) *group) {
	eachSeed(t, func(w *world, seed uint64) { simulate(w, seed%2 == 0, derive) })
}

func eachSeed(t *testing.T, run func(w *world, seed uint64)) {
	slowtest.SkipIfShort(t)
	for seed := *firstSeed; seed < *firstSeed+*seeds && !t.Failed(); seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) { run(newWorld(t, seed, 8), seed) })
		})
	}
}

func (w *world) some(n int) []*keeperpb.Keeper {
	list := slices.Clone(w.keepers)
	w.change(func() { w.rand.Shuffle(len(list), func(i, j int) { list[i], list[j] = list[j], list[i] }) })
	return list[:n]
}

func simulate(w *world, coordinatorsKeep bool, derive func(*group, uint64) *group) {
	t, faulty := w.t, w.keepers[:1]
	if coordinatorsKeep {
		faulty = w.keepers[:3]
		for _, k := range faulty {
			k.Coordinator = true
		}
	}
	running := []*group{w.newGroup(1)}
	must(t, running[0].Begin(t.Context(), w.keepers[:6]))
	w.change(func() { w.lossy = true })
	ctx, stop := context.WithCancel(t.Context())
	var leaders sync.WaitGroup
	first := running[0]
	leaders.Go(func() { first.leadForever(ctx) })

	saved, oldDisks := []*group{first.clone(0)}, map[uint64][]map[uint64]stored{1: {{}}, 2: {{}}, 3: {{}}}
	for range 40 {
		time.Sleep(time.Duration(w.intn(int(time.Second))))
		switch g := running[w.intn(len(running))]; w.intn(6) {
		case 0:
			saved = append(saved, g.clone(0))
		case 1:
			if len(running) < 4 {
				from := []*group{g, saved[w.intn(len(saved))]}[w.intn(2)]
				rival := derive(from, uint64(len(running)+1))
				running = append(running, rival)
				leaders.Go(func() { rival.leadForever(ctx) })
			}
		case 2, 3:
			w.cutOff(g.id, w.some(w.intn(4)))
		default:
			w.change(func() {
				for _, k := range faulty {
					oldDisks[k.Disk] = append(oldDisks[k.Disk], w.disks[k.Disk])
					w.disks[k.Disk] = maps.Clone(oldDisks[k.Disk][w.rand.IntN(len(oldDisks[k.Disk]))])
				}
			})
		}
	}
	stop()
	leaders.Wait()
	time.Sleep(time.Minute)
	w.change(func() { w.lossy = false })

	// Every coordinator is now lost.
	last := w.newGroup(99)
	if r := w.plan(nil, 99); r != nil {
		must(t, last.Fetch(t.Context(), r.Source, r.Copy.Last.Lineage))
		last.open()
	}
	if got := last.entries(); w.forked || !slices.Equal(got, w.applied) {
		t.Errorf("forked: %v; recovered %v of %v", w.forked, got, w.applied)
	}
}

// Each leader crashes after one or two keepers have stored a record, so most elections meet several that are half written.
// One keeper is rolled back after each. As soon as a record is chosen, coordinators that do not know it take over.
func TestSimulationWithShortTerms(t *testing.T) {
	eachSeed(t, func(w *world, _ uint64) {
		g := w.newGroup(1)
		must(w.t, g.Begin(w.t.Context(), w.keepers[:4]))
		for range 8 {
			old := g.clone(1)
			var oldDisk map[uint64]stored
			w.change(func() { oldDisk = maps.Clone(w.disks[1]) })
			for tries := 0; g.State.Head().Index == old.State.Head().Index; tries++ {
				g.leadBriefly(1+tries/3, func(*Writer) {})
				w.change(func() { w.disks[1] = maps.Clone(oldDisk) })
			}
			old.leadBriefly(4, func(*Writer) {})
		}
	})
}

// Each leader crashes at some point of handing the log to four other keepers. The next starts from any earlier one's state.
func TestSimulationWithInterruptedChangesOfKeepers(t *testing.T) {
	eachSeed(t, func(w *world, _ uint64) {
		states := []*group{w.newGroup(1)}
		must(w.t, states[0].Begin(w.t.Context(), w.keepers[:4]))
		for range 6 {
			g := states[w.intn(len(states))].clone(1)
			g.leadBriefly(6+w.intn(12), func(writer *Writer) { _, _ = writer.Appoint(w.keepers[4:], time.Second) })
			states = append(states, g)
		}
	})
}

// leadBriefly lets g reach a bare quorum of its keepers, and crashes it after the given number of calls that store records.
func (g *group) leadBriefly(stores int, use func(*Writer)) {
	w, keepers := g.w, g.State.Head().Keepers
	shuffled := slices.DeleteFunc(w.some(len(w.keepers)), func(k *keeperpb.Keeper) bool { return !Has(keepers, k.Disk) })
	w.cutOff(g.id, shuffled[keeper.Quorum(len(keepers)):])
	w.change(func() {
		w.losesRecord = func(disk uint64) bool {
			stores -= oneIf(!w.cut[[2]uint64{g.id, disk}])
			return stores < 0
		}
	})
	g.preempt = func() { time.Sleep(time.Duration(w.intn(4))) }
	ctx, crash := context.WithTimeout(w.t.Context(), 300*time.Millisecond)
	if writer, err := g.Open(ctx, true); err == nil {
		use(writer)
	}
	crash()
	time.Sleep(time.Second)
	w.change(func() {
		if w.forked {
			w.t.Fatal("two records were chosen for one place")
		}
	})
}

// open retries, since a keeper's stale promise may depose a leader once.
func (g *group) open() *Writer {
	g.w.t.Helper()
	for tries := 1; ; tries++ {
		writer, err := g.Open(g.w.t.Context(), true)
		if err == nil {
			return writer
		} else if tries == 10 {
			g.w.t.Fatal(err)
		}
	}
}

func (g *group) leadForever(ctx context.Context) {
	for w := g.w; parallel.Sleep(ctx, time.Duration(w.intn(int(2*time.Second)))); {
		ctx, crash := context.WithTimeout(ctx, time.Duration(w.intn(int(6*time.Second))))
		if writer, err := g.Open(ctx, true); err == nil {
			g.use(writer, g.write, g.write, g.read, g.appoint)
		}
		crash()
	}
}

// use repeats each of the calls, side by side, until the writer ends.
func (g *group) use(writer *Writer, calls ...func(*Writer)) {
	var users sync.WaitGroup
	for _, call := range calls {
		users.Go(func() {
			for parallel.Sleep(writer.Context(), time.Duration(g.w.intn(int(300*time.Millisecond)))) {
				call(writer)
			}
		})
	}
	users.Wait()
}

func (g *group) write(writer *Writer) {
	entry := fmt.Sprint(g.w.intn(1 << 30))
	if result, err := writer.Propose([]byte(entry)); err == nil && result != entry {
		g.w.t.Errorf("%s got the result of %v", entry, result)
	}
}

func (g *group) read(writer *Writer) {
	var before int
	g.w.change(func() { before = len(g.w.applied) })
	if writer.Confirm(writer.Context()) == nil && len(g.entries()) < before {
		g.w.t.Errorf("group %d confirmed %d entries after %d had been applied", g.id, len(g.entries()), before)
	}
}

func (g *group) appoint(writer *Writer) {
	if g.w.intn(3) == 0 {
		_, _ = writer.Appoint(g.w.some(4+g.w.intn(3)), time.Second)
	}
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
