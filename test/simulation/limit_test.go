package simulation

import (
	"testing"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/coordinator/restore"
	"github.com/longshore-db/longshore/internal/pb"
)

func TestRateLimitGoesToNodesThatReadTheStore(t *testing.T) {
	w := newWorld(t, 12, 4, 1)
	job := w.submit("a", []int64{200 << 20})
	w.step()
	copying := &pb.JobReport{Job: job.Number, CopyLeft: job.Bytes}
	w.view.Take("node-1", &pb.Report{Jobs: []*pb.JobReport{copying}})
	order, sum := &pb.JobOrder{Job: job.Number, RateLimit: 1e6}, int64(0)
	for _, node := range w.names[1:] {
		sum += restore.Share(w.view, order, node)
	}
	if idle := restore.Share(w.view, order, "node-1"); idle != 1 || sum < 1e6-10 || sum > 1e6 {
		t.Errorf("the node that copies gets %d, and the others %d of 1000000", idle, sum)
	}
}

func TestNoPartOfARateLimitGoesToWorkThatIsNotDone(t *testing.T) {
	for _, cancel := range []bool{false, true} {
		w, job, _ := betweenPasses(t, 3, 1)
		w.backupGone = job.Number // so that the work stays
		if w.stop(w.nodes["node-1"]); cancel {
			w.must(&pb.Command{Kind: &pb.Command_ControlJob{ControlJob: &pb.ControlJob{Job: job.Number, Action: api.ControlJobRequest_ACTION_CANCEL}}})
		}
		w.until("a shard need the backup", func() bool {
			return !w.every(func(s *pb.Shard) bool {
				return s.ReplicaOn("node-2", w.nodes["node-2"].record.Disk).Urgency != pb.Urgency_URGENCY_NOW
			})
		})
		order := &pb.JobOrder{Job: job.Number, RateLimit: 1e6, Cancelled: cancel}
		toRead := map[string]float64{}
		for s := range w.catalog.ShardsFrom(nil) {
			for _, r := range s.Replicas {
				if r.Urgency == pb.Urgency_URGENCY_NOW || !cancel {
					toRead[r.Node] += float64(w.view.Left(s, r))
				}
			}
		}
		got, want := restore.Share(w.view, order, "node-2"), int64(1e6*toRead["node-2"]/(toRead["node-2"]+toRead["node-3"]))
		if got < want-1 || got > want+1 {
			t.Errorf("cancel=%v: a node gets %d of 1000000, want %d", cancel, got, want)
		}
	}
}

func TestARateLimitIsBlamedOnlyIfNodesWaitForIt(t *testing.T) {
	for limited, want := range map[bool]string{true: "held to the job's rate limit", false: "the nodes are waiting for the store"} {
		w := newWorld(t, 1, 3, 3)
		job := w.submit("a", []int64{1 << 30})
		job.RateLimit = 1e9
		for _, n := range w.nodes {
			n.speed, n.limit, n.rateLimited = 1<<20, pb.JobReport_STORE, limited
		}
		w.until("the job name its bottleneck", func() bool { return w.progress(job).Bottleneck == want })
	}
}
