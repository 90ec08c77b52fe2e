package health

import (
	"testing"

	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/pb"
)

func TestACopyOnAFullDiskCountsOnlyWhileItsShardHasALeader(t *testing.T) {
	for _, c := range []struct {
		disk       pb.DiskReport_State
		led, lacks bool
	}{{pb.DiskReport_OK, false, false}, {pb.DiskReport_FULL, true, false}, {pb.DiskReport_FULL, false, true}} {
		v := witnessedView()
		s := &pb.Shard{Id: 1, State: pb.Shard_SEALED, Replicas: []*pb.Replica{{Id: 1, Node: "a"}, {Id: 2, Node: "b", Late: true}, {Id: 3, Node: "c", Late: true}}}
		s.Start, s.End = keys.TableSpan(1).Start, keys.TableSpan(1).End
		for _, r := range s.Replicas {
			v.plantReport(s, r, pb.ReplicaReport_RUNNING)
		}
		v.Status("a").diskState, v.Report(s, s.Replicas[0]).Leading = c.disk, c.led
		if v.LacksData(s) != c.lacks {
			t.Errorf("%+v: got %t", c, !c.lacks)
		}
	}
}
