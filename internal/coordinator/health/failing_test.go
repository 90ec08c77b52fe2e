package health

import (
	"testing"
	"time"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/pb"
)

// A handover is a view with one shard, whose planned leader has yet to take over.
type handover struct {
	*View
	shard             *pb.Shard
	leader, successor *pb.Replica
	sessionAge        time.Duration // of the successor
}

func newHandover() *handover {
	v := witnessedView()
	v.command(&pb.Command{Kind: &pb.Command_ChangeTable{ChangeTable: &pb.ChangeTable{
		Request: &api.ChangeTableRequest{Token: 1, Name: "t", Action: api.ChangeTableRequest_ACTION_CREATE},
		Nodes:   []string{"a", "b", "c"},
	}}})
	s := v.Home()
	s.State, s.Settled, s.Leader = pb.Shard_SEALED, true, s.Replicas[1].Id
	h := &handover{View: v, shard: s, leader: s.Replicas[0], successor: s.Replicas[1]}
	h.report(false)
	return h
}

func (h *handover) report(queued bool) {
	for _, r := range h.shard.Replicas {
		h.Take(r.Node, &pb.Report{Replicas: []*pb.ReplicaReport{{
			Shard: h.shard.Id, Replica: r.Id, State: pb.ReplicaReport_RUNNING, Term: 1, Leading: r == h.leader, HandoverQueued: queued && r == h.leader,
		}}})
	}
	h.Touched(PieceShards)
}

// failsWithin lets time pass, in which the successor's reports are taken at a share of the rate at which it sent them.
func (h *handover) failsWithin(span time.Duration, share float64) bool {
	const tick = 100 * time.Millisecond
	for range span / tick {
		h.Now = h.Now.Add(tick)
		h.sessionAge += time.Duration(share * float64(tick))
		h.Take(h.successor.Node, &pb.Report{SessionAgeUs: h.sessionAge.Microseconds()})
		if h.Judge(); h.Status(h.successor.Node).failing() {
			return true
		}
	}
	return false
}

func TestANodeIsNotBlamedForAHandoverThatTheLeaderHasQueued(t *testing.T) {
	h := newHandover()
	if h.report(true); h.failsWithin(time.Minute, 1) {
		t.Error("the successor is failing, although the leader has not tried to hand over")
	}
	if h.report(false); !h.failsWithin(2*debtLimit, 1) {
		t.Error("the successor is not failing, although the leader has long tried")
	}
}

func TestANodeIsNotBlamedForReportsThatAreQueued(t *testing.T) {
	h := newHandover()
	if h.failsWithin(2*debtLimit, 0.05) {
		t.Error("the successor is failing, although its reports of the last 19 s have not been taken")
	}
	if !h.failsWithin(2*debtLimit, 1) {
		t.Error("the successor is not failing, although its reports show that it is")
	}
}

func TestASlowClockDoesNotAddUpToADelay(t *testing.T) {
	var delay time.Duration
	for range 100_000 {
		delay = nextReportDelay(delay, time.Second, time.Second-time.Millisecond)
	}
	if delay != 0 {
		t.Errorf("the reports seem to be queued for %v", delay)
	}
}
