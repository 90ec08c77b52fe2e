package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/longshore-db/longshore/internal/coordinator/balance"
	"github.com/longshore-db/longshore/internal/coordinator/catalog"
	"github.com/longshore-db/longshore/internal/coordinator/restore"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/storage/space"
)

// shrink makes some shards small, as deletes or a compaction may. Each is so until it has merged.
func (w *world) shrink(shards ...*pb.Shard) {
	w.weigh = func(s *pb.Shard) *pb.Sizes {
		if s.Absorb == nil && slices.ContainsFunc(shards, func(o *pb.Shard) bool { return o.Id == s.Id && slices.Equal(o.End, s.End) }) {
			return &pb.Sizes{Stored: 900 << 10, Logical: 2 << 20}
		}
		return w.sizes(s)
	}
}

// The replicas of a shard that has been absorbed are gone, while its record stays until the merged shard has been measured.
func TestAJobsMergesDoNotTakeTurns(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, 3, 3)
	job := w.submit("a", []int64{40 << 20})
	shards := slices.Collect(w.catalog.ShardsFrom(nil))
	w.shrink(shards[0])
	w.until("a merge commit", func() bool { return w.catalog.Shard(shards[0].Id).Absorb != nil })

	last := shards[len(shards)-1]
	w.shrink(last)
	w.hear()
	absorbed := w.catalog.Shard(shards[1].Id)
	for _, r := range absorbed.Replicas {
		w.view.Connect(r.Node)
		clear(w.nodes[r.Node].sent)
		report := w.work(w.nodes[r.Node])
		report.Replicas = slices.DeleteFunc(report.Replicas, func(r *pb.ReplicaReport) bool { return r.Shard == absorbed.Id })
		w.view.Take(r.Node, report)
	}
	commands, waits := restore.Census(w.view, w.balancer)
	if len(commands) != 1 || commands[0].GetBeginMerge().GetRight().GetShard() != last.Id || waits[job.Number] == "" {
		t.Errorf("beside a merge that is being measured, the job orders %v and waits for %q", commands, waits[job.Number])
	}
}

func TestADiskThatHasStoppedAnsweringIsGivenNoWorkThatCanWait(t *testing.T) {
	t.Parallel()
	// Each case makes work for the balancer, and returns a node that the work needs.
	doubleUp := func(w *world, s *pb.Shard) string {
		other := w.nodes[s.Replicas[1].Node].record
		i := slices.IndexFunc(w.names, func(name string) bool { return name != other.Name && w.nodes[name].record.Zone == other.Zone })
		w.must(&pb.Command{Kind: &pb.Command_Move{Move: &pb.Move{At: catalog.At(s), Replica: s.Replicas[0].Id, To: w.names[i]}}})
		return s.Replicas[0].Node
	}
	for name, c := range map[string]struct {
		nodes int
		upset func(*world, *pb.Shard) string
	}{
		"a move into another zone": {6, doubleUp},
		"a move into another zone while a job loads": {6, func(w *world, s *pb.Shard) string {
			for _, n := range w.nodes {
				n.speed = 1 << 10
			}
			w.submit("b", []int64{40 << 20})
			return doubleUp(w, s)
		}},
		"a merge": {3, func(w *world, s *pb.Shard) string {
			w.shrink(s)
			return s.Replicas[0].Node
		}},
		"a move towards a merge": {6, func(w *world, s *pb.Shard) string {
			partner := slices.Collect(w.catalog.ShardsFrom(s.End))[0]
			apart := func(r *pb.Replica) bool { return partner.ReplicaOn(r.Node, r.Disk) == nil }
			if !slices.ContainsFunc(s.Replicas, apart) {
				w.moveInZone(s.Id, 0)
			}
			w.shrink(s)
			return w.catalog.Shard(s.Id).Replicas[slices.IndexFunc(w.catalog.Shard(s.Id).Replicas, apart)].Node
		}},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 1, c.nodes, 3)
			w.finish(w.submit("a", []int64{40 << 20}))
			w.rest()
			s := slices.Collect(w.catalog.ShardsFrom(nil))[0]
			zone := w.nodes[c.upset(w, s)].record.Zone
			ordered := func(unresponsive bool) bool {
				for _, n := range w.nodes {
					n.disk.unresponsive = unresponsive && n.record.Zone == zone
				}
				w.history = nil
				w.pass(15*time.Second, space.Loads)
				return slices.ContainsFunc(w.history, func(command *pb.Command) bool {
					move := command.GetMove()
					return command.GetBeginMerge() != nil || move.GetAt().GetShard() == s.Id && w.nodes[move.To].record.Zone == zone
				})
			}
			if ordered(true) {
				t.Errorf("while the disks of %s did not answer, the balancer ordered %v", zone, w.history)
			}
			if !ordered(false) {
				t.Error("the work was not taken up when they answered again")
			}
		})
	}
}

func TestAFrozenDiskHasBeenAwaySinceItStoppedAnswering(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, 6, 3)
	d := &w.nodes["node-1"].disk
	for _, unresponsive := range []bool{true, false, true} {
		d.unresponsive = unresponsive
		w.pass(3*balance.JobAbsenceTimeout, space.Loads)
	}
	if away := w.view.Away("node-1"); away > 0 {
		t.Fatalf("before its disk counts as frozen, the node has been away for %v", away)
	}
	d.state = pb.DiskReport_FROZEN
	w.step()
	if away := w.view.Away("node-1"); away != 3*balance.JobAbsenceTimeout {
		t.Errorf("the node has been away for %v, and its disk silent for %v", away, 3*balance.JobAbsenceTimeout)
	}
}
