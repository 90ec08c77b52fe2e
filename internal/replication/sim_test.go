package replication

import (
	"flag"
	"fmt"
	"io"
	"runtime"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/longshore-db/longshore/internal/base/slowtest"
)

var (
	firstSimSeed = flag.Uint64("sim-seed", 1, "the first seed of TestSimulation")
	simSeeds     = flag.Uint64("sim-seeds", 200, "how many seeds TestSimulation runs; with 1 it prints every step")
	simAppoints  = flag.Bool("sim-appoints", false, "groups begin with appointed leaders in every seed, and not only in a quarter")
	simSleeps    = flag.Bool("sim-sleeps", false, "groups may sleep in every seed, and not only in half")
)

// simulate runs one seed, and returns why it failed, or "".
func simulate(seed uint64, trace io.Writer) (w *world, failure string) {
	return simulateWith(seed, trace, (*world).play)
}

func simulateWith(seed uint64, trace io.Writer, play func(*world)) (w *world, failure string) {
	defer func() {
		switch p := recover().(type) {
		case nil:
		case simFailure:
			failure = string(p)
		default:
			failure = fmt.Sprintf("panic: %v\n%s", p, debug.Stack())
		}
	}()
	w = newWorld(seed, trace)
	play(w)
	return w, ""
}

// TestSimulation runs the real replication code through crashes, lost writes, rollbacks,
// twins, partitions, moves, splits, merges and snapshots. It checks that no term has two leaders, that
// replicas apply the same commands, that the history is linearizable, and that every group recovers.
func TestSimulation(t *testing.T) { runSeeds(t, (*world).play) }

func runSeeds(t *testing.T, play func(*world)) {
	slowtest.SkipIfShort(t)
	const shown, enough = 5, 20 // failures
	var trace io.Writer
	if *simSeeds == 1 {
		trace = t.Output()
	}
	var (
		next    atomic.Uint64
		workers sync.WaitGroup
		mu      sync.Mutex
		total   simCounts
		failed  []uint64
		ran     int
	)
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for n := next.Add(1); n <= *simSeeds; n = next.Add(1) {
				seed := *firstSimSeed + n - 1
				w, failure := simulateWith(seed, trace, play)
				mu.Lock()
				if total.add(w.counts); failure != "" {
					if failed = append(failed, seed); len(failed) <= shown {
						t.Errorf("replay with -sim-seed %d -sim-seeds 1: %s", seed, failure)
					}
				}
				if ran++; len(failed) == enough {
					next.Store(*simSeeds)
				}
				mu.Unlock()
			}
		})
	}
	workers.Wait()
	t.Logf("%d of %d seeds failed %v; %+v", len(failed), ran, failed, total)
}

// TestSeedsThatOnceFailed replays rare seeds from long runs. journal/cluster/replication-simulation.md has their causes.
// A change to the faults gives a seed another history, so a bug that one finds also needs a test of its own.
func TestSeedsThatOnceFailed(t *testing.T) {
	t.Parallel()
	for seed, what := range map[uint64]string{
		3060488:  "two voters are moved away before they have started their half of a split",
		7005778:  "the twin that is left has yet to hear that it was superseded",
		3090487:  "a clean stop is under way when a zone is about to be lost",
		23000346: "a node that has yet to apply a merge is offered a half of the next split",
	} {
		if _, failure := simulate(seed, nil); failure != "" {
			t.Errorf("seed %d, in which %s: %s", seed, what, failure)
		}
	}
}

func TestASeedReplaysExactly(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	digests := map[uint64]bool{}
	for seed := range uint64(20) {
		first, _ := simulate(seed, nil)
		second, _ := simulate(seed, io.Discard)
		if first.digest != second.digest || first.counts != second.counts || digests[first.digest] {
			t.Errorf("seed %d gave %x %+v, and then %x %+v", seed, first.digest, first.counts, second.digest, second.counts)
		}
		digests[first.digest] = true
	}
}
