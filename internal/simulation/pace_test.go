package simulation

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/longshore-db/longshore/internal/catalog"
	"github.com/longshore-db/longshore/internal/pb"
)

// oneCore gives every node one core, the best twice as fast as the worst.
func (w *world) oneCore() {
	for _, name := range w.names {
		w.nodes[name].pileUp, w.nodes[name].speed = 4, 1<<20+w.rng.Int64N(1<<20)
	}
}

// doubledUp counts the shards with two replicas in one zone.
func (w *world) doubledUp() (count int) {
	for s := range w.catalog.ShardsFrom(nil) {
		zones := map[string]bool{}
		for _, r := range s.Replicas {
			zones[w.nodes[r.Node].record.Zone] = true
		}
		if len(zones) < catalog.Copies {
			count++
		}
	}
	return count
}

func TestBusyAndUnequalNodesAreNotSlow(t *testing.T) {
	for seed := range max(*seeds/4, 1) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, seed, 18, 3)
			w.oneCore()
			job := w.submit("a", slices.Repeat([]int64{300 << 20}, 6))
			named := ""
			steps := w.until("the job end", func() bool { // success checks P5's tighter bound on counts
				if says := w.progress(job).Bottleneck; strings.Contains(says, "of its peers") {
					named = says
				}
				return job.State != pb.JobRecord_RUNNING
			})
			t.Logf("%d steps, %d moves, %v", steps, job.Moved, job.Outcome.Balance)
			if named != "" || len(job.ExemptNodes) > 0 || job.Outcome.Balance.ByteSkew > 1.05 || w.doubledUp() > 0 {
				t.Errorf("said %q, named %v, doubled up %d shards and ended at %v", named, job.ExemptNodes, w.doubledUp(), job.Outcome.Balance)
			}
			if job.Moved == 0 {
				t.Error("the nodes that finished early took no work")
			}
		})
	}
}

func TestSlowNodeIsFoundAmongBusyOnes(t *testing.T) {
	for _, speed := range []int64{0, 150 << 10} {
		w := newWorld(t, 1, 18, 3)
		w.oneCore()
		job := w.submit("a", slices.Repeat([]int64{300 << 20}, 6))
		w.until("a pile", func() bool { return w.nodes["node-5"].draining })
		w.nodes["node-5"].speed = speed
		if w.finish(job); !slices.Equal(job.ExemptNodes, []string{"node-5"}) {
			t.Errorf("at %d bytes a step, named %v", speed, job.ExemptNodes)
		}
	}
}
