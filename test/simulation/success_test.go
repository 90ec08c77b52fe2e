package simulation

import (
	"slices"
	"testing"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/coordinator/restore"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/plan"
)

// A new leader may hear of a job's own shards before it hears of the rest of the cluster.
func TestAJobDoesNotSucceedBeforeEveryShardIsHeardOf(t *testing.T) {
	w := newWorld(t, 1, 6, 3)
	w.finish(w.submit("old", []int64{200 << 20}))
	job := w.submit("new", []int64{2 << 20})
	for job.TablesDone == 0 {
		w.step()
	}
	w.elect()
	for _, name := range w.names {
		report := w.work(w.nodes[name])
		report.Replicas = slices.DeleteFunc(report.Replicas, func(r *pb.ReplicaReport) bool { return w.catalog.Shard(r.Shard).Job != job.Number })
		w.view.Take(name, report)
		clear(w.nodes[name].sent)
	}
	if commands, waits := restore.Census(w.view, w.balancer); len(commands) > 0 || waits[job.Number] == "" {
		t.Fatalf("with only its own shards heard of, the job orders %v and waits for %q", commands, waits[job.Number])
	}
	if w.finish(job); job.State != pb.JobRecord_SUCCEEDED || job.Outcome.Balance.LeaderSkew > 1.25 {
		t.Errorf("the job ended as %v", job)
	}
}

func TestSmallShardsMergeOnceTheJobBetweenThemEnds(t *testing.T) {
	for _, action := range []api.ControlJobRequest_Action{api.ControlJobRequest_ACTION_RESUME, api.ControlJobRequest_ACTION_CANCEL} {
		w := newWorld(t, 2, 6, 3)
		small := func() (count int) {
			for s := range w.catalog.ShardsFrom(nil) {
				if s.Published && plan.Small(w.view.Sizes(s)) {
					count++
				}
			}
			return count
		}
		w.finish(w.submit("left", []int64{600 << 10}))
		between := w.submit("between", []int64{40 << 20})
		w.control(between, api.ControlJobRequest_ACTION_PAUSE)
		w.finish(w.submit("right", []int64{600 << 10}))
		if w.rest(); small() != 2 {
			t.Fatalf("%d small shards lie beside the paused job", small())
		}
		w.control(between, action)
		if w.rest(); small() != 0 || between.State == pb.JobRecord_RUNNING {
			t.Errorf("after %v, %d shards are small and the job is %v", action, small(), between.State)
		}
	}
}
