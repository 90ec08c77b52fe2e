package simulation

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/longshore-db/longshore/internal/coordinator/catalog"
	"github.com/longshore-db/longshore/internal/coordinator/health"
	"github.com/longshore-db/longshore/internal/coordinator/restore"
	"github.com/longshore-db/longshore/internal/pb"
)

// mostHealedShards leaves out the worlds that only measure what a large cluster costs.
const mostHealedShards = 2000

// checkHeals ends every simulation: it heals all faults, and demands that every job ends and that no shard is left waiting.
// Only a shard that is lost may wait, since it needs an operator. Jobs and hidden shards may then wait for it.
func (w *world) checkHeals() {
	if w.t.Failed() || w.catalog.ShardCount() > mostHealedShards {
		return
	}
	w.heal()
	var left []string
	for range 2000 {
		if left = w.waits(); len(left) == 0 {
			return
		}
		w.step()
		w.commit(restore.Cancel(w.view))
		w.resumeAll()
	}
	w.t.Errorf("after all faults were healed:\n%s", strings.Join(left[:min(len(left), 10)], "\n"))
}

func (w *world) heal() {
	w.silent, w.deaf, w.backupGone, w.weigh, w.ends = nil, 0, 0, nil, nil
	w.healed = true
	clear(w.damaged)
	active := 0
	for _, name := range w.names {
		n, record := w.nodes[name], w.catalog.Node(name)
		*n = node{record: n.record, up: n.up, replicas: n.replicas, received: n.received, speed: 1 << 40}
		for _, r := range n.replicas {
			r.damage = nil
		}
		if n.up {
			w.connect(n) // which replaces any report that the test has made up
		} else if record.State != pb.NodeRecord_GONE {
			w.start(n)
		}
		if record.State == pb.NodeRecord_ACTIVE {
			active++
			w.must(&pb.Command{Kind: &pb.Command_Maintain{Maintain: &pb.Maintain{Name: name}}})
		}
	}
	for ; active < catalog.Copies; active++ {
		w.addNode("zone-0").speed = 1 << 40
	}
}

func (w *world) resumeAll() {
	for _, job := range w.catalog.Jobs() {
		if job.Backup == nil && (job.Held || job.State == pb.JobRecord_FAILED) {
			w.resume(job)
		}
	}
}

// waits describes the jobs and shards that are unfinished, and checks that each such shard has a reason.
func (w *world) waits() (left []string) {
	lost := len(w.view.LostShards()) > 0
	for _, job := range w.catalog.Running() {
		if !lost {
			left = append(left, fmt.Sprintf("job %s runs", job.Id))
		}
	}
	for s := range w.catalog.ShardsFrom(nil) {
		switch waits := w.view.Waits(s); {
		case len(waits) == 0 && (!s.Published || w.view.Availability(s) != health.Complete):
			w.t.Fatalf("an unfinished shard waits for nothing: %v", s)
		case len(waits) > 0 && waits[0].Reason != health.AwaitsRecovery && (s.Published || !lost):
			left = append(left, fmt.Sprintf("shard %d: %s", s.Id, w.view.Explain(s)))
		}
	}
	return left
}

func TestAJobNamesTheShardAndNodeThatKeepATableHidden(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, 3, 3)
	w.nodes["node-2"].flaw = neverStarts
	job := w.submit("a", []int64{1 << 20})
	w.until("the shard sealed", func() bool { return job.ShardsSealed == job.Shards })
	w.step()
	w.step()
	waits := w.view.Waits(w.catalog.Shard(1))
	if !slices.ContainsFunc(waits, func(w health.Wait) bool { return w.Reason == health.AwaitsStart && w.Node == "node-2" }) {
		t.Errorf("the shard waits for %v", waits)
	}
	if got := w.progress(job).Bottleneck; got != "shard 1: node-2 has yet to say that its replica runs" {
		t.Errorf("the job's bottleneck is %q", got)
	}
}

func TestAReplicaThatIsBeingRemovedIsNotSaidToGetACopy(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, 4, 1)
	w.finish(w.submit("a", []int64{1 << 20}))
	old := w.catalog.Shard(1).Replicas[1]
	w.deaf = 1
	w.drain(old.Node)
	w.until("its successor run", func() bool { return len(w.running(w.catalog.Shard(1))) > catalog.Copies })
	w.view.Take(old.Node, &pb.Report{Replicas: []*pb.ReplicaReport{{Shard: 1, Replica: old.Id, State: pb.ReplicaReport_JOINING}}})
	if got := w.view.Note(w.catalog.Shard(1)); !strings.HasPrefix(got, "removing the replica on "+old.Node) {
		t.Errorf("the shard's note is %q", got)
	}
}
