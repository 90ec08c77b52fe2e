package coordinator

import (
	"slices"
	"testing"
	"time"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/coordinator/balance"
	"github.com/longshore-db/longshore/internal/coordinator/decide"
	"github.com/longshore-db/longshore/internal/pb"
)

func TestASplitWaitsForABackupsCutButNotForEver(t *testing.T) {
	step := func(s *pb.StepBackup) *pb.Command { return &pb.Command{Kind: &pb.Command_StepBackup{StepBackup: s}} }
	for name, ending := range map[string][]*pb.Command{
		"cut": {
			step(&pb.StepBackup{Job: 1, Step: &pb.StepBackup_Begin{Begin: 7}}),
			step(&pb.StepBackup{Job: 1, Attempt: 1, Step: &pb.StepBackup_Taken_{Taken: &pb.StepBackup_Taken{}}}),
		},
		"paused": {{Kind: &pb.Command_ControlJob{ControlJob: &pb.ControlJob{Job: 1, Action: api.ControlJobRequest_ACTION_PAUSE}}}},
		"stuck":  nil,
	} {
		l, b := newTestLeader(t), balance.New()
		splits := func(after time.Duration) bool {
			l.view.Now = l.view.Now.Add(after)
			b.Tick(l.view)
			touched, _ := l.view.Touched(decide.StepShards)
			return slices.ContainsFunc(touched, func(s *pb.Shard) bool { return b.Step(l.view, s).GetBeginSplit() != nil })
		}
		job := &pb.JobRecord{Backup: &pb.BackupRecord{Request: &api.BackupRequest{}}}
		l.apply(&pb.Command{Kind: &pb.Command_OpenBackup{OpenBackup: job}})
		s := l.create("large")
		sizes := &pb.Sizes{Stored: 2 * s.SplitSize, Middle: keys.Encode(l.view.Named("large").Id, nil)}
		for i, r := range s.Replicas {
			report := &pb.ReplicaReport{Shard: s.Id, Replica: r.Id, State: pb.ReplicaReport_RUNNING, Leading: i == 0, Term: 1, Sizes: sizes}
			l.view.Take(r.Node, &pb.Report{Replicas: []*pb.ReplicaReport{report}})
		}
		if splits(0) || splits(10*time.Second) {
			t.Fatal("a split begins while a backup waits")
		}
		after := time.Duration(0)
		if l.apply(ending...); ending == nil {
			after = 15 * time.Second
		}
		if !splits(after) {
			t.Errorf("%s: the split still waits", name)
		}
	}
}
