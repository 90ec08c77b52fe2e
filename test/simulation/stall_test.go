package simulation

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/coordinator/restore"
	"github.com/longshore-db/longshore/internal/pb"
)

// saysWithin steps for up to a span, and returns the first bottleneck that has the words, or nothing.
func (w *world) saysWithin(span time.Duration, job *pb.JobRecord, words string, step func()) string {
	for range span / stepTime {
		if step(); strings.Contains(w.progress(job).Bottleneck, words) {
			return w.progress(job).Bottleneck
		}
	}
	return ""
}

func sealedMovesForStalls(job *pb.JobRecord) int64 {
	for _, m := range job.Moves {
		if m.Cause == "stall" {
			return m.Sealed
		}
	}
	return 0
}

func TestANodeThatWaitsForSnapshotsIsNotStalledWhileItsSendersAreBusy(t *testing.T) {
	w, job, _ := betweenPasses(t, 9, 2)
	speed := w.nodes["node-1"].speed
	setSpeeds := func(others int64) {
		for _, n := range w.nodes {
			n.speed = others
		}
		w.nodes["node-1"].speed = 0
	}
	w.backupGone = job.Number
	setSpeeds(speed / 50)
	if said := w.saysWithin(time.Minute, job, "no progress", w.step); said != "" {
		t.Errorf("the job says %q", said)
	}
	if said := w.progress(job).Bottleneck; !strings.HasPrefix(said, "waiting for snapshots from node-") {
		t.Errorf("the job says %q", said)
	}

	setSpeeds(speed)
	if w.saysWithin(30*time.Second, job, "no progress on node-1,", w.step) == "" {
		t.Errorf("once the senders are idle, the job says %q", w.progress(job).Bottleneck)
	}
	w.nodes["node-1"].speed = speed
	w.finish(job)
}

func TestANodeThatReadsBackIsNotStalledUntilThatStops(t *testing.T) {
	w := newWorld(t, 1, 9, 3)
	job := w.submitRequest("a", slices.Repeat([]int64{400 << 20}, 36), &api.RestoreRequest{Id: "a", Policy: &api.Policy{StayPut: true}})
	for range 20 {
		w.step()
	}
	var parts int64
	w.nodes["node-1"].speed = 0
	readBack := func() {
		w.now = w.now.Add(stepTime)
		w.view.Now, w.orders = w.now, restore.Orders(w.view)
		for _, name := range w.names {
			report := w.work(w.nodes[name])
			if name == "node-1" {
				parts++
				report.Jobs[0].PartsReadBack = parts
			}
			w.view.Take(name, report)
		}
		w.commit(w.decide())
	}
	if said := w.saysWithin(8*time.Second, job, "no progress", readBack); said != "" {
		t.Errorf("the job says %q", said)
	}
	if w.saysWithin(30*time.Second, job, "no progress on node-1;", w.step) == "" {
		t.Errorf("the job is %v", w.progress(job))
	}
}

// No shard is sealed in the second pass, so the deadline for moving work grows all through it.
func TestANodeThatStopsLateInTheSecondPassIsNamedSoon(t *testing.T) {
	w, job, _ := betweenPasses(t, 3, 2)
	for _, n := range w.nodes {
		n.speed /= 100
	}
	for range 3 * time.Minute / stepTime {
		w.step()
	}
	w.nodes["node-1"].speed = 0
	if w.saysWithin(30*time.Second, job, "no progress on node-1;", w.step) == "" {
		t.Errorf("the job is %v", w.progress(job))
	}
}

// A table cannot open while one of its shards changes members, and needs none of its late replicas.
func TestAStalledNodesLateReplicasMoveOnlyOnceTheirTableIsOpen(t *testing.T) {
	w := newWorld(t, 1, 9, 3)
	w.readyCopies = 2
	job := w.submit("a", []int64{3000 << 20})
	w.until("half of the shards sealed", func() bool { return 2*job.ShardsSealed > job.Shards })
	w.nodes["node-1"].speed = 0
	w.until("the table open", func() bool {
		if sealed := sealedMovesForStalls(job); sealed > 0 && job.TablesDone == 0 {
			t.Fatalf("the table waits for %d moves", sealed)
		}
		return job.TablesDone > 0
	})
	if w.finish(job); job.State != pb.JobRecord_SUCCEEDED {
		t.Fatal(job)
	}
}
