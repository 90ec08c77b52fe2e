package simulation

import (
	"math"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/base/slowtest"
	"github.com/longshore-db/longshore/internal/coordinator/balance"
	"github.com/longshore-db/longshore/internal/coordinator/health"
	"github.com/longshore-db/longshore/internal/coordinator/problems"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/storage/space"
)

func (w *world) maintain(node string, length time.Duration) {
	w.must(&pb.Command{Kind: &pb.Command_Maintain{Maintain: &pb.Maintain{Name: node, UntilMs: w.now.Add(length).UnixMilli()}}})
}

func TestMaintenanceKeepsReplicasUntilItsEnd(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, 6, 1)
	w.finish(w.submit("a", []int64{40 << 20}))
	w.rest()
	n, held := w.nodes["node-1"], w.catalog.Holding("node-1").Replicas
	w.maintain("node-1", 3*balance.AbsenceTimeout)
	if shards, _ := w.view.AtRiskWithout("node-1", nil); shards > 0 {
		t.Errorf("%d shards are at risk in a whole cluster", shards)
	}
	if shards, others := w.view.AtRiskWithout("node-3", nil); shards == 0 || !slices.Equal(others, []string{"node-1"}) {
		t.Errorf("without a second node, %d shards are at risk, for lack of %v", shards, others)
	}
	w.stop(n)
	w.start(n) // neither a restart nor a new leader ends it
	w.stop(n)
	w.elect()
	if w.pass(2*balance.AbsenceTimeout, space.Loads); w.catalog.Holding("node-1").Replicas != held {
		t.Fatal("replicas were replaced during the maintenance")
	}
	if w.pass(balance.AbsenceTimeout+30*time.Second, space.Loads); len(w.catalog.Holding("node-1").Shards) > 0 {
		t.Error("replicas were kept after the maintenance")
	}
}

func TestASlowReceiverDoesNotHoldUpARepair(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	steps := map[bool]int{}
	for _, slow := range []bool{false, true} {
		w := newWorld(t, 1, 10, 1)
		w.finish(w.submit("a", slices.Repeat([]int64{1 << 20}, 3)))
		w.tinyShards = true
		w.finish(w.submit("b", []int64{600 << 20}))
		w.slowCopies = true
		for _, n := range w.nodes {
			n.speed = 1 << 20
		}
		if slow {
			w.nodes["node-2"].speed /= 4
		}
		w.drain("node-1")
		steps[slow] = w.until("the drain", func() bool { return len(w.catalog.Holding("node-1").Shards) == 0 })
	}
	if t.Log(steps); steps[true] > 2*steps[false] {
		t.Errorf("steps with and without a receiver at a quarter of the speed: %v", steps)
	}
}

func TestAMemberThatLagsIsNotCountedOn(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, 3, 1)
	w.finish(w.submit("a", []int64{1 << 20}))
	w.rest()
	w.must(&pb.Command{Kind: &pb.Command_LimitRepair{LimitRepair: 1000}})
	v, s := w.view, slices.Collect(w.catalog.ShardsFrom(nil))[0]
	leader, report := v.Leader(s)
	followers := slices.DeleteFunc(slices.Clone(s.Replicas), func(r *pb.Replica) bool { return r == leader })
	behind, other := followers[0].Node, followers[1].Node
	report = proto.CloneOf(report)
	report.Shard, report.Replica, report.Lagging = s.Id, leader.Id, []string{behind}
	v.Take(leader.Node, &pb.Report{Replicas: []*pb.ReplicaReport{report}})
	v.Touched(math.MaxInt)

	if shards, others := v.AtRiskWithout(other, nil); shards != 1 || !slices.Equal(others, []string{behind}) {
		t.Errorf("%d shards are at risk, for lack of %v", shards, others)
	}
	short := func(p *api.Problem) bool { return p.Kind == "shard_short_of_copy" && p.Count == 1 }
	if !slices.ContainsFunc(problems.List(problems.Facts{View: v}), short) {
		t.Error("the shard is not short of a copy")
	}
	if limit := v.RepairLimitFor(behind); limit != 1000 {
		t.Errorf("while the shard can commit, the limit is %d", limit)
	}
	v.Disconnect(other)
	if v.Refresh(); v.RepairLimitFor(behind) != 0 {
		t.Error("the limit holds up a shard that cannot commit")
	}
}

func TestNoShardIsPlacedOnTwoNodesUnderMaintenance(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, 8, 1)
	w.finish(w.submit("a", []int64{1 << 20}))
	w.rest()
	members := slices.Collect(w.catalog.ShardsFrom(nil))[0].Replicas
	w.maintain(members[0].Node, 24*time.Hour)
	idle := 0
	for _, n := range w.catalog.Nodes() {
		if len(w.catalog.Holding(n.Name).Shards) == 0 {
			if idle++; idle <= 3 {
				w.maintain(n.Name, 24*time.Hour)
			}
		}
	}
	check := func(what string, nodes ...string) {
		if len(slices.DeleteFunc(slices.Clone(nodes), func(node string) bool { return w.view.NodeVerdict(node).Fit(health.ToStayUp) })) > 1 {
			t.Fatalf("%s has a shard on %v", what, nodes)
		}
	}
	await := func(what string, done func() bool) {
		w.until(what, func() bool {
			for s := range w.catalog.ShardsFrom(nil) {
				check(what, s.Replicas[0].Node, s.Replicas[1].Node, s.Replicas[2].Node)
			}
			return done()
		})
	}
	w.drain(members[1].Node)
	await("a drain", func() bool { return len(w.catalog.Holding(members[1].Node).Shards) == 0 })
	check("a new table", balance.NewRound(w.view).Team(0)...)
	job := w.submit("b", []int64{200 << 20})
	await("a restore", func() bool { return job.TablesDone == job.Tables })
}

func TestAShardIsAtRiskUntilItsDeadMemberHasLeftTheGroup(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, 4, 1)
	w.finish(w.submit("a", []int64{1 << 20}))
	members := w.catalog.Shard(1).Replicas
	leader, dead := members[0].Node, members[1].Node
	w.deaf = 1
	w.stop(w.nodes[dead])
	w.until("its successor run", func() bool { return len(w.running(w.catalog.Shard(1))) == 3 })
	w.step()
	short := func() bool { return w.view.Count(health.IsShortOfCopy) > 0 }
	if _, others := w.view.AtRiskWithout(leader, nil); !short() || !slices.Equal(others, []string{dead}) {
		t.Errorf("short of a copy: %v; its leader must stay for lack of %v", short(), others)
	}
	w.deaf = 0
	w.until("the shard whole", func() bool { return !short() })
}
