package coordinator

import (
	"testing"

	"github.com/longshore-db/longshore/internal/balance"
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
	if l.apply(balance.Trace(l.view)...); !l.view.Tracing(id) {
		t.Fatalf("no order tells shard %d of table %d", s.Id, id)
	}
	l.settle()
	if l.apply(openingCommands()...); balance.Trace(l.view) != nil {
		t.Error("the next leader does it all again")
	}
}
