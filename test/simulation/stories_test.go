package simulation

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/base/slowtest"
	"github.com/longshore-db/longshore/internal/coordinator/catalog"
	"github.com/longshore-db/longshore/internal/coordinator/health"
	"github.com/longshore-db/longshore/internal/coordinator/restore"
	"github.com/longshore-db/longshore/internal/pb"
)

func (w *world) progress(job *pb.JobRecord) *api.Job {
	return restore.Progress(w.view, job, restore.Notes{})
}

func (w *world) control(job *pb.JobRecord, action api.ControlJobRequest_Action) {
	w.t.Helper()
	w.must(&pb.Command{Kind: &pb.Command_ControlJob{ControlJob: &pb.ControlJob{Job: job.Number, Action: action}}})
}

func TestSlowNodeLosesItsWork(t *testing.T) {
	steps := map[bool]int{}
	for _, slow := range []bool{false, true} {
		w := newWorld(t, 1, 15, 3) // with fewer than five nodes to a zone, the balance bound leaves a slow one more work
		if slow {
			w.nodes["node-5"].speed /= 10
		}
		job := w.submit("a", []int64{500 << 20, 300 << 20, 5 << 20})
		steps[slow] = w.finish(job)
		if slow != (job.Moved > 0) || slow != slices.Contains(job.ExemptNodes, "node-5") {
			t.Errorf("slow=%v: moved %d, exempt %v", slow, job.Moved, job.ExemptNodes)
		}
	}
	// Staying put would take ten times as many steps.
	if steps[true] > steps[false]*3/2 {
		t.Errorf("steps with and without a slow node: %v", steps)
	}
}

func TestDamageFailsOnlyItsTables(t *testing.T) {
	w := newWorld(t, 2, 5, 1)
	job := w.submit("a", []int64{100, 2 << 20, 200, 90 << 20, 40 << 20})
	small, large := w.catalog.Named("a/0000002"), w.catalog.Named("a/0000003")
	w.damaged[small.FirstFile], w.damaged[large.FirstFile+7] = true, true
	w.finish(job)
	if p := w.progress(job); p.State != "failed" || p.TablesDone != 3 || !strings.Contains(p.Reason, "a/0000002") {
		t.Fatalf("after damage: %v", p)
	}
	w.resume(job)
	if w.finish(job); job.State != pb.JobRecord_FAILED {
		t.Fatalf("resumed with the damage still there: %v", job)
	}
	clear(w.damaged)
	before := w.nodes["node-1"].received
	w.resume(job)
	w.finish(job)
	if job.State != pb.JobRecord_SUCCEEDED || w.catalog.Named(small.Name).Id == small.Id || w.catalog.Named(large.Name).Id != large.Id {
		t.Fatalf("after repair: %v", job)
	}
	if again := w.nodes["node-1"].received - before; again > 2*job.ShardSize {
		t.Errorf("the large table started over: %d bytes on one node", again)
	}
}

func TestCancelKeepsOnlyReportedTables(t *testing.T) {
	w := newWorld(t, 3, 6, 3)
	job := w.submit("a", w.heavyTail(200, 50<<20))
	w.until("a report", func() bool { return job.TablesDone > 0 })
	w.control(job, api.ControlJobRequest_ACTION_CANCEL)
	for _, command := range w.history {
		w.apply(command)
	}
	w.rest()
	if got := int64(w.catalog.TableCount()); got != job.TablesDone || got == job.Tables {
		t.Errorf("%d tables remain; %d of %d were reported", got, job.TablesDone, job.Tables)
	}
	w.checkCatalog()
	w.checkEven()
}

func TestNinthJobWaits(t *testing.T) {
	w := newWorld(t, 4, 4, 1)
	var jobs []*pb.JobRecord
	for i := range health.MaxActive + 1 {
		jobs = append(jobs, w.submit(fmt.Sprint(i), []int64{20 << 20}))
	}
	w.step()
	if eighth, ninth := w.progress(jobs[7]), w.progress(jobs[8]); eighth.State != "running" || ninth.State != "paused" {
		t.Fatalf("eighth: %v\nninth: %v", eighth, ninth)
	}
	if w.finish(jobs[8]); jobs[8].State != pb.JobRecord_SUCCEEDED {
		t.Fatal(jobs[8])
	}
}

func TestManyTinyRestoresStayCompact(t *testing.T) {
	w := newWorld(t, 5, 9, 3)
	for i := range 100 {
		w.finish(w.submit(fmt.Sprint(i), []int64{30 << 10})) // success checks P4 and P5
	}
	if got := w.catalog.ShardCount(); got != 1 {
		t.Errorf("%d shards", got)
	}
}

func TestDroppingMostTablesLeavesACompactCluster(t *testing.T) {
	w := newWorld(t, 6, 7, 3)
	w.finish(w.submit("a", slices.Repeat([]int64{300 << 10}, 500)))
	for i := range 500 {
		for i%10 != 0 && errors.Is(w.change(api.ChangeTableRequest_ACTION_DROP, fmt.Sprintf("a/%07d", i), ""), catalog.ErrBusy) {
			w.step()
		}
	}
	w.rest()
	if got := w.catalog.TableCount(); got != 50 {
		t.Errorf("%d tables", got)
	}
	w.checkCatalog()
	w.checkEven()
}

func TestCreatedTablesShareAShard(t *testing.T) {
	w := newWorld(t, 7, 3, 1)
	for i := range 2000 {
		if err := w.change(api.ChangeTableRequest_ACTION_CREATE, fmt.Sprint(i), ""); err != nil {
			t.Fatal(err)
		}
	}
	w.rest()
	if w.catalog.ShardCount() != 1 || w.catalog.Named("1999").State != pb.TableRecord_READY {
		t.Errorf("%d shards; the last table is %v", w.catalog.ShardCount(), w.catalog.Named("1999"))
	}
	if err := w.change(api.ChangeTableRequest_ACTION_RENAME, "1", "2"); err == nil {
		t.Error("two tables got one name")
	}
}

func TestNewAndDrainedNodes(t *testing.T) {
	w := newWorld(t, 8, 6, 3)
	w.finish(w.submit("a", []int64{400 << 20}))
	for _, zone := range []string{"zone-0", "zone-0", "zone-1"} {
		w.addNode(zone)
	}
	w.step()
	w.finish(w.submit("b", []int64{10 << 20}))
	w.must(&pb.Command{Kind: &pb.Command_SetNodeState{SetNodeState: &pb.SetNodeState{Name: "node-2", State: pb.NodeRecord_DRAINING}}})
	w.rest()
	if left := len(w.catalog.Holding("node-2").Shards); left > 0 {
		t.Errorf("the drained node keeps %d shards", left)
	}
	w.checkEven()
}

func TestTableWithALostShardCanBeDropped(t *testing.T) {
	w := newWorld(t, 9, 3, 1)
	w.finish(w.submit("a", []int64{20 << 20}))
	for _, name := range w.names[:2] {
		w.wipe(w.nodes[name])
		w.start(w.nodes[name])
	}
	w.rest()
	table := w.catalog.Named("a/0000000")
	for _, s := range slices.Collect(w.catalog.ShardsIn(keys.TableSpan(table.Id))) {
		if !w.view.Lost(s) || w.view.Availability(s) != health.Down {
			t.Fatalf("shard %d is not seen as lost", s.Id)
		}
		w.must(&pb.Command{Kind: &pb.Command_Waive{Waive: catalog.At(s)}})
	}
	if err := w.change(api.ChangeTableRequest_ACTION_DROP, table.Name, ""); err != nil {
		t.Fatal(err)
	}
	if w.catalog.TableCount()+w.catalog.ShardCount() > 0 {
		t.Errorf("%d tables and %d shards remain", w.catalog.TableCount(), w.catalog.ShardCount())
	}
}

// Placement alone can leave a later job's cluster past P5, most often with uneven zones. Success must wait for the balancer.
func TestEveryJobOfASeriesEndsWithinP5(t *testing.T) {
	slowtest.SkipIfShort(t)
	for seed := range uint64(60) {
		w := newWorld(t, seed, 0, 1)
		for zone := range 3 {
			for range 1 + w.rng.IntN(9) {
				w.addNode(fmt.Sprint("zone-", zone))
			}
		}
		w.step()
		for i := range 6 {
			w.finish(w.submit(fmt.Sprint(i), slices.Repeat([]int64{2 << 20}, 1+w.rng.IntN(20)))) // success checks P4 and P5
		}
	}
}

func TestHiccupsWasteLittleAndNameNobody(t *testing.T) {
	w := newWorld(t, 11, 12, 3)
	job := w.submit("a", slices.Repeat([]int64{200 << 20}, 10))
	for step := 0; job.State == pb.JobRecord_RUNNING; step++ {
		// Each node in turn all but stops for two seconds.
		for i, name := range w.names {
			if w.nodes[name].speed = 4 << 20; i == step/4 {
				w.nodes[name].speed /= 20
			}
		}
		if w.step(); step > 2000 {
			t.Fatal("the job does not end")
		}
	}
	var received int64
	for _, n := range w.nodes {
		received += n.received
	}
	if wasted := received - catalog.Copies*job.Bytes; wasted > job.ShardSize || len(job.ExemptNodes) > 0 {
		t.Errorf("%d bytes were fetched in vain, and the job names %v", wasted, job.ExemptNodes)
	}
}
