package simulation

import (
	"maps"
	"slices"
	"testing"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/coordinator/balance"
	"github.com/longshore-db/longshore/internal/coordinator/catalog"
	"github.com/longshore-db/longshore/internal/pb"
)

func TestARestoreEndsBalancedWhileHalfOfTheNodesDrain(t *testing.T) {
	w := newWorld(t, 1, 3, 3)
	w.finish(w.submit("old", []int64{400 << 20}))
	w.slowCopies = true
	for _, name := range slices.Clone(w.names) {
		w.addNode(w.catalog.Node(name).Zone)
		w.drain(name)
	}
	job := w.submit("new", []int64{2 << 20})
	if w.finish(job); job.State != pb.JobRecord_SUCCEEDED {
		t.Fatalf("the job ended as %v", job)
	}
	counts := map[string]int{}
	for s := range w.catalog.ShardsFrom(nil) {
		for _, r := range s.Replicas {
			counts[r.Node]++
		}
	}
	most := balance.Most(float64(catalog.Copies*w.catalog.ShardCount())/float64(len(counts)), balance.MaxSkew)
	if slices.Max(slices.Collect(maps.Values(counts))) > most {
		t.Errorf("the nodes hold %v, and the bound is %d", counts, most)
	}
}

// fillToTheBound moves replicas to one node until it holds as many as the balance bound allows, and returns one of its shards.
func (w *world) fillToTheBound(node string) (held *pb.Shard) {
	for _, s := range slices.Collect(w.catalog.ShardsFrom(nil)) {
		if s.ReplicaOn(node, w.catalog.Node(node).Disk) != nil {
			held = s
		} else if w.view.Holding(node).Replicas < balance.MostReplicas(w.view) {
			follower := s.Replicas[slices.IndexFunc(s.Replicas, func(r *pb.Replica) bool { return r.Id != s.Leader })]
			w.must(&pb.Command{Kind: &pb.Command_Move{Move: &pb.Move{At: catalog.At(s), Replica: follower.Id, To: node}}})
		}
	}
	return held
}

// With 18 shards on six nodes the bound is 11, and it still is with 19.
func TestNoSplitPutsANodePastTheBoundAsAJobEnds(t *testing.T) {
	t.Parallel()
	for _, early := range []bool{true, false} {
		w := newWorld(t, 1, 6, 1)
		w.fileSize = 8 << 20
		w.finish(w.submitRequest("a", slices.Repeat([]int64{8 << 20}, 17), &api.RestoreRequest{Id: "a", ShardSize: 9 << 20}))
		w.steps(40)
		job := w.submit("b", []int64{8 << 20})
		w.step()
		written := w.fillToTheBound("node-1")
		growing, key := false, append(slices.Clip(written.Start), 0)
		w.weigh = func(s *pb.Shard) *pb.Sizes {
			if s.Id == written.Id && s.Split != nil && growing {
				return nil // the split goes on
			} else if s.Id == written.Id && growing {
				return &pb.Sizes{Stored: 2 * s.SplitSize, Logical: 2 * s.SplitSize, Middle: key}
			}
			return w.sizes(s)
		}
		growing = early
		for step := 0; step < 60 && job.State == pb.JobRecord_RUNNING; step++ {
			w.step()
		}
		growing = false
		w.finish(job)
		growing = !early
		for step := range 16 {
			w.step()
			growing = growing && w.catalog.Shard(written.Id).Split == nil
			if held, most := w.view.Holding("node-1").Replicas, balance.MostReplicas(w.view); held > most {
				t.Fatalf("early=%v: %d steps after the job, a node holds %d replicas of %d shards, and the bound is %d", early, step, held, w.catalog.ShardCount(), most)
			}
		}
		w.until("the shard split", func() bool {
			growing = growing && w.catalog.Shard(written.Id).Split == nil
			return w.catalog.ShardCount() == 19
		})
	}
}
