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
	// besides adds to the report that each node sends in every tick.
	besides func(node string, report *pb.Report)
}

func newHandover() *handover {
	v := witnessedView()
	v.command(&pb.Command{Kind: &pb.Command_ChangeTable{ChangeTable: &pb.ChangeTable{
		Request: &api.ChangeTableRequest{Token: 1, Name: "t", Action: api.ChangeTableRequest_ACTION_CREATE},
		Nodes:   []string{"a", "b", "c"},
	}}})
	s := v.Home()
	s.State, s.Settled, s.Leader = pb.Shard_SEALED, true, s.Replicas[1].Id
	h := &handover{View: v, shard: s, leader: s.Replicas[0], successor: s.Replicas[1], besides: func(string, *pb.Report) {}}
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
		for _, r := range h.shard.Replicas {
			report := new(pb.Report)
			if h.besides(r.Node, report); r == h.successor {
				report.SessionAgeUs = h.sessionAge.Microseconds()
			}
			h.Take(r.Node, report)
		}
		h.Touched(PieceShards)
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

// The successor is already in debt, and would be failing before the leader is.
func TestANodeIsNotBlamedForAHandoverFromALeaderThatStutters(t *testing.T) {
	h := newHandover()
	h.failsWithin(debtLimit/2, 1)
	stutter := int64(300)
	h.besides = func(node string, report *pb.Report) {
		if node == h.leader.Node {
			report.StutterMs = stutter
		}
	}
	if h.failsWithin(time.Minute, 1) || !h.Status(h.leader.Node).failing() {
		t.Errorf("want only the leader named, not %v", h.FailingNotes())
	}
	if stutter = 0; !h.failsWithin(time.Minute, 1) {
		t.Error("the successor is not failing, although the leader has long been well")
	}
}

// A copy of 20 MB may take 25 s, or 165 s if it gets only what clients leave at either end.
func TestACopyMayTakeLongerOnlyIfOneOfItsEndsIsBusy(t *testing.T) {
	for busy, allowed := range map[int]time.Duration{0: 165 * time.Second, 1: 165 * time.Second, 2: 25 * time.Second} {
		h := newHandover()
		h.shard.Leader, h.shard.StoredBytes = h.leader.Id, 20<<20
		h.besides = func(node string, report *pb.Report) {
			if node == h.shard.Replicas[busy].Node {
				report.Load = &pb.LoadReport{OtherLoad: 2 * leastLevel}
			}
		}
		h.report(false)
		h.failsWithin(2*time.Second, 1)
		h.Take(h.successor.Node, &pb.Report{Replicas: []*pb.ReplicaReport{{Shard: h.shard.Id, Replica: h.successor.Id, State: pb.ReplicaReport_JOINING}}})
		if early, late := h.failsWithin(allowed, 1), h.failsWithin(2*debtLimit, 1); early || !late {
			t.Errorf("with replica %d busy, the receiver is failing within %v: %v; soon after: %v", busy, allowed, early, late)
		}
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
