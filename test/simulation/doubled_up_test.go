package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/longshore-db/longshore/internal/base/slowtest"
	"github.com/longshore-db/longshore/internal/coordinator/balance"
	"github.com/longshore-db/longshore/internal/storage/space"
)

func TestAJobJustAfterANodeWasAddedEndsWithNoShardNeedlesslyDoubledUp(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	for seed := range uint64(150) {
		w := newWorld(t, seed, 5, 4)
		for i := range 1 + seed%5 {
			w.finish(w.submit(fmt.Sprint(i), w.heavyTail(1+w.rng.IntN(5), int64(1+w.rng.IntN(10))<<20)))
		}
		w.addNode("zone-1")
		w.step()
		w.finish(w.submit("last", []int64{int64(2+w.rng.IntN(10)) << 20}))
		atSuccess := len(w.view.DoubledUpShards())
		if atSuccess == 0 {
			continue
		}
		if w.pass(time.Minute, space.Loads); len(w.view.DoubledUpShards()) < atSuccess {
			t.Fatalf("seed %d: %d shards were doubled up at the success, and only %d had to be", seed, atSuccess, len(w.view.DoubledUpShards()))
		}
	}
}

// The node's zone has doubled many shards up, and their copies take longer than the job.
func TestAJobWaitsUntilOtherShardsHaveMovedApart(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	w := newWorld(t, 2, 6, 3)
	w.finish(w.submit("a", []int64{1500 << 20}))
	w.stop(w.nodes["node-1"])
	w.now = w.now.Add(balance.AbsenceTimeout)
	if w.rest(); w.doubledUp() == 0 {
		t.Fatal("no shard is doubled up")
	}
	w.slowCopies = true
	w.start(w.nodes["node-1"])
	w.step()
	job := w.submit("b", []int64{2 << 20})
	if w.finish(job); job.Outcome.DoubledUp > 0 {
		t.Errorf("the job ended with %d shards doubled up", job.Outcome.DoubledUp)
	}
}
