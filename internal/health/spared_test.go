package health

import (
	"testing"
	"time"

	"github.com/longshore-db/longshore/internal/catalog"
	"github.com/longshore-db/longshore/internal/pb"
)

func TestAShardSparesADiskOnlyBesideAllItsOtherCopies(t *testing.T) {
	waiting := func() *pb.ReplicaReport {
		return &pb.ReplicaReport{State: pb.ReplicaReport_RECOVERING, CoversSpan: true}
	}
	for name, c := range map[string]struct {
		others []*pb.ReplicaReport // nil for a node that is away; a third is a joiner
		want   bool
	}{
		"both wait":           {[]*pb.ReplicaReport{waiting(), waiting()}, true},
		"beside a joiner":     {[]*pb.ReplicaReport{waiting(), waiting(), {State: pb.ReplicaReport_JOINING}}, true},
		"one is away":         {[]*pb.ReplicaReport{waiting(), nil}, false},
		"one of four is away": {[]*pb.ReplicaReport{waiting(), nil, waiting()}, false},
		"one is empty":        {[]*pb.ReplicaReport{waiting(), {State: pb.ReplicaReport_JOINING}}, false},
		"one is broken":       {[]*pb.ReplicaReport{waiting(), {State: pb.ReplicaReport_BROKEN, CoversSpan: true}}, false},
		"one is damaged":      {[]*pb.ReplicaReport{waiting(), {State: pb.ReplicaReport_RECOVERING, CoversSpan: true, Unreadable: "rot"}}, false},
	} {
		v := New(catalog.New(), time.Unix(0, 0))
		s := &pb.Shard{Id: 1, State: pb.Shard_SEALED}
		for i, report := range append([]*pb.ReplicaReport{nil}, c.others...) {
			r := &pb.Replica{Id: uint64(i + 1), Node: "abcd"[i : i+1], Joiner: i == catalog.Copies}
			v.command(&pb.Command{Kind: &pb.Command_Register{Register: &pb.NodeRecord{Name: r.Node}}})
			v.NodeChanged(r.Node)
			if s.Replicas = append(s.Replicas, r); report != nil {
				v.Connect(r.Node)
				report.Replica = r.Id
				v.nodes[r.Node].reports[s.Id] = report
			}
		}
		if got := v.Spares(s); got != c.want {
			t.Errorf("%s: got %v", name, got)
		}
	}
}
