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
)

// These tests judge a job's success by what the modelled nodes have, and not by what the catalog plans for them.

// liveCounts counts, by node, the replicas that have their data and the shards that they lead.
func (w *world) liveCounts() (replicas, leaders map[string]int) {
	replicas, leaders = map[string]int{}, map[string]int{}
	for s := range w.catalog.ShardsFrom(nil) {
		running := w.running(s) // leaving replicas come last
		for _, r := range running[:min(len(running), catalog.Copies)] {
			replicas[r.Node]++
		}
		leader, _ := w.view.Leader(s)
		leaders[leader.GetNode()]++
	}
	return replicas, leaders
}

func TestAJobWaitsUntilANewNodeHasItsMinimum(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		w := newWorld(t, seed, 6, 1)
		w.finish(w.submit("a", []int64{int64(40+20*seed) << 20}))
		w.slowCopies = true
		added := w.addNode("zone-0")
		added.speed = 512 << 10
		w.step()
		job := w.submit("b", []int64{2 << 20})
		w.finish(job)
		replicas, _ := w.liveCounts()
		least := catalog.Copies * w.catalog.ShardCount() / len(w.names) / 2
		if name := added.record.Name; replicas[name] < least && !slices.Contains(job.ExemptNodes, name) {
			t.Errorf("seed %d: the nodes have %v, and the minimum is %d", seed, replicas, least)
		}
	}
}

// replaceFleet restores onto three nodes, adds nine, and begins to drain the three with slow copies.
func replaceFleet(t *testing.T, seed uint64) (w *world, draining []string) {
	w = newWorld(t, seed, 3, 3)
	w.finish(w.submit("a", slices.Repeat([]int64{20 << 20}, 30)))
	w.slowCopies, draining = true, slices.Clone(w.names)
	for i := range 9 {
		w.addNode(fmt.Sprint("zone-", i%3))
	}
	for _, name := range draining {
		w.drain(name)
	}
	return w, draining
}

func TestAJobWaitsUntilDrainingNodesAreWithinTheMaximum(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	for seed := range uint64(10) {
		w, draining := replaceFleet(t, seed)
		w.steps(int(seed))
		w.finish(w.submit("b", []int64{2 << 20}))
		replicas, leaders := w.liveCounts()
		mean := float64(w.catalog.ShardCount()) / float64(len(w.view.Usable()))
		for _, name := range draining {
			if replicas[name] > balance.Most(catalog.Copies*mean, balance.MaxSkew) || leaders[name] > balance.Most(mean, balance.MaxSkew) {
				t.Errorf("seed %d: %s holds %d replicas and leads %d of %d shards", seed, name, replicas[name], leaders[name], w.catalog.ShardCount())
			}
		}
	}
}

func TestAJobNamesTheDrainingNodeThatItWaitsFor(t *testing.T) {
	t.Parallel()
	w, _ := replaceFleet(t, 1)
	job := w.submit("b", []int64{2 << 20})
	named := false
	w.until("the job end", func() bool {
		status := w.settling(job)
		if status.State == api.JobPaused {
			t.Fatalf("the drain goes on, yet the job is paused: %s", status.Reason)
		}
		named = named || strings.Contains(status.Bottleneck, "is draining and still")
		return status.Ended()
	})
	if !named {
		t.Error("the job never said that it waits for a draining node")
	}
}

func TestAJobDoesNotWaitForADrainingNodeWithinTheMaximum(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, 12, 3)
	w.finish(w.submit("a", slices.Repeat([]int64{20 << 20}, 100)))
	w.slowCopies = true
	w.drain("node-1")
	w.finish(w.submit("b", []int64{2 << 20}))
	if replicas, _ := w.liveCounts(); replicas["node-1"] == 0 {
		t.Error("the job waited for the whole drain")
	}
}

// With zones of 7, 6 and 5 nodes, one replica a zone puts 1.2 times the mean on each of the five.
func TestAZoneThatLosesTwoNodesAndGainsOneEndsWithNothingDoubledUp(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	for name, gain := range map[string]func(*world){
		"a new node":       func(w *world) { w.addNode("zone-2") },
		"one that returns": func(w *world) { w.start(w.nodes["node-3"]) },
		"one with a new disk": func(w *world) {
			w.wipe(w.nodes["node-3"])
			w.start(w.nodes["node-3"])
		},
	} {
		w := newWorld(t, 1, 19, 3)
		w.slowCopies = true
		job := w.submit("a", slices.Repeat([]int64{8 << 20}, 200))
		w.steps(5)
		w.stop(w.nodes["node-3"])
		w.stop(w.nodes["node-6"])
		w.until("most tables", func() bool { return job.TablesDone > job.Tables*9/10 })
		if w.doubledUp() == 0 {
			t.Fatal("four nodes cannot hold a third of the replicas, yet no shard is doubled up")
		}
		gain(w)
		if w.finish(job); job.Outcome.DoubledUp > 0 || len(w.view.DoubledUpShards()) > 0 {
			t.Errorf("with %s, the job ended with %d of %d shards doubled up", name, job.Outcome.DoubledUp, w.catalog.ShardCount())
		}
	}
}

func TestAfterNodesComeAndGoAJobEndsWithOnlyTheDoublingUpThatTheBoundForces(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	const zones = 3
	for seed := range *seeds {
		nodes := 6 + int(seed%13)
		w := newWorld(t, seed, nodes, zones)
		w.slowCopies = seed%2 == 0
		job := w.submit("a", slices.Repeat([]int64{4 << 20}, 20+w.rng.IntN(60)))
		for change := 0; change < 8 && !catalog.Loaded(job); change++ {
			switch n := w.nodes[w.names[w.rng.IntN(len(w.names))]]; {
			case !n.up:
				w.start(n)
			case n.record.Zone == "zone-0" && len(w.view.Absent()) < nodes/zones/2:
				w.stop(n)
			case w.rng.IntN(3) == 0:
				w.addNode(n.record.Zone)
			}
			for steps := w.rng.IntN(6); steps > 0 && !catalog.Loaded(job); steps-- {
				w.step()
			}
		}
		w.finish(job)
		places, forced := map[string]int{}, 0
		for _, n := range w.view.Usable() {
			places[n.Zone] += balance.MostReplicas(w.view)
		}
		for _, count := range places {
			forced += max(0, w.catalog.ShardCount()-count)
		}
		if doubled := len(w.view.DoubledUpShards()); doubled > forced {
			t.Errorf("seed %d: %d of %d shards are doubled up, and the zones have places for %v", seed, doubled, w.catalog.ShardCount(), places)
		}
	}
}
