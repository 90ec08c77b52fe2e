package load

import (
	"slices"
	"testing"
	"time"

	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/pace"
	"github.com/longshore-db/longshore/internal/pb"
)

func TestLateReplicasThatClientsWaitForLoadFirst(t *testing.T) {
	l := &Loader{Config: Config{Report: func(*pb.ReplicaReport) {}}, wake: parallel.NewSignal()}
	l.replicas, l.jobs, l.late = map[uint64]*replica{}, map[uint64]*job{}, map[uint64][]*replica{}
	j := l.job(1)
	j.order = &pb.JobOrder{}
	for i, urgency := range []pb.Urgency{pb.Urgency_URGENCY_LATER, pb.Urgency_URGENCY_SOON, pb.Urgency_URGENCY_NOW, pb.Urgency_URGENCY_NOW} {
		id := uint64(i + 1)
		span := keys.TableSpan(id)
		l.WantLate(&pb.Shard{Id: id, Job: 1, Start: span.Start, End: span.End, State: pb.Shard_SEALED, Replicas: []*pb.Replica{{Id: id, Late: true, Urgency: urgency}}}, id)
	}
	l.Demand(keys.Encode(1, []byte("served elsewhere")))
	l.Demand(keys.Encode(4, []byte("awaited")))
	j.sort()
	var order []uint64
	for _, r := range j.queue {
		order = append(order, r.shardID)
	}
	if want := []uint64{4, 3, 2, 1}; !slices.Equal(order, want) || !slices.Equal(j.queue, l.late[1]) {
		t.Errorf("shards load in the order %v, want %v", order, want)
	}
}

func TestATrialOfSharingKeepsBothPasses(t *testing.T) {
	j := &job{order: &pb.JobOrder{}}
	for j.mode() != pace.Trying {
		j.chooser.Tick(pace.Sample{Time: time.Second, Store: 1 << 20, Hungry: true, Reading: true, Left: 1 << 30})
	}
	j.moved.at = time.Now()
	r := &replica{id: 1, job: j, shard: &pb.Shard{State: pb.Shard_SEALED, Replicas: []*pb.Replica{{Id: 1, Late: true}}}}
	if new(Loader).choosePasses(j); j.onePass || r.unsupplied(0, j.moved.at) {
		t.Error("a trial was taken for a store that is the limit")
	}
}
