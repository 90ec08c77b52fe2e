package simulation

import (
	"slices"
	"testing"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/pb"
)

// longJob starts a restore that takes twelve nodes about four minutes.
func longJob(t *testing.T, seed uint64) (*world, *pb.JobRecord) {
	w := newWorld(t, seed, 12, 3)
	for _, n := range w.nodes {
		n.speed = 1 << 20
	}
	job := w.submit("a", slices.Repeat([]int64{320 << 20}, 6))
	w.until("a fifth of the job", func() bool { return job.BytesSealed > job.Bytes/5 })
	return w, job
}

func (w *world) steps(n int) {
	for range n {
		w.step()
	}
}

func TestABriefAbsenceInALongJobMovesNothing(t *testing.T) {
	t.Parallel()
	w, job := longJob(t, 1)
	w.stop(w.nodes["node-1"])
	w.steps(20)
	w.start(w.nodes["node-1"])
	if w.steps(20); job.Moved > 0 {
		t.Errorf("%d replicas moved", job.Moved)
	}
	if w.finish(job); len(job.ExemptNodes) > 0 {
		t.Errorf("named %v", job.ExemptNodes)
	}
}

func TestAnAbsenceHoldsUpNoSmallJobBesideALongOne(t *testing.T) {
	t.Parallel()
	w, long := longJob(t, 2)
	small := w.submit("b", slices.Repeat([]int64{2 << 20}, 12))
	w.stop(w.nodes["node-1"])
	w.steps(10)
	for id := range w.catalog.Holding("node-1").Shards {
		if w.catalog.Shard(id).Job == small.Number {
			t.Fatalf("after 5 s, the absent node still has shard %d", id)
		}
	}
	if long.Moved > 0 {
		t.Errorf("the long job moved %d replicas", long.Moved)
	}
}

func TestWaitingForADeadNodeCostsALongJobLittle(t *testing.T) {
	t.Parallel()
	steps := map[bool]int{}
	for _, dead := range []bool{false, true} {
		w, job := longJob(t, 3)
		if w.slowCopies = true; dead {
			w.stop(w.nodes["node-1"])
		}
		steps[dead] = w.finish(job)
	}
	// Its zone's other three nodes take what P5 allows, which is a third more than the four fifths that they had left.
	if steps[true] > steps[false]*3/2 {
		t.Errorf("steps with and without a death: %v", steps)
	}
	t.Log(steps)
}

// The node is last seen at a standstill, loses all its work, and so has no way to show that it is well again.
func TestANodeThatRecoversGetsWorkBack(t *testing.T) {
	t.Parallel()
	for _, sharing := range []bool{false, true} {
		w, job := longJob(t, 4)
		n := w.nodes["node-1"]
		n.speed = 0
		w.until("it idle", func() bool { return w.view.Status("node-1").Backlog() == 0 })
		n.speed = 1 << 20
		for _, other := range w.nodes {
			other.waiting = sharing
		}
		before := w.catalog.Holding("node-1").Replicas
		w.finish(job)
		if after := w.catalog.Holding("node-1").Replicas; after < 2*before {
			t.Errorf("sharing=%v: it went from %d replicas to %d", sharing, before, after)
		}
	}
}

// A follower gets nothing while its leaders are held up, and stops waiting a moment before its rate shows it.
func TestTimeSpentWaitingIsNoEvidenceOfSlowness(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 5, 12, 3)
	job := w.submit("a", slices.Repeat([]int64{200 << 20}, 6))
	w.until("most of the job", func() bool { return job.BytesSealed > job.Bytes/2 })
	n := w.nodes["node-1"]
	n.speed, n.waiting = 0, true
	w.steps(16)
	n.speed, n.waiting = 1<<20, false
	w.step()
	n.speed = 4 << 20
	if w.finish(job); len(job.ExemptNodes) > 0 {
		t.Errorf("named %v", job.ExemptNodes)
	}
}

func TestWaitingForOneJobDoesNotHideASlowNodeInAnother(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 6, 12, 3)
	held := w.submit("a", slices.Repeat([]int64{2 << 20}, 12))
	w.control(held, api.ControlJobRequest_ACTION_PAUSE)
	w.nodes["node-1"].speed /= 10
	job := w.submit("b", slices.Repeat([]int64{100 << 20}, 6))
	if w.finish(job); !slices.Equal(job.ExemptNodes, []string{"node-1"}) {
		t.Errorf("named %v", job.ExemptNodes)
	}
}

func TestANodeThatKeepsCrashingHoldsUpNoTables(t *testing.T) {
	t.Parallel()
	w, _ := longJob(t, 7)
	n := w.nodes["node-1"]
	for range 4 { // 40 s away in all
		w.stop(n)
		w.steps(20)
		w.start(n)
		w.steps(2)
	}
	if left := w.view.Status("node-1").Backlog(); left > 0 {
		t.Errorf("it still has %d bytes to load", left)
	}
}

func TestANodeThatHasNotRecoveredLosesItsTrial(t *testing.T) {
	t.Parallel()
	w, job := longJob(t, 8)
	w.nodes["node-1"].speed = 0
	w.until("it idle", func() bool { return w.view.Status("node-1").Backlog() == 0 })
	for _, n := range w.nodes {
		n.waiting = true
	}
	w.until("its trial", func() bool { return w.view.Status("node-1").Backlog() > 0 })
	w.finish(job)
}

func TestAShardWhoseOnlyCopyIsAwayIsNotLost(t *testing.T) {
	w := newWorld(t, 1, 3, 3)
	w.finish(w.submit("a", []int64{2 << 20}))
	for s := range w.catalog.ShardsFrom(nil) {
		w.wipe(w.nodes[s.Replicas[0].Node])
		w.start(w.nodes[s.Replicas[0].Node])
		w.stop(w.nodes[s.Replicas[1].Node])
		late := s.Replicas[2] // it missed its group's beginning, and nobody has spoken to it yet
		w.view.Take(late.Node, &pb.Report{Replicas: []*pb.ReplicaReport{{Shard: s.Id, Replica: late.Id, State: pb.ReplicaReport_JOINING}}})
		if w.view.Lost(s) {
			t.Fatal(w.view.Note(s))
		}
		break
	}
}
