package simulation

import (
	"slices"
	"strings"
	"testing"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/coordinator/balance"
	"github.com/longshore-db/longshore/internal/coordinator/health"
	"github.com/longshore-db/longshore/internal/coordinator/restore"
	"github.com/longshore-db/longshore/internal/pb"
)

func TestACancelKeepsTheRateLimit(t *testing.T) {
	w, job, _ := betweenPasses(t, 6, 2)
	control := func(action api.ControlJobRequest_Action, limit int64) {
		w.must(&pb.Command{Kind: &pb.Command_ControlJob{ControlJob: &pb.ControlJob{Job: job.Number, Action: action, RateLimit: limit}}})
	}
	control(api.ControlJobRequest_ACTION_LIMIT, 1e6)
	control(api.ControlJobRequest_ACTION_CANCEL, 0)
	if order := restore.Orders(w.view)[0]; !order.Cancelled || order.RateLimit != 1e6 {
		t.Errorf("after the cancel, the order is %v", order)
	}
	if control(api.ControlJobRequest_ACTION_LIMIT, 2e6); restore.Orders(w.view)[0].RateLimit != 2e6 {
		t.Error("the limit has not changed")
	}
}

func TestASecondPassWithoutRoomMovesOrSaysWhy(t *testing.T) {
	for _, nodes := range []int{3, 6} {
		w, job, pass := betweenPasses(t, nodes, 2)
		full := w.nodes["node-1"]
		full.disk = disk{size: 100 << 30, foreign: 86 << 30}
		steps := w.until("the late replicas leave, or the job say why not", func() bool {
			return w.view.Status("node-1").Backlog() == 0 || strings.Contains(balance.Obstacle(w.view, job), "no disk has room")
		})
		if stuck := w.view.Status("node-1").Backlog() > 0; stuck != (nodes == 3) || steps > pass || w.view.NodeVerdict("node-1").Is(health.NodeFailing) {
			t.Errorf("with %d nodes, after %d steps of a pass of %d: stuck is %v, and failing %v", nodes, steps, pass, stuck, w.view.NodeVerdict("node-1").Is(health.NodeFailing))
		}
		full.disk = disk{}
		if w.finish(job); job.State != pb.JobRecord_SUCCEEDED {
			t.Error(job.State)
		}
	}
}

func TestNoTableOpensWithBothCopiesInOneZone(t *testing.T) {
	w := newWorld(t, 1, 6, 3)
	w.readyCopies = 2
	job := w.submit("a", []int64{8 << 30})
	w.until("a third of the table be sealed", func() bool { return 3*job.BytesSealed > job.Bytes })
	for _, n := range w.catalog.Nodes() {
		if n.Zone == w.catalog.Node("node-1").Zone {
			w.must(&pb.Command{Kind: &pb.Command_SetNodeState{SetNodeState: &pb.SetNodeState{Name: n.Name, State: pb.NodeRecord_DRAINING}}})
		}
	}
	w.open(job)
	for s := range w.catalog.ShardsFrom(nil) {
		loaded := w.withData(s, w.running(s))
		if !slices.ContainsFunc(loaded, func(r *pb.Replica) bool { return w.catalog.Node(r.Node).Zone != w.catalog.Node(loaded[0].Node).Zone }) {
			t.Fatalf("a table opened with data in one zone: %v", s)
		}
	}
}
