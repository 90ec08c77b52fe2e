package load

import (
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/pace/budget"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/plan"
)

// idleLoader returns a Loader whose scheduler does not run, and its job number 1.
func idleLoader(order *pb.JobOrder) (*Loader, *job) {
	l := &Loader{Config: Config{Report: func(*pb.ReplicaReport) {}}, wake: parallel.NewSignal()}
	l.replicas, l.jobs, l.late = map[uint64]*replica{}, map[uint64]*job{}, map[uint64][]*replica{}
	order.Job = 1
	l.SetJob(order)
	return l, l.job(1)
}

// wantLate orders one late replica for each urgency, of the shards numbered from 1.
func wantLate(l *Loader, urgencies ...pb.Urgency) {
	for i, urgency := range urgencies {
		id := uint64(i + 1)
		span := keys.TableSpan(id)
		l.WantLate(&pb.Shard{Id: id, Job: 1, Start: span.Start, End: span.End, State: pb.Shard_SEALED, Replicas: []*pb.Replica{{Id: id, Late: true, Urgency: urgency}}}, id)
	}
}

func TestLateReplicasThatClientsWaitForOrWriteToLoadFirst(t *testing.T) {
	l, j := idleLoader(&pb.JobOrder{})
	wantLate(l, pb.Urgency_URGENCY_LATER, pb.Urgency_URGENCY_SOON, pb.Urgency_URGENCY_NOW, pb.Urgency_URGENCY_NOW, pb.Urgency_URGENCY_LATER)
	l.Hurry(5)
	l.Demand(keys.Encode(1, []byte("served elsewhere")))
	l.Demand(keys.Encode(4, []byte("awaited")))
	j.sort()
	var order []uint64
	for _, r := range j.queue {
		order = append(order, r.shardID)
	}
	if want := []uint64{4, 3, 2, 5, 1}; !slices.Equal(order, want) || !slices.Equal(j.queue, l.late[1]) {
		t.Errorf("shards load in the order %v, want %v", order, want)
	}
}

func TestTheSecondPassWaitsUntilTheFirstIsStored(t *testing.T) {
	l, j := idleLoader(&pb.JobOrder{Source: api.Source_SOURCE_STORE})
	wantLate(l, pb.Urgency_URGENCY_LATER)
	j.fetching = []*download{{replica: l.replicas[1]}}
	span := keys.TableSpan(2)
	l.Want(&pb.Shard{Id: 2, Job: 1, Start: span.Start, End: span.End, State: pb.Shard_LOADING, Replicas: []*pb.Replica{{Id: 2}}}, 2)
	if len(j.pressing()) != 0 {
		t.Error("the second pass goes on beside the first")
	}
	if j.passing.tick(firstTimeout, j.firstPass(), j.inFirstPass()); len(j.pressing()) != 1 {
		t.Error("the second pass waits for a first that stands still")
	}
}

func TestATrialOfSharingKeepsBothPasses(t *testing.T) {
	j := &job{order: &pb.JobOrder{}}
	j.sharing.follow(pb.Sharing_SHARING_TRIAL)
	r := &replica{id: 1, job: j, shard: &pb.Shard{State: pb.Shard_SEALED, Replicas: []*pb.Replica{{Id: 1, Late: true}}}}
	if new(Loader).choosePasses(j); j.onePass || j.sparesStore() || r.unsupplied(0, time.Now()) {
		t.Error("a trial was taken for a store that is the limit")
	}
}

// Each change of mind ends some watches of peers and begins others, and each watch is a connection.
func TestTheChoiceOfPassesDoesNotUndoItself(t *testing.T) {
	l, j := idleLoader(&pb.JobOrder{Source: api.Source_SOURCE_AUTO})
	j.sharing.follow(pb.Sharing_SHARING_TRIAL)
	for i, members := range [][]*pb.Replica{{{Id: 1, Late: true}, {Id: 3, Late: true}}, {{Id: 2}, {Id: 4, Late: true}}} {
		id := uint64(i + 1)
		span := keys.TableSpan(id)
		l.Want(&pb.Shard{Id: id, Job: 1, Start: span.Start, End: span.End, State: pb.Shard_LOADING, Replicas: members}, id)
	}
	for round := range 3 {
		l.choosePasses(j)
		if j.sort(); !j.onePass {
			t.Fatalf("round %d chose two passes", round)
		}
	}
}

func TestAPausedJobLoadsOnlyTheShardsThatHaveNoData(t *testing.T) {
	l, j := idleLoader(&pb.JobOrder{Paused: true})
	wantLate(l, pb.Urgency_URGENCY_LATER, pb.Urgency_URGENCY_SOON, pb.Urgency_URGENCY_NOW)
	if !j.runs() || len(j.queue) != 1 || j.queue[0].shardID != 3 {
		t.Errorf("the job has %d replicas to load, want only that of shard 3", len(j.queue))
	}
	if wantLate(l, pb.Urgency_URGENCY_LATER, pb.Urgency_URGENCY_SOON, pb.Urgency_URGENCY_LATER); j.runs() {
		t.Error("the job goes on although the shard's copy is back")
	}
}

func TestTheSecondPassYieldsToClientsWhateverTheJobPrefers(t *testing.T) {
	l, _ := idleLoader(&pb.JobOrder{Prefer: api.Preference_PREFERENCE_RESTORE})
	wantLate(l, pb.Urgency_URGENCY_LATER, pb.Urgency_URGENCY_NOW)
	if later, now := l.replicas[1].class(), l.replicas[2].class(); later != budget.Normal || now != budget.Urgent {
		t.Errorf("the second pass has class %d, and a replica that a shard waits for has %d", later, now)
	}
}

// askers reviews the late replicas every second for a while, and returns the shards that then ask for snapshots.
func askers(l *Loader, seconds int, each func()) (shards []uint64) {
	l.Log, l.alarm = slog.New(slog.DiscardHandler), time.NewTimer(time.Hour)
	for second := range seconds {
		each()
		l.reviewLate(time.Now().Add(time.Duration(second) * time.Second))
	}
	for _, r := range l.late[1] {
		if r.awaitsSnapshot() {
			shards = append(shards, r.shardID)
		}
	}
	return shards
}

func TestLateReplicasThatCannotBeFilledHoldUpNoOthers(t *testing.T) {
	l, _ := idleLoader(&pb.JobOrder{})
	stuck := slices.Repeat([]pb.Urgency{pb.Urgency_URGENCY_NOW, pb.Urgency_URGENCY_SOON}, 100)
	wantLate(l, append(stuck, pb.Urgency_URGENCY_LATER)...)
	if !slices.Contains(askers(l, 40, func() {}), 201) {
		t.Error("the last replica does not ask for a snapshot")
	}
}

func TestFewLateReplicasWaitForSnapshotsWhileThoseArrive(t *testing.T) {
	l, j := idleLoader(&pb.JobOrder{})
	wantLate(l, slices.Repeat([]pb.Urgency{pb.Urgency_URGENCY_LATER}, 100)...)
	if got := askers(l, 40, func() { j.fillBytes.Add(1) }); len(got) != snapshotsAhead {
		t.Errorf("%d replicas ask for snapshots", len(got))
	}
}

func TestACancelStopsLoadingTheShardsThatHaveData(t *testing.T) {
	l, j := idleLoader(&pb.JobOrder{})
	wantLate(l, pb.Urgency_URGENCY_LATER, pb.Urgency_URGENCY_SOON, pb.Urgency_URGENCY_NOW)
	var stopped []uint64
	for id, r := range l.replicas {
		r.stop = func() { stopped = append(stopped, id) }
	}
	l.SetJob(&pb.JobOrder{Job: 1, Cancelled: true})
	if slices.Sort(stopped); len(j.queue) != 1 || !slices.Equal(stopped, []uint64{1, 2}) {
		t.Errorf("%d replicas are left to load, and the workers of %v were stopped", len(j.queue), stopped)
	}
}

func TestALateReplicaStopsWaitingForADroppedTablesFile(t *testing.T) {
	w := newWorld(t)
	s, n := w.shard(1, 2, 1, 10), w.node(1)
	dropped, _ := keys.Decode(s.Start)
	w.forge(dropped, 0, []byte("no sorted file"))
	n.load(s)
	if len(n.outcome(s).Damage) == 0 {
		t.Fatal("the file passed")
	}
	w.leaveOut(1, dropped)
	sealed := w.change(1, func(now *pb.Shard) {
		now.State, now.Content.Epoch = pb.Shard_SEALED, s.Content.Epoch // a drop keeps the epoch
		now.Member(1).Late, now.Member(1).Urgency = true, pb.Urgency_URGENCY_NOW
	})
	eventually(t, "the replica has loaded", func() bool { return n.WantLate(sealed, 1).Loaded })
}

func TestARewrittenShardReportsItsRealSize(t *testing.T) {
	w := newWorld(t)
	s, n := w.shard(1, 2*plan.ManyFiles, 1, 1), w.node(1)
	n.load(s)
	report := n.outcome(s)
	size, err := n.seal(s).Size(t.Context())
	if err != nil || report.RewrittenBytes != size.Stored || size.Stored >= report.Fetched {
		t.Errorf("%d bytes of files take %d, and are reported as %d; error %v", report.Fetched, size.Stored, report.RewrittenBytes, err)
	}
}
