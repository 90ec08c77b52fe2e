package simulation

import (
	"flag"
	"fmt"
	"testing"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/base/slowtest"
	"github.com/longshore-db/longshore/internal/pb"
)

var seeds = flag.Uint64("seeds", 12, "how many seeds the fault simulation runs")

// TestFaults runs jobs and table changes while nodes crash and lose their
// disks, leaders change, decisions are lost, and old commands arrive again.
func TestFaults(t *testing.T) {
	slowtest.SkipIfShort(t)
	for copies, name := range []string{"all copies", "one copy", "two copies"} {
		t.Run(name, func(t *testing.T) { testFaults(t, uint32(copies)) })
	}
}

func testFaults(t *testing.T, readyCopies uint32) {
	for _, seed := range append(firstSeeds(*seeds), onceFailed...) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, seed, 4+int(seed%7), 1+int(seed%4))
			w.readyCopies = readyCopies
			jobs := []*pb.JobRecord{w.submit("a", w.heavyTail(60, 60<<20)), w.submit("b", w.heavyTail(20, 8<<20))}
			for range 3 {
				w.damaged[w.rng.Int64N(int64(len(w.files)))] = true
			}
			for range 120 {
				w.disturb()
				w.hear()
				commands := w.decide()
				w.rng.Shuffle(len(commands), func(i, j int) { commands[i], commands[j] = commands[j], commands[i] })
				if w.rng.IntN(15) == 0 {
					w.history = append(w.history, commands...) // lost with their leader, perhaps to arrive later
					w.elect()
				} else {
					w.commit(commands)
				}
				w.checkCatalog()
				w.waits()
			}
			w.checkCheckpoint()

			for _, name := range w.names {
				w.start(w.nodes[name])
			}
			clear(w.damaged)
			for _, job := range jobs {
				if w.finish(job); job.State == pb.JobRecord_FAILED {
					w.resume(job)
					w.finish(job)
				}
				if job.State != pb.JobRecord_SUCCEEDED {
					t.Fatalf("job %s ended as %v", job.Id, job.State)
				}
			}
			w.rest()
			w.checkCatalog()
			w.checkEven()
		})
	}
}

func (w *world) disturb() {
	n := w.nodes[w.names[w.rng.IntN(len(w.names))]]
	table := fmt.Sprintf("a/%07d", w.rng.IntN(60))
	// Table changes are refused while a table restores or its shard is busy, which is as it should be.
	switch w.rng.IntN(20) {
	case 0, 1:
		w.stop(n)
	case 2, 3, 4, 5, 6, 7:
		w.start(n)
	case 8:
		if w.whole() {
			w.wipe(n)
		}
	case 9, 10:
		_ = w.change(api.ChangeTableRequest_ACTION_DROP, table, "")
	case 11:
		_ = w.change(api.ChangeTableRequest_ACTION_RENAME, table, table+"-renamed")
	case 12:
		_ = w.change(api.ChangeTableRequest_ACTION_CREATE, "created-"+table, "")
	default:
		w.replay()
	}
}

// replay applies an old command again. The log never does that with a verdict
// on a job, whose proposer waits for the outcome or gives up leading.
func (w *world) replay() {
	if command := w.history[w.rng.IntN(len(w.history))]; command.GetFinishJob() == nil {
		w.apply(command)
	}
}

// whole reports whether every sealed shard could lose a replica.
func (w *world) whole() bool {
	for s := range w.catalog.ShardsFrom(nil) {
		if s.State == pb.Shard_SEALED && (len(w.running(s)) < 3 || !s.Settled) {
			return false
		}
	}
	return true
}

var onceFailed = []uint64{
	380, 382, 420, 472, // broken joiners used up a node's share of snapshots, and so were never replaced
	254,      // one job's exempt node was let off P5's minimum for another job too
	657, 799, // exempt nodes held too few replicas for the others' leaders to be within P5
	67, // a job that waited for a zone had a shard doubled up
}

func firstSeeds(n uint64) (seeds []uint64) {
	for seed := range n {
		seeds = append(seeds, seed)
	}
	return seeds
}
