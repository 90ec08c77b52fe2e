package simulation

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/longshore-db/longshore/internal/base/slowtest"
	"github.com/longshore-db/longshore/internal/coordinator/catalog"
	"github.com/longshore-db/longshore/internal/pb"
)

// TestSpeedsThatWanderMoveLittleWork restores for five minutes onto nodes whose speeds drift by a fifth, for about half a minute at a time.
func TestSpeedsThatWanderMoveLittleWork(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	for _, c := range []struct{ spread, mostMoved float64 }{{0, 0.08}} {
		const nodes, shards, size, steps = 9, 450, 256 << 10, 600
		w := newWorld(t, 16, nodes, 3)
		w.tinyShards = true
		random := rand.New(rand.NewPCG(16, 1))
		job := w.submit("a", slices.Repeat([]int64{size}, shards))
		drift, took, waited, capacity := make([]float64, nodes), 0, 0.0, 0.0
		for ; job.State == pb.JobRecord_RUNNING && took < 2*steps; took++ {
			for i, name := range w.names {
				const memory = 60.0 // steps
				drift[i] += -drift[i]/memory + 0.2*math.Sqrt(2/memory)*random.NormFloat64()
				usual := 1 + c.spread*(float64(i/3)/3-0.5)
				w.nodes[name].speed = int64(catalog.Copies * shards * size / nodes / steps * usual * math.Exp(drift[i]))
				capacity += float64(w.nodes[name].speed) / (catalog.Copies * shards * size)
			}
			w.step()
			waited += float64(job.Tables-job.TablesDone) / shards
		}
		moved := float64(job.Moved) / (catalog.Copies * shards)
		t.Logf("spread %.1f: %.1f%% moved; %.3f times the floor; the mean table waited %.0f steps", c.spread, 100*moved, capacity, waited)
		if moved > c.mostMoved || capacity > 1.15 {
			t.Errorf("spread %.1f: too much was moved, or the job was slow", c.spread)
		}
	}
}
