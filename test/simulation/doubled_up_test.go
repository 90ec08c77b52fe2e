package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/base/slowtest"
	"github.com/longshore-db/longshore/internal/coordinator/balance"
	"github.com/longshore-db/longshore/internal/coordinator/health"
	"github.com/longshore-db/longshore/internal/coordinator/restore"
	"github.com/longshore-db/longshore/internal/pb"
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

// The zone's nodes return one by one, so for a moment the others hold and lead more than their share. These seeds once
// moved a replica into the zone for that, beside the draining node's. Every step checks the moves that it commits.
func TestADrainBesideAZoneOutageDoublesUpNoShard(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{396, 425, 660, 672, 705} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { drainBesideOutage(t, seed) })
	}
}

func drainBesideOutage(t *testing.T, seed uint64) {
	w := newWorld(t, seed, 6, 3)
	draw := w.rng.IntN
	w.fileSize = 2 << 20
	w.finish(w.submitRequest("a", slices.Repeat([]int64{2 << 20}, 14+draw(12)), &api.RestoreRequest{Id: "a", ShardSize: 2 << 20}))
	w.steps(25)
	w.slowCopies = draw(2) == 0
	w.addNode("zone-0").speed = int64(1+draw(8)) << 19
	w.steps(draw(12))

	events := map[int][]func(){} // by step
	at := func(step int, event func()) { events[step] = append(events[step], event) }
	at(draw(4), func() { w.drain("node-1") })
	down, up := 1+draw(2), 6+draw(20)
	for _, name := range []string{"node-1", "node-4", "node-7"} {
		at(down+draw(2), func() { w.stop(w.nodes[name]) })
		at(up+draw(3), func() { w.start(w.nodes[name]) })
	}
	if draw(2) == 0 {
		at(down+2, w.elect)
	}
	if draw(3) == 0 {
		at(0, func() { w.submit("b", []int64{100 << 10}) })
	}
	for step := range 70 {
		for _, event := range events[step] {
			event()
		}
		// A real leader's census can come before its next round of repair.
		if w.hear(); draw(3) == 0 && restore.NeedsCensus(w.view, true) {
			commands, _ := restore.Census(w.view, w.balancer)
			w.commit(commands)
		} else {
			w.commit(w.decide())
		}
	}
}

// A failing node's replicas are left out of the mean, so the more it holds, the fuller the other zones' nodes look.
func TestANodeThatFailsBrieflyDoublesUpNoShard(t *testing.T) {
	t.Parallel()
	for seed := range uint64(20) {
		w := newWorld(t, seed, 6, 3)
		w.fileSize = 2 << 20
		w.finish(w.submitRequest("a", slices.Repeat([]int64{2 << 20}, 14+int(seed)), &api.RestoreRequest{Id: "a", ShardSize: 2 << 20}))
		w.rest()
		w.nodes["node-4"].disk.syncDelay = time.Second
		w.until("the node fail", func() bool { return w.view.NodeVerdict("node-4").Is(health.NodeFailing) })
		w.addNode("zone-0")
		for range 30 * time.Second / stepTime {
			if w.step(); w.doubledUp() > 0 {
				t.Errorf("seed %d: %d shards are doubled up", seed, w.doubledUp())
				break
			}
		}
	}
}

// The job waits for the zone in any case. Without that zone's replicas the mean is lower, so other nodes seem past the bound.
func TestAJobThatWaitsForAZoneDoublesUpNoShard(t *testing.T) {
	t.Parallel()
	for seed := range uint64(20) {
		w := newWorld(t, seed, 8, 4)
		w.fileSize = 2 << 20
		job := w.submitRequest("a", slices.Repeat([]int64{2 << 20}, 8+int(seed)), &api.RestoreRequest{Id: "a", ShardSize: 2 << 20})
		w.until("the job load", func() bool { return job.ShardsSealed == job.Shards })
		for range 3 {
			w.addNode("zone-1")
		}
		w.until("the job settle", func() bool { return restore.Settling(w.view, job) })
		w.stopZone("zone-0")
		for range 30 * time.Second / stepTime {
			if w.step(); w.doubledUp() > 0 || job.State != pb.JobRecord_RUNNING {
				t.Errorf("seed %d: %d shards are doubled up, and the job is %v", seed, w.doubledUp(), job.State)
				break
			}
		}
	}
}
