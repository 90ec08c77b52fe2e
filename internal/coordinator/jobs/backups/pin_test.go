package backups

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc"

	"github.com/longshore-db/longshore/internal/coordinator/backupjob"
	"github.com/longshore-db/longshore/internal/coordinator/health"
	"github.com/longshore-db/longshore/internal/pb"
)

// cutPeer plays a node that answers each step of a cut after a round trip.
type cutPeer struct {
	grpc.ClientStream
	roundTrip      time.Duration
	held, released time.Time
}

func (n *cutPeer) Send(r *pb.CutRequest) error {
	if r.Step == pb.CutRequest_HOLD && n.held.IsZero() {
		n.held = time.Now().Add(n.roundTrip / 2)
	} else if r.Step == pb.CutRequest_RELEASE {
		n.released = time.Now().Add(n.roundTrip / 2)
	}
	return nil
}

func (n *cutPeer) Recv() (*pb.CutResponse, error) {
	time.Sleep(n.roundTrip)
	return &pb.CutResponse{}, nil
}

// holdBesideASlowNode fixes the moment of a cut in which node-0 is 0.9 s away.
func holdBesideASlowNode(t *testing.T, r *run) *pinning {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	p := &pinning{run: r, cut: &takenCut{Plan: &backupjob.Plan{}}, abort: cancel, nodes: map[string]*cutNode{}}
	for i, roundTrip := range []time.Duration{900 * time.Millisecond, time.Millisecond, time.Millisecond} {
		name := fmt.Sprint("node-", i)
		p.nodes[name] = &cutNode{name: name, stream: &cutPeer{roundTrip: roundTrip}}
	}
	if err := p.holdWrites(ctx); err != nil {
		t.Fatal(err)
	}
	return p
}

func TestASlowNodeLengthensTheOthersHoldsOnlyOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, rn := newTestRunner(t)
		r := &run{Runner: rn}
		holdBesideASlowNode(t, r).noteSlowNodes()
		for range 3 {
			p := holdBesideASlowNode(t, r)
			p.noteSlowNodes()
			for name, n := range p.nodes {
				peer := n.stream.(*cutPeer)
				if peer.held.IsZero() || peer.held.After(p.cut.moment) || peer.released.Before(p.cut.moment) {
					t.Errorf("%s does not hold writes at the cut's moment", name)
				}
				if held := peer.released.Sub(peer.held); name != "node-0" && held > 10*time.Millisecond {
					t.Errorf("%s holds writes for %v", name, held)
				}
			}
		}
		if l.View.Judge(); l.View.NodeVerdict("node-0").Is(health.NodeFailing) {
			t.Error("a node that has failed no cut is called failing")
		}
	})
}

func TestASlowNodeThatKeepsFailingCutsLosesItsLeaders(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, rn := newTestRunner(t)
		r := &run{Runner: rn}
		for range 4 {
			p := holdBesideASlowNode(t, r)
			p.nodes["node-0"].answer = &pb.CutResponse{Failure: "its hold has run out"}
			p.noteSlowNodes()
		}
		if l.View.Judge(); l.View.NodeVerdict("node-0").Fit(health.ToLead) || !l.View.NodeVerdict("node-1").Fit(health.ToLead) {
			t.Errorf("the failing nodes are %q", l.View.FailingNotes())
		}
	})
}
