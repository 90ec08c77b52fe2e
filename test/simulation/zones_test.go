package simulation

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/longshore-db/longshore/internal/base/slowtest"
	"github.com/longshore-db/longshore/internal/coordinator/balance"
	"github.com/longshore-db/longshore/internal/coordinator/catalog"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/plan"
	"github.com/longshore-db/longshore/internal/storage/space"
)

// Doubling up in a circle leaves every count as it was, so nothing but the zones shows it.
func TestDoubledUpShardsAreSpreadAgain(t *testing.T) {
	for _, circle := range []int{2, 3} {
		t.Run(fmt.Sprint(circle, " zones"), func(t *testing.T) {
			w := newWorld(t, 11, 6, 3)
			w.finish(w.submit("a", []int64{400 << 20}))
			zone := func(node string) string { return w.nodes[node].record.Zone }
			for i, s := range slices.Collect(w.catalog.ShardsFrom(nil))[:circle] {
				from := s.Replicas[slices.IndexFunc(s.Replicas, func(r *pb.Replica) bool { return zone(r.Node) == fmt.Sprint("zone-", i) })]
				to := w.names[slices.IndexFunc(w.names, func(node string) bool {
					return zone(node) == fmt.Sprint("zone-", (i+1)%circle) && s.ReplicaOn(node, w.nodes[node].record.Disk) == nil
				})]
				w.must(&pb.Command{Kind: &pb.Command_Move{Move: &pb.Move{At: catalog.At(s), Replica: from.Id, To: to}}})
			}
			w.rest()
			for s := range w.catalog.ShardsFrom(nil) {
				zones := map[string]bool{}
				for _, r := range s.Replicas {
					zones[zone(r.Node)] = true
				}
				if len(zones) < catalog.Copies {
					t.Errorf("shard %d is still on %v", s.Id, s.Replicas)
				}
			}
			w.checkEven()
		})
	}
}

// zonesOf counts the zones of some replicas.
func (w *world) zonesOf(replicas []*pb.Replica) int {
	zones := map[string]bool{}
	for _, r := range replicas {
		zones[w.nodes[r.Node].record.Zone] = true
	}
	return len(zones)
}

// checkZones is called before the leader's commands are applied, and its result afterwards. A move may
// cost a shard a zone only if every node that would have avoided that is away, at the balance bound or
// out of room, or if the shard is to merge with one that is doubled up.
func (w *world) checkZones(commands []*pb.Command) func() {
	var before []*pb.Shard
	var left []string // the node that each of those moves leaves
	for _, command := range commands {
		if s := w.catalog.Shard(command.GetMove().GetAt().GetShard()); s != nil {
			before, left = append(before, s), append(left, s.Member(command.GetMove().Replica).GetNode())
		}
	}
	return func() {
		w.t.Helper()
		for i, was := range before {
			s := w.catalog.Shard(was.Id)
			if s == nil || w.zonesOf(s.Replicas) >= w.zonesOf(was.Replicas) || s.Published && plan.Small(w.view.Sizes(s)) && w.doubledUp() > 1 {
				continue
			}
			for _, n := range w.view.Usable() {
				sharesZone := slices.ContainsFunc(s.Replicas, func(r *pb.Replica) bool { return w.nodes[r.Node].record.Zone == n.Zone })
				holds := slices.ContainsFunc(was.Members(), func(r *pb.Replica) bool { return r.Node == n.Name })
				// Room that only a later move of the batch makes was not there yet.
				later := len(slices.DeleteFunc(slices.Clone(left[i+1:]), func(node string) bool { return node != n.Name }))
				if !sharesZone && !holds && w.belowBound(n.Name, later) && balance.Room(w.view, n.Name, space.Loads) >= s.StoredBytes {
					w.t.Fatalf("shard %d went from %v to %v, though %s could have taken the replica", s.Id, nodesOf(was), nodesOf(s), n.Name)
				}
			}
		}
	}
}

func nodesOf(s *pb.Shard) (nodes []string) {
	for _, r := range s.Members() {
		nodes = append(nodes, r.Node)
	}
	return nodes
}

// belowBound reports whether a node can take one replica besides extra ones within 1.25 times the mean, both of
// all shards and of those that the balance promise covers: the published shards of jobs that load no more.
func (w *world) belowBound(node string, extra int) bool {
	for _, all := range []bool{true, false} {
		held, total := extra, 0
		for s := range w.catalog.ShardsFrom(nil) {
			job := w.catalog.Job(s.Job)
			covered := s.Published && (job == nil || job.State != pb.JobRecord_RUNNING || catalog.Loaded(job))
			for _, r := range s.Replicas {
				if (all || covered) && w.nodes[r.Node].up {
					total++
					if r.Node == node {
						held++
					}
				}
			}
		}
		if float64(held+1) > 1.25*float64(total)/float64(len(w.view.Usable())) {
			return false
		}
	}
	return true
}

// With zones this even, 1.25 never forces doubling up.
func TestNoStepOfEverydayWorkDoublesUp(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	for seed := range uint64(4) {
		w := newWorld(t, seed, 18, 3+int(seed%2))
		settle := func(what string) {
			for range 80 {
				if w.step(); w.doubledUp() > 0 {
					t.Fatalf("seed %d: after %s, %d shards are doubled up", seed, what, w.doubledUp())
				}
			}
		}
		w.submit("a", slices.Repeat([]int64{2 << 20}, 300))
		settle("a restore")
		w.addNode("zone-0")
		settle("adding a node")
		w.drain("node-1")
		w.drain("node-2")
		settle("two drains")
		for i := range 8 {
			w.submit(fmt.Sprint("tiny-", i), []int64{30 << 10})
		}
		settle("tiny restores")
		w.stop(w.nodes["node-3"])
		w.now = w.now.Add(balance.AbsenceTimeout)
		settle("a death")
		w.checkEven()
	}
}

func TestADrainWaitsForARestartingNodeRatherThanDoubleUp(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, 12, 3)
	w.addNode("zone-0")
	w.finish(w.submit("a", []int64{200 << 20}))
	w.stop(w.nodes["node-4"])
	w.drain("node-1")
	w.steps(40)
	w.start(w.nodes["node-4"])
	w.until("the drain", func() bool { return w.doubledUp() > 0 || len(w.catalog.Holding("node-1").Shards) == 0 })
	if w.doubledUp() > 0 {
		t.Errorf("%d shards are doubled up", w.doubledUp())
	}
}

func TestDoublingUpIsUndoneWhileAJobLoads(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 2, 6, 3)
	w.finish(w.submit("a", []int64{40 << 20}))
	w.stop(w.nodes["node-1"])
	w.now = w.now.Add(balance.AbsenceTimeout)
	w.rest()
	doubled := w.view.DoubledUpShards()
	if len(doubled) == 0 || !strings.Contains(w.view.Note(w.catalog.Shard(doubled[0])), "more than one replica in a zone") {
		t.Fatalf("one node of its zone cannot hold everything, yet the doubled-up shards are %v", doubled)
	}
	w.start(w.nodes["node-1"])
	w.step()
	job := w.submit("b", []int64{1500 << 20})
	w.until("no shard doubled up", func() bool { return w.doubledUp() == 0 })
	if catalog.Loaded(job) {
		t.Error("that had to wait for the job")
	}
}

func TestADrainWaitsOutABriefOutageOfItsZone(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	w := newWorld(t, 1, 12, 3)
	w.addNode("zone-0")
	w.finish(w.submit("a", []int64{200 << 20}))
	w.drain("node-1")
	stopped := w.stopZone("zone-0")
	w.elect()
	if w.steps(40); w.doubledUp() > 0 {
		t.Fatalf("%d shards are doubled up", w.doubledUp())
	}
	// A zone that stays away does not keep an operator from removing its nodes.
	w.untilEmpty("node-1")
	for _, n := range stopped {
		w.start(n)
	}
	w.until("no shard doubled up", func() bool { return w.doubledUp() == 0 })
}

func TestTwoMovesAtOnceAreNotShownAsDoublingUp(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, 6, 3)
	w.finish(w.submit("a", []int64{100}))
	s := slices.Collect(w.catalog.ShardsFrom(nil))[0]
	w.moveInZone(s.Id, 1)
	w.moveInZone(s.Id, 0)
	w.stop(w.nodes[s.Replicas[0].Node])
	if s = w.catalog.Shard(s.Id); w.view.DoubledUp(s) {
		t.Errorf("the shard is said to be on %v", w.view.Holders(s))
	}
}

// A replica that joined long ago and is away now is no successor that has yet to be filled.
func TestAMoveBesideAnAbsentFormerJoinerIsNotShownAsDoublingUp(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, 6, 3)
	w.finish(w.submit("a", []int64{100}))
	id := slices.Collect(w.catalog.ShardsFrom(nil))[0].Id
	w.moveInZone(id, 0)
	w.until("the first move", func() bool { return w.catalog.Shard(id).Settled })
	w.moveInZone(id, 1)
	s := w.catalog.Shard(id)
	if w.stop(w.nodes[s.Replicas[0].Node]); w.view.DoubledUp(s) {
		t.Errorf("the shard is said to be on %v", w.view.Holders(s))
	}
}

// moveInZone orders a shard's ith replica to another node of its zone.
func (w *world) moveInZone(shard uint64, i int) {
	s := w.catalog.Shard(shard)
	r := s.Replicas[i]
	to := w.names[slices.IndexFunc(w.names, func(node string) bool {
		return node != r.Node && w.nodes[node].record.Zone == w.nodes[r.Node].record.Zone
	})]
	w.must(&pb.Command{Kind: &pb.Command_Move{Move: &pb.Move{At: catalog.At(s), Replica: r.Id, To: to}}})
}
