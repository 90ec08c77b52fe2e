package coordinator

import (
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/coordinator/balance"
	"github.com/longshore-db/longshore/internal/coordinator/decide"
	"github.com/longshore-db/longshore/internal/coordinator/health"
	"github.com/longshore-db/longshore/internal/pb"
)

func TestReportsThatWaitTogetherShareATurnAtTheLock(t *testing.T) {
	for replicas, want := range map[int]int{1: 3, pieceWork: 1} {
		l := newTestLeader(t)
		l.sessions = map[string]*session{}
		nodes := l.view.Nodes()
		for _, n := range nodes {
			l.sessions[n.Name] = &session{node: n.Name}
		}
		heard := func() (n int) {
			for _, node := range nodes {
				if l.view.Status(node.Name).Free == 7 {
					n++
				}
			}
			return n
		}
		report := &pb.Report{FreeBytes: 7}
		for range replicas {
			report.Replicas = append(report.Replicas, &pb.ReplicaReport{})
		}
		l.hearing.Lock()
		var takes sync.WaitGroup
		for _, s := range l.sessions {
			takes.Go(func() { l.take(s, proto.CloneOf(report)) })
		}
		for waiting := 0; waiting < len(nodes); runtime.Gosched() {
			l.reports.mu.Lock()
			waiting = len(l.reports.waiting)
			l.reports.mu.Unlock()
		}
		copied := reportQueue{waiting: append([]*queuedReport(nil), l.reports.waiting...)}
		if got := len(copied.popPiece()); got != want {
			t.Errorf("a turn takes %d reports of %d replicas, want %d", got, replicas, want)
		}
		l.hearing.Unlock()
		if takes.Wait(); heard() != len(nodes) || len(l.reports.waiting) > 0 {
			t.Errorf("the view has %d of %d reports, and %d wait", heard(), len(nodes), len(l.reports.waiting))
		}
	}
}

func TestADecisionComesAfterEveryReportThatWaits(t *testing.T) {
	l := newTestLeader(t)
	l.sessions = map[string]*session{}
	report := &pb.Report{FreeBytes: 7, Replicas: slices.Repeat([]*pb.ReplicaReport{{}}, pieceWork)}
	for _, n := range l.view.Nodes() {
		l.sessions[n.Name] = &session{node: n.Name}
		l.reports.push(&queuedReport{session: l.sessions[n.Name], report: l.view.Receive(proto.CloneOf(report))})
	}
	l.decide(&decide.Decider{View: l.view, Balancer: balance.New(), Clock: time.Now})
	for _, n := range l.view.Nodes() {
		if l.view.Status(n.Name).Free != 7 {
			t.Errorf("the report of %s still waits", n.Name)
		}
	}
}

func TestAFormerLeaderTurnsAwayANodeThatRegisteredAsItResigned(t *testing.T) {
	l := newTestLeader(t)
	l.sessions = map[string]*session{}
	l.resign()
	l.catalog.Watch(nil)
	l.apply(&pb.Command{Kind: &pb.Command_Register{Register: &pb.NodeRecord{Name: "late", Address: "a:1", Disk: 9}}})
	if _, err := l.checkHello(&pb.Hello{Name: "late", Address: "b:1", Disk: 9}); err == nil {
		t.Error("its hello was accepted")
	}
	if l.connect(&pb.Report{Hello: &pb.Hello{Name: "late", Address: "a:1", Disk: 9}}, func() {}) != nil {
		t.Error("it got a session")
	}
}

func TestAFormerLeaderTakesALaterNodeForAbsent(t *testing.T) {
	l := newTestLeader(t)
	l.resign()
	l.catalog.Watch(nil)
	l.apply(&pb.Command{Kind: &pb.Command_Register{Register: &pb.NodeRecord{Name: "late", Address: "a:1", Disk: 9}}})
	if absent := l.view.Absent(); l.view.Status("late").Live || l.view.NodeVerdict("late").Fit(health.ToStayUp) || len(absent) != 1 || absent[0] != "late" {
		t.Errorf("the absent nodes are %v", absent)
	}
}

// Reports that waited in their streams would be decided on one by one, long after they were sent.
func TestANodesReportsQueueAtTheLockUpToABound(t *testing.T) {
	l := newTestLeader(t)
	l.reported = parallel.NewSignal()
	name := l.view.Nodes()[0].Name
	s := &session{node: name}
	l.sessions = map[string]*session{name: s}
	var sent int64
	for s.queued.Load() <= maxQueuedWork {
		sent++
		l.enqueue(s, &pb.Report{FreeBytes: sent})
	}
	if free := l.view.Status(name).Free; free != 0 || len(l.reports.waiting) != int(sent) {
		t.Fatalf("of %d reports, %d wait and the view has number %d", sent, len(l.reports.waiting), free)
	}
	l.enqueue(s, &pb.Report{FreeBytes: sent + 1})
	if free := l.view.Status(name).Free; free != sent+1 || s.queued.Load() != 0 {
		t.Errorf("past the bound, the view has report %d of %d", free, sent+1)
	}
}
