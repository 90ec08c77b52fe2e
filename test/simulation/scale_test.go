package simulation

import (
	"slices"
	"strings"
	"testing"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/base/slowtest"
	"github.com/longshore-db/longshore/internal/coordinator/balance"
	"github.com/longshore-db/longshore/internal/coordinator/restore"
	"github.com/longshore-db/longshore/internal/pb"
)

// TestBookkeepingIsLinear counts, and does not time, the catalog's work for a restore.
func TestBookkeepingIsLinear(t *testing.T) {
	var last float64
	for _, tables := range []int{2_000, 10_000, 50_000} {
		w := newWorld(t, 10, 12, 3)
		for _, n := range w.nodes {
			n.speed = 64 << 20
		}
		w.written, w.commands = 0, 0
		job := w.submit("a", slices.Repeat([]int64{20 << 10}, tables))
		w.finish(job)
		perTable := float64(w.written) / float64(tables)
		if last > 0 && perTable > 1.05*last || w.largest > 1<<20 || int64(w.commands) > 2*job.Shards+job.Tables/1000+5 {
			t.Errorf("%d tables: %.1f bytes each after %.1f, largest entry %d, %d commands for %d shards",
				tables, perTable, last, w.largest, w.commands, job.Shards)
		}
		last = perTable
	}
}

// TestWorkDoesNotGrowWithShards counts what a shard costs the leader, and the
// allocations of what it does all the time, whatever the size of the job.
func TestWorkDoesNotGrowWithShards(t *testing.T) {
	slowtest.SkipIfShort(t)
	const size = 20 << 10
	var first map[string]float64
	for _, shards := range []int{240, 960, 3840} {
		w := newWorld(t, 12, 12, 3)
		for _, n := range w.nodes {
			n.speed = int64(shards) * size / 24 // six steps of loading
		}
		w.tinyShards, w.written, w.commands, w.visited = true, 0, 0, 0
		job := w.submit("a", slices.Repeat([]int64{size}, shards))
		for range 4 {
			w.step()
		}
		if p := w.progress(job); p.Phase != "load" || p.Shards != int64(shards) {
			t.Fatalf("not loading %d shards: %v", shards, p)
		}
		beat := &pb.Report{Jobs: []*pb.JobReport{{Job: job.Number, Traffic: &api.Traffic{StoreBytes: w.nodes["node-1"].received}}}}
		counts := map[string]float64{
			"allocations per heartbeat":   testing.AllocsPerRun(20, func() { w.view.Take("node-1", beat) }),
			"allocations per status call": testing.AllocsPerRun(20, func() { w.progress(job) }),
			"allocations per checkpoint":  testing.AllocsPerRun(20, func() { w.catalog.Capture() }),
			"allocations per tick": testing.AllocsPerRun(20, func() {
				round := balance.NewRound(w.view)
				w.balancer.Repair(round)
				restore.Steal(round)
				restore.Orders(w.view)
			}),
		}
		w.finish(job)
		counts["catalog bytes per shard"] = float64(w.written) / float64(shards)
		counts["commands per shard"] = float64(w.commands) / float64(shards)
		counts["visits per shard"] = float64(w.visited) / float64(shards)
		t.Logf("%d shards: %v", shards, counts)
		if first == nil {
			first = counts
		}
		for what, count := range counts {
			if count > 1.1*first[what] {
				t.Errorf("%s: %.1f with %d shards, and %.1f with the fewest", what, count, shards, first[what])
			}
		}
	}
}

// TestCensusYields checks that a new leader's pass over every shard lets others in, and still counts each once.
func TestCensusYields(t *testing.T) {
	slowtest.SkipIfShort(t)
	const shards = 4500
	w := newWorld(t, 13, 12, 3)
	w.tinyShards = true
	w.finish(w.submit("a", slices.Repeat([]int64{1 << 10}, shards)))
	w.elect()
	w.hear()
	yields := 0
	w.balancer.Yield = func() { yields++ }
	if verdict := w.balancer.Even(balance.NewRound(w.view), nil); verdict.Small != shards || yields < 2 {
		t.Errorf("counted %d of %d shards, and yielded %d times", verdict.Small, shards, yields)
	}
}

// TestSlowTakeoverMovesNothing has the nodes reach a new leader one by one, over far longer than one absent node is given.
func TestSlowTakeoverMovesNothing(t *testing.T) {
	w := newWorld(t, 14, 24, 3)
	job := w.submit("a", slices.Repeat([]int64{200 << 20}, 10))
	w.step()
	for _, n := range w.nodes {
		n.up = false
	}
	w.elect()
	for _, name := range w.names {
		w.nodes[name].up = true
		w.connect(w.nodes[name])
		w.step()
		for _, n := range w.nodes {
			if !n.up {
				w.work(n) // a node loads on while it looks for the leader
			}
		}
	}
	if w.finish(job); job.Moved > 0 {
		t.Errorf("%d replicas moved, away from %v", job.Moved, job.ExemptNodes)
	}
}

// TestNodesThatStoodStillInATakeoverAreNotBlamed is the same with nodes that load nothing until they arrive.
// The late ones are then really behind, and may share out their last work.
func TestNodesThatStoodStillInATakeoverAreNotBlamed(t *testing.T) {
	w := newWorld(t, 14, 24, 3)
	job := w.submit("a", slices.Repeat([]int64{200 << 20}, 10))
	w.step()
	for _, n := range w.nodes {
		n.up = false
	}
	w.elect()
	for _, name := range w.names {
		w.nodes[name].up = true
		w.connect(w.nodes[name])
		w.step()
	}
	if job.Moved > 0 {
		t.Errorf("%d replicas moved during the takeover", job.Moved)
	}
	if w.finish(job); len(job.ExemptNodes) > 0 {
		t.Errorf("the job names %v", job.ExemptNodes)
	}
	w.checkEven()
}

// TestManyLeadsAreSpread gives every shard to the first-named of its nodes, so that most leads must travel, many along chains.
func TestManyLeadsAreSpread(t *testing.T) {
	slowtest.SkipIfShort(t)
	w := newWorld(t, 15, 30, 3)
	w.tinyShards = true
	w.finish(w.submit("a", slices.Repeat([]int64{1 << 10}, 2400)))
	var commands []*pb.Command
	for s := range w.catalog.ShardsFrom(nil) {
		first := slices.MinFunc(s.Replicas, func(a, b *pb.Replica) int { return strings.Compare(a.Node, b.Node) })
		commands = append(commands, &pb.Command{Kind: &pb.Command_Lead{Lead: &pb.Lead{Shard: s.Id, Replica: first.Id}}})
	}
	w.must(commands...)
	w.hear()
	w.hear()
	skew := func() float64 { return balance.New().Even(balance.NewRound(w.view), nil).Balance.LeaderSkew }
	before := skew()
	w.history = nil
	w.rest()
	if after := skew(); before < 2 || after > 1.02 {
		t.Errorf("the leaders' skew went from %.2f to %.2f", before, after)
	}
	if i := slices.IndexFunc(w.history, func(c *pb.Command) bool { return c.GetLead() == nil }); i >= 0 {
		t.Errorf("more than leads had to move: %v", w.history[i])
	}
}
