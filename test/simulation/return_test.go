package simulation

import (
	"slices"
	"testing"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/base/slowtest"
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
	slowtest.SkipIfShort(t)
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
	slowtest.SkipIfShort(t)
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

// A node that stands still loses only the replicas that the others pass meanwhile.
func TestANodeThatRecoversKeepsItsLaterWork(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	for _, limit := range []pb.JobReport_Limit{pb.JobReport_LINK, pb.JobReport_PEERS} {
		w, job := longJob(t, 4)
		for _, other := range w.nodes {
			other.limit = limit
		}
		n, planned := w.nodes["node-1"], w.catalog.Holding("node-1").Replicas
		n.speed = 0
		w.steps(60)
		lost := planned - w.catalog.Holding("node-1").Replicas
		n.speed = 1 << 20
		w.finish(job)
		if kept := w.catalog.Holding("node-1").Replicas; lost == 0 || kept < planned*3/4 || len(job.ExemptNodes) > 0 {
			t.Errorf("%v: of %d replicas it lost %d while it stood still, and ended with %d; named %v", limit, planned, lost, kept, job.ExemptNodes)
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
	n.speed, n.limit = 0, pb.JobReport_PEERS
	w.steps(16)
	n.speed, n.limit = 1<<20, pb.JobReport_LINK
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

func TestANodeThatNeverRecoversHoldsUpNoTables(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	w, job := longJob(t, 8)
	w.nodes["node-1"].speed = 0
	for _, n := range w.nodes {
		n.limit = pb.JobReport_PEERS // so only the deadline can move its work before the end
	}
	before := job.TablesDone
	if w.steps(240); job.TablesDone < before+2 { // a table takes its zone 107 steps
		t.Errorf("the tables went from %d to %d", before, job.TablesDone)
	}
	if w.finish(job); !slices.Equal(job.ExemptNodes, []string{"node-1"}) {
		t.Errorf("named %v", job.ExemptNodes)
	}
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

// A node restarts within seconds, and nodes that fall silent together point at the leader or the network.
func TestBriefAbsencesAtAJobsEndMoveNothing(t *testing.T) {
	t.Parallel()
	for absent, steps := range map[int]int{1: 5, 16: 8} {
		w := newWorld(t, 9, 48, 1)
		job := w.submit("a", slices.Repeat([]int64{20 << 20}, 16))
		w.until("its last second", func() bool { return w.view.Flow(job.Number).Left < 48*2*w.nodes["node-1"].speed })
		for _, name := range w.names[:absent] {
			w.stop(w.nodes[name])
		}
		if w.steps(steps); job.Moved > 0 {
			t.Errorf("with %d nodes away for %d steps, %d replicas moved", absent, steps, job.Moved)
		}
	}
}

func TestADeadNodeKeepsNoTableOfAVeryLongJobHidden(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 10, 12, 3)
	for _, n := range w.nodes {
		n.speed = 64 << 10
	}
	w.submit("a", slices.Repeat([]int64{32 << 20}, 12)) // about 13 minutes
	w.steps(20)
	w.stop(w.nodes["node-1"])
	if w.steps(70); w.view.Status("node-1").Backlog() > 0 {
		t.Errorf("after 35 s it still has %d bytes to load", w.view.Status("node-1").Backlog())
	}
}
