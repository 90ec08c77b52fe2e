package session

import (
	"context"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/transport/rpc"
)

const latin1 = "open /donn\xe9es: no space left"

type troubledNode struct{ Node }

func (troubledNode) Hello() *pb.Hello { return &pb.Hello{} }

func (troubledNode) Vitals() *pb.Report {
	return &pb.Report{Jobs: []*pb.JobReport{{Trouble: latin1, StoreError: latin1}}}
}

// wire encodes as gRPC does, and ends the session once it has carried a replica and a probe.
type wire struct {
	pb.Control_SessionClient
	replicas, probes bool
	err              error
}

func (w *wire) Send(report *pb.Report) error {
	_, w.err = proto.Marshal(report)
	w.replicas, w.probes = w.replicas || report.Replicas != nil, w.probes || report.Probes != nil
	if w.replicas && w.probes {
		return context.Canceled
	}
	return w.err
}

func TestErrorsThatAreNotUTF8AreReported(t *testing.T) {
	out := new(wire)
	s := &session{Client: &Client{Node: troubledNode{}, Outbox: NewOutbox()}, stream: out, probed: make(chan *pb.ProbeResult, 1)}
	s.Connectivity = func() *pb.Connectivity { return &pb.Connectivity{Broken: []*pb.BrokenPath{{Cause: latin1}}} }
	s.following.Store(true)
	s.Outbox.Put(&pb.ReplicaReport{Note: latin1, Damage: []*pb.Damage{{Reason: latin1}}})
	s.probed <- &pb.ProbeResult{Error: latin1}
	if s.send(t.Context(), nil); out.err != nil {
		t.Error(out.err)
	}
}

func TestTheDamageOfAShardOfVeryManyTablesFitsInAMessage(t *testing.T) {
	const tables = 4096
	// Eight files with the longest names, each named twice.
	report, reason := &pb.ReplicaReport{}, strings.Repeat("é", 8*backup.MaxFileName)
	for table := range uint64(tables) {
		report.Damage = append(report.Damage, &pb.Damage{Table: table, Reason: reason})
	}
	sent := sendable(&pb.Report{Replicas: []*pb.ReplicaReport{report}})
	encoded, err := proto.Marshal(sent)
	if damage := sent.Replicas[0].Damage; err != nil || len(encoded) > rpc.MaxMessage || len(damage) != tables || damage[0].Reason == "" {
		t.Errorf("the message has %d tables in %d bytes (%v)", len(damage), len(encoded), err)
	}
}
