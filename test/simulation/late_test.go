package simulation

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/base/slowtest"
	"github.com/longshore-db/longshore/internal/coordinator/catalog"
	"github.com/longshore-db/longshore/internal/coordinator/restore"
	"github.com/longshore-db/longshore/internal/pb"
)

// fill models a late replica of a sealed shard. It loads from the backup while its job runs, and otherwise from its leader.
func (w *world) fill(n *node, s *pb.Shard, member *pb.Replica, r *replica, budget *int64) *pb.ReplicaReport {
	if !member.Late {
		if r.logOnly {
			w.t.Fatalf("the catalog takes %s to have the data of shard %d", n.record.Name, s.Id)
		}
		return nil
	}
	if r.state == pb.ReplicaReport_LOADING {
		r.state, r.logOnly = pb.ReplicaReport_RUNNING, true
	}
	running := w.running(s)
	cancelled := w.catalog.Job(s.Job).State == pb.JobRecord_CANCELLED
	fromBackup := n.trouble == "" && s.Job != w.backupGone && (w.ordered(s.Job) && !cancelled || member.Urgency == pb.Urgency_URGENCY_NOW)
	mayWait := w.catalog.Job(s.Job).GetHeld() && member.Urgency == pb.Urgency_URGENCY_LATER
	if r.logOnly && s.Loads(member) && (fromBackup || !mayWait && len(running) >= 2 && len(w.withData(s, running)) > 0) {
		take := max(0, min(*budget, s.StoredBytes-r.fetched, w.roomOn(n, s)))
		r.fetched, *budget, n.received = r.fetched+take, *budget-take, n.received+take
		r.logOnly = r.fetched < s.StoredBytes
	}
	return &pb.ReplicaReport{Fetched: r.fetched, Filled: !r.logOnly && r.state == pb.ReplicaReport_RUNNING, WantsSnapshot: r.logOnly && !fromBackup}
}

// withData returns those of a shard's running members that hold more than the log.
func (w *world) withData(s *pb.Shard, running []*pb.Replica) []*pb.Replica {
	return slices.DeleteFunc(slices.Clone(running), func(m *pb.Replica) bool { return w.nodes[m.Node].replicas[s.Id].logOnly })
}

// betweenPasses returns a world in which a job has just opened its last table, and the steps that this took.
func betweenPasses(t *testing.T, nodes int, readyCopies uint32) (w *world, job *pb.JobRecord, steps int) {
	w = newWorld(t, 1, nodes, 3)
	w.readyCopies = readyCopies
	job = w.submit("a", slices.Repeat([]int64{50 << 20}, 4*nodes))
	return w, job, w.open(job)
}

func (w *world) open(job *pb.JobRecord) (steps int) {
	return w.until("every table open", func() bool { return catalog.Loaded(job) && !w.catalog.Reporting(job) })
}

func (w *world) every(test func(*pb.Shard) bool) bool {
	return !slices.ContainsFunc(slices.Collect(w.catalog.ShardsFrom(nil)), func(s *pb.Shard) bool { return !test(s) })
}

func TestTablesOpenAfterTheirShareOfTheCopies(t *testing.T) {
	_, _, whole := betweenPasses(t, 9, 3)
	for copies, most := range map[uint32]float64{1: 0.40, 2: 0.72} {
		w, job, steps := betweenPasses(t, 9, copies)
		for s := range w.catalog.ShardsFrom(nil) {
			zones := map[string]bool{}
			for _, r := range w.withData(s, w.running(s)) {
				zones[w.nodes[r.Node].record.Zone] = true
			}
			if len(zones) < int(copies) || len(w.running(s)) < catalog.Copies {
				t.Errorf("a table opened with data in %d zones: %v", len(zones), s)
			}
		}
		if end := steps + w.finish(job); float64(steps) > most*float64(whole) || float64(end) > 1.03*float64(whole) {
			t.Errorf("with %d copies, tables opened after %d steps and the job ended after %d; three copies take %d", copies, steps, end, whole)
		}
		if !w.every(func(s *pb.Shard) bool { return s.Content.ReadBack == nil }) {
			t.Error("a shard has kept the description of its content")
		}
	}
}

func TestShardsWithoutDataAreLoadedFirst(t *testing.T) {
	w, job, pass := betweenPasses(t, 9, 1)
	w.wipe(w.nodes["node-1"])
	w.elect() // which never hears from that node
	if steps := w.until("every shard serve", func() bool { return w.every(func(s *pb.Shard) bool { return w.view.Availability(s).Serves() }) }); steps > pass/2 {
		t.Errorf("that took %d steps, and a whole pass %d", steps, pass)
	}
	if w.finish(job); job.State != pb.JobRecord_SUCCEEDED {
		t.Fatal(job.State)
	}
}

func TestMaintenanceWaitsForLateReplicas(t *testing.T) {
	w, _, pass := betweenPasses(t, 9, 2)
	atRisk := func() bool { shards, _ := w.view.AtRiskWithout("node-1", nil); return shards > 0 }
	w.must(&pb.Command{Kind: &pb.Command_Maintain{Maintain: &pb.Maintain{Name: "node-1", UntilMs: w.now.Add(time.Hour).UnixMilli()}}})
	if !atRisk() {
		t.Fatal("a node that holds one of two copies is called safe to stop")
	}
	if steps := w.until("the node become safe to stop", func() bool { return !atRisk() }); steps > pass/3 {
		t.Errorf("that took %d steps, and the first pass %d", steps, pass)
	}
}

func TestALateReplicaIsNoLastCopyUntilItHasLoaded(t *testing.T) {
	w, _, _ := betweenPasses(t, 3, 2)
	w.wipe(w.nodes["node-1"])
	w.wipe(w.nodes["node-2"])
	w.start(w.nodes["node-1"])
	w.start(w.nodes["node-2"])
	if w.every(func(s *pb.Shard) bool { return !w.view.Reloading(s) }) || !w.every(func(s *pb.Shard) bool { return !w.view.LastCopy(s).GetLate() }) {
		t.Fatal("no shard waits for the backup, or one offers a late replica as its last copy")
	}
	w.until("the survivors load", func() bool { return w.every(func(s *pb.Shard) bool { return !w.view.Reloading(s) }) })
}

func TestALeavingReplicaThatMustLoadGetsAShareOfTheRateLimit(t *testing.T) {
	w, job, _ := betweenPasses(t, 6, 2)
	w.must(&pb.Command{Kind: &pb.Command_SetNodeState{SetNodeState: &pb.SetNodeState{Name: "node-1", State: pb.NodeRecord_DRAINING}}})
	var last *pb.Shard
	w.until("a late replica begin to leave", func() bool {
		return !w.every(func(s *pb.Shard) bool { last = s; return len(s.Leaving) == 0 || !s.Leaving[0].Late })
	})
	for _, r := range last.Replicas {
		if !r.Joiner {
			w.wipe(w.nodes[r.Node])
			w.start(w.nodes[r.Node])
		}
	}
	w.backupGone = job.Number // so that it does not finish meanwhile
	w.until("only that kind be left on its node", func() bool {
		stays := func(r *pb.Replica) bool { return r.Late && r.Node == "node-1" }
		return w.catalog.Shard(last.Id).Member(last.Leaving[0].Id).GetUrgency() == pb.Urgency_URGENCY_NOW &&
			w.every(func(s *pb.Shard) bool { return !slices.ContainsFunc(s.Replicas, stays) })
	})
	if share := restore.Share(w.view, &pb.JobOrder{Job: job.Number, RateLimit: 1e9}, "node-1"); share < 1e6 {
		t.Errorf("its node may read %d B/s", share)
	}
}

func TestBothPassesEndTogetherOnUnequalLinks(t *testing.T) {
	slowtest.SkipIfShort(t)
	for name, c := range map[string]struct {
		link  func(int, float64) float64
		zones int
	}{"six at 0.45": {someAt(6, 0.45), 3}, "brownout": {brownout, 3}, "late slowdown": {lateSlowdown, 1}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			run := func(readyCopies uint32) (open, end float64) {
				w := newWorld(t, 7, 30, c.zones)
				w.readyCopies, w.slowCopies = readyCopies, true
				f := planFleet(w, slices.Repeat([]int64{33_333_333}, 60), c.link)
				end = f.run()
				return f.ready[len(f.ready)-1] / f.floor(), end
			}
			_, onePass := run(3)
			for copies, most := range map[uint32]float64{1: 0.45, 2: 0.78} {
				if open, end := run(copies); open > most || end > 1.03*onePass {
					t.Errorf("with %d copies, tables open at %.3f of the floor and the job ends at %.3f; with three, at %.3f", copies, open, end, onePass)
				}
			}
		})
	}
}

// The links are equal over the whole job, so whatever the second pass moves is for nothing.
func TestTheSecondPassMovesLittleOnLinksThatJitter(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	jitter := func(node int, seconds float64) float64 {
		return 0.4 + 0.6*rand.New(rand.NewPCG(uint64(node), uint64(seconds/2))).Float64()
	}
	moved := func(readyCopies uint32) float64 {
		w := newWorld(t, 7, 30, 3)
		w.readyCopies, w.slowCopies = readyCopies, true
		f := planFleet(w, slices.Repeat([]int64{33_333_333}, 60), jitter)
		f.run()
		return float64(f.job.Moved)
	}
	if one, two := moved(3), moved(2); two > 1.25*one {
		t.Errorf("one pass moved %v replicas, and two passes %v", one, two)
	}
}

func TestACancelledJobIsRememberedUntilItsLateReplicasAreFilled(t *testing.T) {
	w, job, _ := betweenPasses(t, 3, 1)
	cancel := func(job uint64) {
		w.must(&pb.Command{Kind: &pb.Command_ControlJob{ControlJob: &pb.ControlJob{Job: job, Action: api.ControlJobRequest_ACTION_CANCEL}}})
	}
	last := job.Number
	endAnother := func() {
		open := &pb.OpenJob{Job: &pb.JobRecord{Request: &api.RestoreRequest{}}, NamesRevision: w.catalog.NamesRevision()}
		w.must(&pb.Command{Kind: &pb.Command_OpenJob{OpenJob: open}})
		last++
		cancel(last)
	}
	cancel(job.Number)
	for range catalog.KeptJobs + 1 {
		endAnother()
	}
	if w.catalog.Job(job.Number) == nil {
		t.Fatal("the job was forgotten while its shards may need its backup")
	}
	w.until("the late replicas fill", func() bool { return !w.view.NeedsBackup(job) })
	if endAnother(); w.catalog.Job(job.Number) != nil {
		t.Error("the job is never forgotten")
	}
}
