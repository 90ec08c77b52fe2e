package session

import (
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/transport/rpc"
)

func drain(o *Outbox) (terms map[uint64]uint64, sent int) {
	terms = map[uint64]uint64{}
	for more := true; more; {
		var reports []*pb.ReplicaReport
		reports, more = o.take()
		for _, r := range reports {
			terms[r.Shard] = r.Term
		}
		sent += len(reports)
	}
	return terms, sent
}

func TestOnlyTheLatestChangesAreSent(t *testing.T) {
	const shards = 3*reportsPerMessage + 1
	o := NewOutbox()
	for term := range uint64(3) {
		for shard := range uint64(shards) {
			o.Put(&pb.ReplicaReport{Shard: shard, Term: term})
		}
	}
	o.Forget(0)
	if terms, sent := drain(o); sent != shards-1 || terms[shards-1] != 2 {
		t.Fatalf("sent %d reports, the last of term %d", sent, terms[shards-1])
	}

	o.Put(&pb.ReplicaReport{Shard: 1, Term: 2})
	o.Forget(2)
	o.Put(&pb.ReplicaReport{Shard: 2, Term: 2})
	o.Put(&pb.ReplicaReport{Shard: 3, Term: 3})
	if terms, sent := drain(o); sent != 2 || terms[2] != 2 || terms[3] != 3 {
		t.Fatalf("sent %v", terms)
	}
}

func TestOnlyProgressWaitsForTheNextMessage(t *testing.T) {
	o := NewOutbox()
	for _, step := range []struct {
		report *pb.ReplicaReport
		atOnce bool
	}{
		{&pb.ReplicaReport{}, true},
		{&pb.ReplicaReport{Fetched: 1}, false},
		{&pb.ReplicaReport{Fetched: 2, Damage: []*pb.Damage{{}}}, true},
		{&pb.ReplicaReport{Fetched: 2}, true},
		{&pb.ReplicaReport{Fetched: 2, Epoch: 1}, true},
		{&pb.ReplicaReport{Fetched: 3, Epoch: 1}, false},
		{&pb.ReplicaReport{Fetched: 3, Epoch: 1, State: pb.ReplicaReport_LOADED}, true},
	} {
		o.Put(step.report)
		atOnce := len(o.wake) > 0
		if atOnce {
			<-o.wake
		}
		if reports, _ := o.take(); atOnce != step.atOnce || len(reports) != 1 || reports[0] != step.report {
			t.Errorf("after {%v}, woke: %t, and sent %v", step.report, atOnce, reports)
		}
	}
}

// A message that gRPC refuses would end every session, since each one repeats the reports.
func TestLargeReportsFitInMessages(t *testing.T) {
	o := NewOutbox()
	damage := []*pb.Damage{{Reason: strings.Repeat("x", 1<<20)}}
	for shard := range uint64(64) {
		o.Put(&pb.ReplicaReport{Shard: shard, Damage: damage})
	}
	sent := 0
	for more := true; more; {
		var message pb.Report
		message.Replicas, more = o.take()
		if sent += len(message.Replicas); proto.Size(&message) > rpc.MaxMessage {
			t.Fatalf("a message has %d bytes", proto.Size(&message))
		}
	}
	if sent != 64 {
		t.Errorf("sent %d reports", sent)
	}
}
