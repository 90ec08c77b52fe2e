package simulation

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/base/slowtest"
	"github.com/longshore-db/longshore/internal/coordinator/balance"
	"github.com/longshore-db/longshore/internal/coordinator/catalog"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/storage/space"
)

// disk is a modelled node's disk. The zero disk never fills.
type disk struct {
	size    int64
	foreign int64 // bytes that are not replicas
	state   pb.DiskReport_State
	// unresponsive and syncDelay are only reported: the node works on.
	unresponsive bool
	syncDelay    time.Duration
	// trusting makes the node take whatever it is given, so that only the coordinator's care keeps room.
	trusting bool
}

func (d disk) stuck() bool {
	return d.state == pb.DiskReport_FROZEN || d.state == pb.DiskReport_READ_ONLY
}

func (w *world) usage(n *node) space.Usage {
	if n.disk.size == 0 {
		return space.Usage{Total: 1 << 50}
	}
	usage := space.Usage{Total: n.disk.size, Used: n.disk.foreign}
	for id, r := range n.replicas {
		if s := w.catalog.Shard(id); s != nil && r.state == pb.ReplicaReport_RUNNING {
			usage.Used += s.StoredBytes
		} else {
			usage.Used += r.fetched
		}
	}
	return usage
}

func (w *world) vitals(n *node) *pb.Report {
	usage := w.usage(n)
	return &pb.Report{Disk: &pb.DiskReport{
		Total: usage.Total, Used: usage.Used, State: n.disk.state, Unresponsive: n.disk.unresponsive, SyncDelayMs: n.disk.syncDelay.Milliseconds(),
	}}
}

// roomOn returns how much more of s a node will write.
func (w *world) roomOn(n *node, s *pb.Shard) int64 {
	return w.roomFor(n, w.catalog.Job(s.Job))
}

func (w *world) roomFor(n *node, job *pb.JobRecord) int64 {
	if n.disk.trusting {
		return 1 << 50
	}
	return w.usage(n).Room(space.ForJob(job.GetRequest().GetEmergency()))
}

func (w *world) diskTrouble(n *node, job *pb.JobRecord) string {
	if w.roomFor(n, job) == 0 {
		return "the disk is full"
	}
	return ""
}

// sizeDisks gives every node a disk of one size.
func (w *world) sizeDisks(d disk) {
	for _, n := range w.nodes {
		n.disk = d
	}
	w.step()
}

// pass lets time go by, a second at a step, and fails if any disk passes limit.
func (w *world) pass(length time.Duration, limit space.Limit) {
	w.t.Helper()
	for end := w.now.Add(length); w.now.Before(end); w.now = w.now.Add(stepTime) {
		w.step()
		for _, name := range w.names {
			if usage := w.usage(w.nodes[name]); usage.Above(limit) {
				w.t.Fatalf("the disk of %s is %d%% full", name, usage.Percent())
			}
		}
	}
}

func (w *world) stopZone(zone string) (stopped []*node) {
	for _, name := range w.names {
		if n := w.nodes[name]; n.record.Zone == zone {
			w.stop(n)
			stopped = append(stopped, n)
		}
	}
	return stopped
}

// nearlyFull returns nine nodes in three zones, with disks 72% full.
func nearlyFull(t *testing.T) *world {
	w := newWorld(t, 1, 9, 3)
	w.sizeDisks(disk{size: 100 << 20, trusting: true})
	w.finish(w.submit("a", []int64{216 << 20}))
	w.rest()
	return w
}

func TestAZoneIsWaitedForAndRepairStopsAtTheReserve(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	w := nearlyFull(t)
	stopped := w.stopZone("zone-0")
	if w.pass(2*balance.AbsenceTimeout, space.Loads); w.doubledUp() > 0 {
		t.Fatal("replicas moved within four minutes of a zone outage")
	}
	w.now = w.now.Add(balance.ZoneAbsenceTimeout)
	if w.pass(time.Minute, space.Loads); w.doubledUp() == 0 || len(w.view.Unplaced) == 0 {
		t.Fatalf("after an hour, %d shards were repaired and %d are known to have no room", w.doubledUp(), len(w.view.Unplaced))
	}
	for _, n := range stopped {
		w.start(n)
	}
	if w.pass(time.Minute, space.Loads); w.doubledUp()+len(w.view.DoubledUpShards())+len(w.view.Unplaced) > 0 {
		t.Errorf("with the zone back, %d shards are doubled up and %d have no room", w.doubledUp(), len(w.view.Unplaced))
	}
	w.checkEven()
}

func TestAZoneThatReturnsNodeByNodeMovesNothing(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	w := nearlyFull(t)
	stopped := w.stopZone("zone-0")
	w.pass(2*balance.AbsenceTimeout, space.Loads)
	before := w.catalog.Holding(stopped[2].record.Name).Replicas
	for _, n := range stopped[:2] {
		w.start(n)
		w.pass(balance.AbsenceTimeout/3, space.Loads)
	}
	if after := w.catalog.Holding(stopped[2].record.Name).Replicas; after != before {
		t.Errorf("the last node to return went from %d replicas to %d", before, after)
	}
	if w.pass(balance.AbsenceTimeout, space.Loads); w.catalog.Holding(stopped[2].record.Name).Replicas == before {
		t.Error("a node that stays away after its zone has returned is never replaced")
	}
}

func TestAJobWaitsForAZoneOnceItsTablesServe(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	w := newWorld(t, 2, 9, 3)
	job := w.submit("a", slices.Repeat([]int64{10 << 20}, 30))
	w.until("half the tables", func() bool { return job.TablesDone >= job.Tables/2 })
	serving := slices.DeleteFunc(slices.Collect(w.catalog.ShardsFrom(nil)), func(s *pb.Shard) bool { return !s.Published })
	stopped := w.stopZone("zone-0")
	w.pass(2*balance.AbsenceTimeout, space.Loads)
	if p := w.progress(job); job.TablesDone != job.Tables || p.State != api.JobPaused || !strings.Contains(p.Reason, "zone zone-0 is away") {
		t.Fatalf("with a zone away: %v", p)
	}
	for _, s := range serving {
		if now := w.catalog.Shard(s.Id); now.Gen != s.Gen {
			t.Fatalf("a shard that served was moved: %v", now)
		}
	}
	for _, n := range stopped {
		w.start(n)
	}
	w.finish(job)
	if got := w.progress(job).DoubledUp; got != int64(w.doubledUp()) {
		t.Errorf("the summary has %d shards doubled up, and there are %d", got, w.doubledUp())
	}
	if w.rest(); w.doubledUp() > 0 {
		t.Errorf("%d shards stay doubled up", w.doubledUp())
	}
}

func TestSmallDisksNeitherOverflowNorHoldUpAJob(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	for seed := range uint64(4) {
		w := newWorld(t, seed, 9, 3)
		w.nodes["node-1"].disk, w.nodes["node-2"].disk = disk{size: 22 << 20, trusting: true}, disk{size: 22 << 20, trusting: true}
		w.step()
		job := w.submit("a", w.heavyTail(100, 20<<20))
		if w.finish(job); job.State != pb.JobRecord_SUCCEEDED {
			t.Fatalf("seed %d: %v", seed, job)
		}
		for i := range 6 { // each is merged into a neighbour, whose nodes may be full
			w.finish(w.submit(string(rune('b'+i)), []int64{900 << 10}))
		}
		w.pass(time.Minute, space.Loads)
	}
}

func TestANodeThatFillsUpMovesReplicasAway(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 3, 12, 3)
	w.sizeDisks(disk{size: 100 << 20})
	w.finish(w.submit("a", []int64{200 << 20}))
	n := w.nodes["node-1"]
	n.disk.foreign = 91<<20 - w.usage(n).Used
	w.pass(time.Minute, space.Writes)
	if percent := w.usage(n).Percent(); percent > 85 || percent < 80 || w.doubledUp() > 0 {
		t.Errorf("the disk is %d%% full, and %d shards are doubled up", percent, w.doubledUp())
	}
	n.disk.foreign, n.disk.state = 96<<20, pb.DiskReport_FULL
	w.untilEmpty("node-1")
}

func TestAStuckDiskIsNamedAndReplaced(t *testing.T) {
	t.Parallel()
	for state, word := range map[pb.DiskReport_State]string{pb.DiskReport_FROZEN: "frozen", pb.DiskReport_READ_ONLY: "read-only"} {
		w := newWorld(t, 4, 6, 1)
		w.finish(w.submit("a", []int64{20 << 20}))
		w.nodes["node-1"].disk.state = state
		w.pass(balance.AbsenceTimeout/2, space.Loads)
		held := w.catalog.Holding("node-1").Shards
		for id := range held {
			if note := w.view.Note(w.catalog.Shard(id)); !strings.Contains(note, "the disk of node-1 is "+word) {
				t.Fatalf("the note on shard %d is %q", id, note)
			}
		}
		if len(held) == 0 {
			t.Fatal("its replicas were replaced before the repair delay")
		}
		w.untilEmpty("node-1")
	}
}

func TestAJobThatRunsOutOfRoomSaysSoAndAnEmergencyLetsItEnd(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 5, 6, 3)
	w.sizeDisks(disk{size: 100 << 20})
	job := w.submit("a", []int64{160 << 20})
	w.sizeDisks(disk{size: 100 << 20, foreign: 8 << 20})
	w.pass(time.Minute, space.Loads)
	if p := w.progress(job); p.State != api.JobPaused || !strings.Contains(p.Reason, "no disk has room below 85%") || !strings.Contains(p.Reason, "--emergency") {
		t.Fatalf("with too little room: %v", p)
	}
	w.must(&pb.Command{Kind: &pb.Command_AllowEmergency{AllowEmergency: job.Number}})
	if w.pass(time.Minute, space.Emergency); job.State != pb.JobRecord_SUCCEEDED {
		t.Fatalf("as an emergency: %v", w.progress(job))
	}
}

func TestAnEmergencyIsPlannedPastTheReserve(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 6, 6, 3)
	w.sizeDisks(disk{size: 100 << 20})
	w.emergency = true
	w.finish(w.submit("a", []int64{180 << 20}))
	before := w.catalog.Revision()
	if w.pass(time.Minute, space.Emergency); w.catalog.Revision() != before {
		t.Error("replicas move between disks that are all past the reserve")
	}
	if team := balance.NewRound(w.view).Team(0); len(team) != catalog.Copies {
		t.Error("no table can be created")
	}
}

func TestAFailedJobIsResumedAsAnEmergency(t *testing.T) {
	t.Parallel()
	for _, fromTheStart := range []bool{true, false} {
		w := newWorld(t, 6, 3, 3)
		w.emergency = fromTheStart
		job := w.submit("a", slices.Repeat([]int64{200 << 10}, 100))
		w.damaged[7] = true
		w.finish(job)
		clear(w.damaged)
		if w.sizeDisks(disk{size: 100 << 20, foreign: 68 << 20}); !fromTheStart {
			w.must(&pb.Command{Kind: &pb.Command_AllowEmergency{AllowEmergency: job.Number}})
		}
		w.resume(job)
		if w.finish(job); job.State != pb.JobRecord_SUCCEEDED {
			t.Errorf("the job ended as %v", job)
		}
	}
}

func TestADropDoesNotWaitForACopyThatHasNoRoom(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 7, 4, 1)
	w.finish(w.submit("a", []int64{20 << 20, 20 << 20}))
	w.drain("node-1")
	w.until("a copy", func() bool { return len(w.catalog.Holding("node-1").Moving) > 0 })
	w.sizeDisks(disk{size: 1 << 30, foreign: 1 << 30, state: pb.DiskReport_FULL})
	if err := errors.Join(w.change(api.ChangeTableRequest_ACTION_DROP, "a/0000000", ""), w.change(api.ChangeTableRequest_ACTION_RENAME, "a/0000001", "b")); err != nil {
		t.Fatal(err)
	}
	w.until("the drop and the rename", func() bool {
		return w.catalog.TableCount() == 1 && w.catalog.Named("b").State == pb.TableRecord_READY
	})
	w.checkCatalog()
	w.sizeDisks(disk{})
	w.untilEmpty("node-1")
}

// The earlier job's shard is waited for longer than the later job should take.
func TestAJobDoesNotWaitForAnotherShardsCopyToAFrozenDisk(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 8, 6, 3)
	w.finish(w.submit("a", []int64{40 << 20}))
	s := slices.Collect(w.catalog.ShardsFrom(nil))[0]
	w.moveInZone(s.Id, 0)
	frozen := w.nodes[w.catalog.Shard(s.Id).Replicas[0].Node]
	frozen.disk.state = pb.DiskReport_FROZEN
	w.step()
	// The frozen node's partner in its zone ends up over the bound, which only doubling up can cure.
	for _, s := range slices.Collect(w.catalog.ShardsFrom(nil)) {
		if i := slices.IndexFunc(s.Replicas, func(r *pb.Replica) bool { return r.Node == frozen.record.Name }); i >= 0 && s.Settled {
			w.moveInZone(s.Id, i)
		}
	}
	began := w.now
	if w.finish(w.submit("b", []int64{4 << 20})); w.now.Sub(began) > balance.AbsenceTimeout/2 {
		t.Errorf("the job took %v", w.now.Sub(began))
	}
}
