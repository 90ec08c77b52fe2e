package coordinator

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/catalog"
	"github.com/longshore-db/longshore/internal/health"
	"github.com/longshore-db/longshore/internal/pb"
)

// publishUnheard has a restore publish a table of one shard, whose nodes have only heard of the seal.
func (l testLeader) publishUnheard() *pb.Shard {
	l.t.Helper()
	job := &pb.JobRecord{Tables: 1, Shards: 1, Request: &api.RestoreRequest{}}
	l.apply(&pb.Command{Kind: &pb.Command_OpenJob{OpenJob: &pb.OpenJob{Job: job, NamesRevision: l.view.NamesRevision()}}})
	span, table := catalog.JobSpan(job), &pb.TableRecord{Name: "restored", State: pb.TableRecord_RESTORING}
	spec := &pb.NewShard{Start: span.Start, End: span.End, Content: &pb.Content{}, Nodes: []string{"node-0", "node-1", "node-2"}}
	l.apply(&pb.Command{Kind: &pb.Command_AddTables{AddTables: &pb.AddTables{Job: job.Number, Tables: []*pb.TableRecord{table}}}},
		&pb.Command{Kind: &pb.Command_AddShards{AddShards: &pb.AddShards{Job: job.Number, Shards: []*pb.NewShard{spec}}}})
	s := l.shards()[1]
	l.apply(&pb.Command{Kind: &pb.Command_Seal{Seal: &pb.Seal{Shard: s.Id, Replicas: s.Replicas, ReadBack: &pb.Totals{}}}})
	for i := range s.Replicas {
		l.hear(s, i, &pb.ReplicaReport{State: pb.ReplicaReport_RUNNING, Leading: i == 0, Unpublished: true})
	}
	l.apply(&pb.Command{Kind: &pb.Command_Publish{Publish: &pb.Publish{Shards: []*pb.ShardAt{catalog.At(l.view.Shard(s.Id))}}}})
	return l.view.Shard(s.Id)
}

// listed returns the state in which a table is listed, or "" if the listing waits.
func (l testLeader) listed(name string) string {
	l.t.Helper()
	ended, cancel := context.WithCancel(l.t.Context())
	cancel()
	if _, err := l.lister.next(ended, l.leader, nil); errors.Is(err, context.Canceled) {
		return ""
	} else if err != nil {
		l.t.Fatal(err)
	}
	return l.lister.describe(l.view.Layout(), nil, name).Table.State
}

// If every process died before that, a rebuilt catalog would discard the table.
func TestATableIsReportedOnlyOnceMostOfItsReplicasHaveStoredThat(t *testing.T) {
	l := newTestLeader(t)
	s := l.publishUnheard()
	for i := range 2 {
		if state := l.listed("restored"); state == api.TableReady || len(l.view.PublishingIn(s.Span())) == 0 {
			t.Fatalf("with %d replicas that know, the table is %s", i, state)
		}
		l.hear(s, i, &pb.ReplicaReport{State: pb.ReplicaReport_RUNNING, Leading: i == 0})
	}
	if state := l.listed("restored"); state != api.TableReady || len(l.view.PublishingIn(s.Span())) > 0 {
		t.Errorf("with two replicas that know, the table is %q", state)
	}
}

func TestAShardThatDoesNotStoreItsPublishingHoldsUpNoListing(t *testing.T) {
	l := newTestLeader(t)
	s := l.publishUnheard()
	l.view = health.New(l.catalog, time.Now().Add(-time.Hour)) // of a new leader, long ago
	for i, r := range s.Replicas {
		l.view.Connect(r.Node)
		l.hear(s, i, &pb.ReplicaReport{State: pb.ReplicaReport_RUNNING, Leading: i == 0, Unpublished: true})
	}
	if state := l.listed("restored"); state != api.TableUnavailable {
		t.Errorf("the table is %q", state)
	}
}
