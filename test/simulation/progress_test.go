package simulation

import (
	"testing"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/coordinator/restore"
	"github.com/longshore-db/longshore/internal/pb"
)

func TestShardsCountAsDoneBeforeTheirTableIs(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, 6, 3)
	job := w.submit("a", []int64{400 << 20})
	partway := false
	w.until("the table restored", func() bool {
		var sealed int64
		for s := range w.catalog.ShardsFrom(nil) {
			if s.State == pb.Shard_SEALED {
				sealed++
			}
		}
		if done := restore.Progress(w.view, job, restore.Notes{}).ShardsDone; done != sealed {
			t.Fatalf("%d shards count as done, and %d are sealed", done, sealed)
		}
		partway = partway || 0 < sealed && sealed < job.Shards
		return job.TablesDone > 0
	})
	if !partway {
		t.Error("the shards were all sealed at once")
	}
}

func TestDiscardedShardsDoNotCountAsDone(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, 6, 3)
	job := w.submit("a", []int64{400 << 20})
	w.until("a shard done", func() bool { return restore.Progress(w.view, job, restore.Notes{}).ShardsDone > 0 })
	w.control(job, api.ControlJobRequest_ACTION_CANCEL)
	if p := restore.Progress(w.view, job, restore.Notes{}); p.TablesDone != 0 || p.ShardsDone != 0 {
		t.Errorf("a job that left nothing has %d tables and %d shards done", p.TablesDone, p.ShardsDone)
	}
}

func TestANewLeaderGivesNoProgressUntilItHasHeardTheNodes(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, 6, 3)
	job := w.submit("a", []int64{4 << 30})
	done := func() int64 { return restore.Progress(w.view, job, restore.Notes{}).BytesDone }
	w.until("a quarter loaded", func() bool { return done() > job.Bytes/4 })
	before := done()
	if w.elect(); done() >= before {
		t.Fatal("the new leader lacks nothing, so this test shows nothing")
	}
	w.until("the progress known", func() bool { return w.view.KnowsProgress(job) })
	if after := done(); after < before || job.State != pb.JobRecord_RUNNING {
		t.Errorf("the job had %d bytes done, and is next said to be %v with %d", before, job.State, after)
	}
}
