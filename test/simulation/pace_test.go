package simulation

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/base/slowtest"
	"github.com/longshore-db/longshore/internal/coordinator/balance"
	"github.com/longshore-db/longshore/internal/coordinator/catalog"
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
	slowtest.SkipIfShort(t)
	t.Parallel()
	for _, seed := range append(firstSeeds(max(*seeds/4, 1)), 19, 24) { // those two once named a node
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, seed, 18, 3)
			w.oneCore()
			job := w.submit("a", slices.Repeat([]int64{300 << 20}, 6))
			named := ""
			steps := w.until("the job end", func() bool {
				if says := w.progress(job).Bottleneck; strings.Contains(says, "of its peers") {
					named = says
				}
				return job.State != pb.JobRecord_RUNNING
			})
			t.Logf("%d steps, %d moves, %v", steps, job.Moved, job.Outcome.Balance)
			if named != "" || len(job.ExemptNodes) > 0 || job.Outcome.Balance.ByteSkew > balance.MaxSkew || w.doubledUp() > 0 {
				t.Errorf("said %q, named %v, doubled up %d shards and ended at %v", named, job.ExemptNodes, w.doubledUp(), job.Outcome.Balance)
			}
			if job.Moved == 0 {
				t.Error("the nodes that finished early took no work")
			}
		})
	}
}

func TestSlowNodeIsFoundAmongBusyOnes(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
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

// Behind a full store, a node that has few requests in flight gets little, until the others have finished.
func TestAnUnfairStoreNamesNobody(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	for _, slow := range []bool{false, true} {
		w := newWorld(t, 2, 12, 3)
		job := w.submit("a", slices.Repeat([]int64{200 << 20}, 6))
		job.Request.Source = api.Source_SOURCE_STORE
		w.until("the job end", func() bool {
			weights, total := map[string]int64{}, int64(1)
			for i, name := range w.names {
				if w.view.Status(name).Backlog() > 0 {
					weights[name] = []int64{1, 8, 8, 16}[i%4]
					total += weights[name]
				}
			}
			for _, name := range w.names {
				w.nodes[name].speed, w.nodes[name].limit = min(24<<20*max(weights[name], 1)/total, 16<<20), pb.JobReport_STORE
			}
			if slow {
				w.nodes["node-2"].speed, w.nodes["node-2"].limit = 100<<10, pb.JobReport_LINK
			}
			return job.State != pb.JobRecord_RUNNING
		})
		if want := map[bool][]string{true: {"node-2"}}[slow]; !slices.Equal(job.ExemptNodes, want) || !slow && job.Outcome.Balance.ByteSkew > balance.MaxSkew {
			t.Errorf("slow=%v: named %v, and ended at %v", slow, job.ExemptNodes, job.Outcome.Balance)
		}
	}
}

// A slow node's work never leaves its zone. That of a node which is dead or stalled does, but only once the rest of the zone is at the bound.
func TestWorkStaysInItsZoneWhileTheBoundAllows(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	for _, nodes := range []int{24, 6} {
		for _, fault := range []string{"slow", "stalled", "dead"} {
			w := newWorld(t, 3, nodes, 3)
			job := w.submit("a", slices.Repeat([]int64{20 << 20}, 2*nodes))
			switch n := w.nodes["node-1"]; fault {
			case "slow":
				n.speed /= 10
			case "stalled":
				n.speed = 0
			default:
				w.stop(n)
			}
			w.until("every table", func() bool { return job.TablesDone == job.Tables })
			apart := nodes == 24 || fault == "slow"
			most := balance.Most(float64(catalog.Copies*w.catalog.ShardCount())/float64(len(w.view.Usable())), 1.25)
			if doubled, peer := w.doubledUp(), w.catalog.Holding("node-4").Replicas; apart != (doubled == 0) || nodes == 6 && peer < most {
				t.Errorf("%d nodes, one %s: %d shards are doubled up, and a node of that zone holds %d of %d", nodes, fault, doubled, peer, most)
			}
			w.finish(job)
		}
	}
}

func TestADeadNodesReplicasAvoidSlowNodes(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 4, 18, 1)
	w.slowCopies = true
	w.nodes["node-1"].speed /= 10
	job := w.submit("a", slices.Repeat([]int64{300 << 20}, 6))
	w.until("most of the job", func() bool { return job.BytesSealed > job.Bytes*3/4 })
	before := w.catalog.Holding("node-1").Replicas
	w.stop(w.nodes["node-2"])
	steps := w.finish(job)
	if after := w.catalog.Holding("node-1").Replicas; after > before {
		t.Errorf("the slow node went from %d replicas to %d, and the job took %d more steps", before, after, steps)
	}
	t.Log(steps, "steps after the death")
}

// Most of what is remembered of such a node is from when it was fast.
func TestANodeThatSlowsDownLateGetsNoWorkBack(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 5, 18, 1)
	job := w.submit("a", slices.Repeat([]int64{300 << 20}, 6))
	w.until("most of the job", func() bool { return job.BytesSealed > job.Bytes*2/3 })
	w.nodes["node-1"].speed /= 100
	w.until("it idle", func() bool { return w.view.Status("node-1").Backlog() == 0 })
	w.step()
	before := w.catalog.Holding("node-1").Replicas
	w.nodes["node-2"].speed /= 100
	w.until("the job end", func() bool {
		if now := w.catalog.Holding("node-1").Replicas; now > before {
			t.Fatalf("it went from %d replicas to %d", before, now)
		}
		return job.State != pb.JobRecord_RUNNING
	})
}

// Once a store stops throttling, a node that reads alone is slow for some seconds, through no fault of its own.
func TestANodeThatSlowsDownAtTheEndLosesItsWorkAndIsNotNamed(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	for _, slowdown := range []int64{4, 100} {
		w := newWorld(t, 5, 18, 1)
		job := w.submit("a", slices.Repeat([]int64{300 << 20}, 6))
		n := w.nodes["node-1"]
		w.until("its last seconds of work", func() bool { return job.BytesSealed > 0 && w.view.Status("node-1").Backlog() < 8*n.speed })
		n.speed /= slowdown
		if steps := w.finish(job); len(job.ExemptNodes) > 0 || steps > 20 { // at its old speed it had 8 steps left
			t.Errorf("%d times slower: named %v, and took %d more steps", slowdown, job.ExemptNodes, steps)
		}
	}
}
