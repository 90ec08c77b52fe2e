package coordinator

import (
	"testing"
	"time"

	"github.com/longshore-db/longshore/internal/coordinator/health"
	"github.com/longshore-db/longshore/internal/coordinator/keptlog"
	"github.com/longshore-db/longshore/internal/pb"
)

func TestRepairCountsOnAMaintainedNodeOnlyUntilItIsCalledSafe(t *testing.T) {
	l := newTestLeader(t)
	l.kept = &keptlog.Log{State: keptlog.NewState(l)}
	l.apply(&pb.Command{Kind: &pb.Command_Maintain{Maintain: &pb.Maintain{Name: "node-0", UntilMs: time.Now().Add(time.Hour).UnixMilli()}}})
	if l.view.NodeVerdict("node-0").Fit(health.ToVoteInRepair) {
		t.Error("it is counted on, though an earlier leader may have called it safe")
	}
	for _, damage := range []string{"rot", ""} {
		for s := range l.view.ShardsFrom(nil) {
			for _, r := range s.Replicas {
				report := &pb.ReplicaReport{Shard: s.Id, Replica: r.Id, State: pb.ReplicaReport_RUNNING, Leading: r.Node == "node-0"}
				if !report.Leading {
					report.Unreadable = damage
				}
				l.view.Take(r.Node, &pb.Report{Replicas: []*pb.ReplicaReport{report}})
			}
		}
		answer, err := l.judgeStop("node-0", nil, nil)
		if waits := damage != ""; err != nil || (answer.ShardsAtRisk > 0) != waits || l.view.NodeVerdict("node-0").Fit(health.ToVoteInRepair) != waits {
			t.Errorf("with damage %q the answer is %v, %v, and counting on it is %v", damage, answer, err, l.view.NodeVerdict("node-0").Fit(health.ToVoteInRepair))
		}
	}
}
