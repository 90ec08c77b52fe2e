package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/longshore-db/longshore/internal/base/knownbug"
	"github.com/longshore-db/longshore/internal/coordinator/health"
)

// The other zones have finished, so the whole job's rate bears out the slow start of the one that returns.
func TestTheTimeLeftIsNotFarTooLongAsAZoneReturns(t *testing.T) {
	const slowSteps = 8
	w := newWorld(t, 1, 6, 3)
	job := w.submit("a", []int64{1200 << 20})
	w.steps(20)
	zone := w.stopZone("zone-0")
	w.steps(180)
	usual := zone[0].speed
	for _, n := range zone {
		w.start(n)
	}
	var said []float64
	w.until("the end of the load", func() bool {
		for _, n := range zone {
			if n.speed = usual; len(said) < slowSteps {
				n.speed = usual / 20
			}
		}
		said = append(said, w.progress(job).SecondsLeft)
		return w.view.Flow(job.Number).Loading == 0
	})
	var err error
	if most, took := slices.Max(said), float64(len(said))*stepTime.Seconds(); most > 5*took {
		err = fmt.Errorf("the job said %.0f s, and took %.0f", most, took)
	}
	knownbug.Expect(t, "As a zone returns, a restore can briefly give far too long a time left", "the job said", err)
}

// The table lies in every shard, so each rename needs all their leaders. Only the renames after the node has been found out count.
func TestANodeThatFailsOnlyUnderWorkHoldsItsShardsUpOnlyOnce(t *testing.T) {
	w := newWorld(t, 1, 6, 3)
	w.finish(w.submit("a", []int64{200 << 20}))
	w.rest()
	w.nodes["node-2"].flaw = neverCommits
	f, name := &flow{world: w}, "a/0000000"
	timeRename := func() time.Duration {
		began, r := w.now, f.ask(rename, name)
		f.within(200, "the table renamed", func() bool { return f.finished(r) })
		name = r.NewName
		return w.now.Sub(began)
	}
	if timeRename(); !w.view.NodeVerdict("node-2").Is(health.NodeFailing) {
		t.Fatal("the node has not been found out")
	}
	var err error
	for began := w.now; err == nil && w.now.Sub(began) < 2*time.Minute; {
		if took := timeRename(); took > 5*time.Second {
			err = fmt.Errorf("a later rename took %v", took)
		}
	}
	knownbug.Expect(t, "A node whose fault shows only under work holds its shards up each time that it is tried again", "a later rename took", err)
}
