package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/coordinator/catalog"
	"github.com/longshore-db/longshore/internal/coordinator/restore"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/plan"
)

// addToReports has each replica of a shard add to whatever it reports.
func (w *world) addToReports(s *pb.Shard, report *pb.ReplicaReport) {
	for _, r := range s.Replicas {
		w.nodes[r.Node].replicas[s.Id].damage = report
	}
}

func TestAShardThatARewriteMadeSmallIsMergedBeforeSuccess(t *testing.T) {
	w := newWorld(t, 1, 3, 3)
	w.readyCopies = 2
	job := w.submit("a", slices.Repeat([]int64{50 << 20}, 12))
	w.step()
	planned := slices.Collect(w.catalog.ShardsFrom(nil))
	w.addToReports(planned[len(planned)-1], &pb.ReplicaReport{RewrittenBytes: 500_000})
	w.finish(job)
	if left := slices.Collect(w.catalog.ShardsFrom(nil)); len(left) != len(planned)-1 {
		t.Errorf("%d of %d shards are left", len(left), len(planned))
	}
}

// Compactness allows one small shard here, so one of unknown size is waited for only for a while.
func TestNoJobEndsWhileADropHasVoidedAShardsSize(t *testing.T) {
	for count, wait := range map[int]time.Duration{1: 14 * time.Second, 2: time.Minute} {
		w := newWorld(t, 1, 3, 3)
		w.finish(w.submit("a", slices.Repeat([]int64{50 << 20}, 6)))
		voided := slices.Collect(w.catalog.ShardsFrom(nil))[:count]
		for _, s := range voided {
			w.addToReports(s, &pb.ReplicaReport{Shrunk: true})
		}
		job := w.submit("b", slices.Repeat([]int64{50 << 20}, 6))
		w.until("the job load", func() bool { return restore.Settling(w.view, job) })
		for range wait / stepTime {
			w.step()
		}
		if job.State != pb.JobRecord_RUNNING {
			t.Fatalf("beside %d such shards, the job is %v", count, job.State)
		}
		for _, s := range voided {
			w.addToReports(s, nil)
		}
		w.finish(job)
	}
}

func TestNoReplacementEndsBeforeItsOldTablesAreDeleted(t *testing.T) {
	w := newWorld(t, 1, 3, 3)
	sizes := slices.Repeat([]int64{50 << 20}, 6)
	w.finish(w.submit("a", sizes))
	old := slices.Collect(w.catalog.ShardsFrom(nil))[0].Id
	job := w.replace(sizes[:1], "")
	w.until("a deletion be ordered", func() bool {
		return slices.ContainsFunc(w.catalog.Shard(old).Fences, func(f *pb.Fence) bool { return f.Version == pb.Tombstone })
	})
	w.deaf = old
	for range 4 * time.Second / stepTime {
		w.step()
	}
	if job.State != pb.JobRecord_RUNNING {
		t.Fatalf("the job is %v", job.State)
	}
	w.deaf = 0
	w.finish(job)
}

// Clients' writes keep other shards splitting, so that one has always yet to report.
func TestAJobEndsBesideAShardThatIsUnheardOfIfTheBoundsHoldAnyway(t *testing.T) {
	for _, unheard := range []int{1, 20} {
		w := newWorld(t, 1, 3, 3)
		w.finish(w.submit("a", slices.Repeat([]int64{50 << 20}, 12)))
		for _, s := range slices.Collect(w.catalog.ShardsFrom(nil))[:unheard] {
			w.silent = append(w.silent, s.Id)
		}
		w.elect()
		job := w.submit("b", slices.Repeat([]int64{50 << 20}, 3))
		w.until("the job load", func() bool { return restore.Settling(w.view, job) })
		for end := w.now.Add(20 * time.Second); w.now.Before(end) && job.State == pb.JobRecord_RUNNING; {
			w.step()
		}
		if ended := job.State == pb.JobRecord_SUCCEEDED; ended != (unheard == 1) {
			t.Errorf("beside %d such shards, the job is %v", unheard, job.State)
		}
	}
}

func TestAShardsSplitSizeFollowsItsLargestTable(t *testing.T) {
	const asked = 4 << 20
	w := newWorld(t, 1, 3, 3)
	w.finish(w.submitRequest("a", []int64{50 << 20}, &api.RestoreRequest{Id: "a", ShardSize: asked}))
	shards := w.catalog.ShardCount()
	if err := w.change(create, "new", ""); err != nil {
		t.Fatal(err)
	}
	w.rest()
	created := keys.TableSpan(w.catalog.Named("new").Id)
	holder := func() *pb.Shard { return slices.Collect(w.catalog.ShardsIn(created))[0] }
	if w.catalog.ShardCount() != shards || holder().SplitSize != asked*3/2 {
		t.Fatalf("%d shards became %d, and the one that took the empty table splits at %d bytes", shards, w.catalog.ShardCount(), holder().SplitSize)
	}

	left := holder().Id
	split := &pb.BeginSplit{At: catalog.At(holder()), Key: created.Start, StoredBytes: 2 * asked, LogicalBytes: 4 * asked}
	w.must(&pb.Command{Kind: &pb.Command_BeginSplit{BeginSplit: split}})
	w.rest()
	if got := w.catalog.Shard(left).SplitSize; got != asked*3/2 || holder().SplitSize != plan.DefaultShardSize*3/2 {
		t.Errorf("the restored table's half splits at %d bytes, and the created one's at %d", got, holder().SplitSize)
	}
}
