package coordinator

import (
	"testing"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/coordinator/balance"
	"github.com/longshore-db/longshore/internal/pb"
)

// An earlier release's create ended with the catalog's command, and its seal named no tables.
func TestAnEmptyTableOfAnEarlierReleaseIsGivenATrace(t *testing.T) {
	l := newTestLeader(t)
	s, id := l.create("empty"), l.view.Named("empty").Id
	if l.apply(openingCommands()...); balance.Trace(l.view) != nil {
		t.Fatal("a shard that has not been heard from is passed over, or given an order")
	}
	for i := range s.Replicas {
		l.hear(s, i, &pb.ReplicaReport{State: pb.ReplicaReport_RUNNING, Leading: i == 0})
	}
	if l.turn(); !l.view.Tracing(id) {
		t.Fatalf("no order tells shard %d of table %d", s.Id, id)
	}
	l.settle()
	if l.apply(openingCommands()...); balance.Trace(l.view) != nil {
		t.Error("the next leader does it all again")
	}
}

// The upgrade finds a paused restore, which has sealed one shard of a group.
func TestAPausedJobHoldsUpOnlyTheTracesOfItsUnpublishedShards(t *testing.T) {
	l := newTestLeader(t)
	home := l.create("empty")
	l.hearStored(home, len(home.Replicas))
	job, shards := l.planGroup()
	l.seal(shards[0])
	l.apply(&pb.Command{Kind: &pb.Command_ControlJob{ControlJob: &pb.ControlJob{Job: job.Number, Action: api.ControlJobRequest_ACTION_PAUSE}}})
	l.apply(openingCommands()...)
	if l.turn(); !l.view.Tracing(l.view.Named("empty").Id) {
		t.Fatal("a table that is no part of the job gets no trace")
	}
	if l.view.Tracing(job.FirstTable) || balance.Trace(l.view) != nil {
		t.Fatal("tracing does not leave an unpublished shard alone")
	}
	l.seal(shards[1])
	for range 3 { // to publish, to begin again, and to order
		l.turn()
	}
	if !l.view.Tracing(job.FirstTable) || balance.Trace(l.view) != nil {
		t.Error("the shard that was passed over does not get its trace once")
	}
}
