package simulation

import (
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/coordinator/catalog"
	"github.com/longshore-db/longshore/internal/pb"
)

func (w *world) drain(node string) {
	w.t.Helper()
	w.must(&pb.Command{Kind: &pb.Command_SetNodeState{SetNodeState: &pb.SetNodeState{Name: node, State: pb.NodeRecord_DRAINING}}})
}

func (w *world) untilEmpty(node string) {
	w.t.Helper()
	w.until(node+" empty", func() bool { return len(w.catalog.Holding(node).Shards) == 0 })
}

func TestAFailedJobDoesNotHoldUpADrain(t *testing.T) {
	w := newWorld(t, 1, 5, 1)
	job := w.submit("a", []int64{40 << 20})
	w.damaged[3] = true
	w.finish(job)
	shards := slices.Collect(w.catalog.ShardsFrom(nil))
	node := shards[slices.IndexFunc(shards, func(s *pb.Shard) bool { return s.State == pb.Shard_DAMAGED })].Replicas[0].Node
	w.drain(node)
	w.untilEmpty(node)

	clear(w.damaged)
	w.resume(job)
	if w.finish(job); job.State != pb.JobRecord_SUCCEEDED {
		t.Fatal(job)
	}
}

func TestACopyLeavesADiskThatHasFilled(t *testing.T) {
	w := newWorld(t, 2, 6, 1)
	w.finish(w.submit("a", []int64{40 << 20}))
	w.drain("node-1")
	var target string
	w.until("a copy", func() bool {
		for id := range w.catalog.Holding("node-1").Moving {
			replicas := w.catalog.Shard(id).Replicas
			target = max(target, replicas[slices.IndexFunc(replicas, (*pb.Replica).GetJoiner)].Node)
		}
		return target != ""
	})
	w.nodes[target].disk = disk{size: 1 << 30, foreign: 87 << 30 / 100}
	w.untilEmpty("node-1")
}

func TestTroubleEndsWithItsJob(t *testing.T) {
	w := newWorld(t, 3, 3, 1)
	job := w.submit("a", []int64{40 << 20})
	w.view.Take("node-1", &pb.Report{Jobs: []*pb.JobReport{{Job: job.Number, Trouble: "access denied"}}})
	w.control(job, api.ControlJobRequest_ACTION_CANCEL)
	w.step()
	if jobs := w.view.Status("node-1").Jobs; len(jobs) > 0 {
		t.Errorf("the node is still said to have %v", jobs)
	}
}

// Two nodes that start with their disks unmounted make a shard look lost.
func TestAShardThatComesBackIsNoLongerLost(t *testing.T) {
	w := newWorld(t, 4, 3, 1)
	w.finish(w.submit("a", []int64{100}))
	mounted := map[string]node{}
	for _, name := range w.names[:2] {
		n := w.nodes[name]
		mounted[name] = node{record: proto.CloneOf(n.record), replicas: n.replicas}
		w.wipe(n)
		w.start(n)
	}
	w.rest()
	s := slices.Collect(w.catalog.ShardsFrom(nil))[0]
	w.must(&pb.Command{Kind: &pb.Command_Waive{Waive: catalog.At(s)}})
	for name, was := range mounted {
		n := w.nodes[name]
		w.stop(n)
		n.record, n.replicas = was.record, was.replicas
		w.start(n)
	}
	w.rest()
	if s = w.catalog.Shard(s.Id); s.Lost || !w.view.Availability(s).Healthy() {
		t.Errorf("drops and renames would not wait for %v", s)
	}
}

func TestWorkLeavesANodeThatCannotReadTheStore(t *testing.T) {
	for _, denied := range []int{1, 12} {
		w := newWorld(t, 5, 12, 3)
		job := w.submit("a", []int64{500 << 20, 300 << 20})
		for range 5 {
			w.step()
		}
		for _, name := range w.names[:denied] {
			w.nodes[name].speed, w.nodes[name].trouble = 0, "access denied"
		}
		for range 200 {
			w.step()
		}
		want := map[int]string{1: "succeeded", 12: "paused"}[denied]
		if p := w.progress(job); p.State != want || (p.Moved > 0) != (denied == 1) {
			t.Errorf("with %d nodes denied: %v", denied, p)
		}
	}
}

func TestWorkLeavesAStalledNodeAlthoughTheOthersEndedTooSoonToBeMeasured(t *testing.T) {
	t.Parallel()
	for _, verifyOnly := range []bool{false, true} {
		w := newWorld(t, 1, 12, 1)
		w.nodes["node-1"].speed, w.nodes["node-1"].trouble = 0, "access denied"
		for _, n := range w.nodes {
			n.speed *= 100
		}
		job := w.submitRequest("a", slices.Repeat([]int64{8 << 20}, 24), &api.RestoreRequest{Id: "a", VerifyOnly: verifyOnly})
		if w.finish(job); job.State != pb.JobRecord_SUCCEEDED || job.Moved == 0 {
			t.Errorf("only verifying: %t; %v", verifyOnly, job)
		}
	}
}
