package coordinator

import (
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/pb"
)

func (l testLeader) firstReport(n *pb.NodeRecord) *pb.Report {
	return &pb.Report{FreeBytes: 7, Hello: &pb.Hello{Name: n.Name, Disk: n.Disk, Incarnation: n.Incarnation}}
}

func TestSessionsThatWaitTogetherOpenInOneTurnAtTheLock(t *testing.T) {
	l := newTestLeader(t)
	l.sessions = map[string]*session{}
	nodes := l.view.Nodes()
	l.hearing.Lock()
	var connects sync.WaitGroup
	for _, n := range nodes {
		connects.Go(func() { l.connect(l.firstReport(n), func() {}) })
	}
	for waiting := 0; waiting < len(nodes); runtime.Gosched() {
		l.reports.mu.Lock()
		waiting = len(l.reports.waiting)
		l.reports.mu.Unlock()
	}
	if copied := (reportQueue{waiting: append([]*queuedReport(nil), l.reports.waiting...)}); len(copied.popPiece()) != len(nodes) {
		t.Error("the sessions need more than one turn")
	}
	l.hearing.Unlock()
	connects.Wait()
	for _, n := range nodes {
		if l.sessions[n.Name] == nil || l.view.Status(n.Name).Free != 7 {
			t.Errorf("%s has no session, or its first report still waits", n.Name)
		}
	}
}

// stuckStream takes messages without records, and never the others.
type stuckStream struct {
	sessionStream
	done           <-chan struct{}
	empty, batches *atomic.Int64
}

func (s stuckStream) Send(orders *pb.Orders) error {
	if len(orders.Shards) == 0 {
		s.empty.Add(1)
		return nil
	}
	s.batches.Add(1)
	<-s.done
	return nil
}

func TestFirstOrdersAreSentInTurnsToNodesThatAreKeptWaiting(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newTestLeader(t)
		defer l.resign()
		l.sessions, l.wake, l.firstOrders = map[string]*session{}, parallel.NewSignal(), semaphore.NewWeighted(1)
		var empty, batches atomic.Int64
		l.firstOrders.TryAcquire(1)
		for _, n := range l.view.Nodes() {
			go l.send(l.ctx, l.connect(l.firstReport(n), func() {}), stuckStream{done: l.ctx.Done(), empty: &empty, batches: &batches})
		}
		time.Sleep(beat + time.Millisecond)
		if empty.Load() != 3 || batches.Load() != 0 {
			t.Fatalf("three nodes without a turn got %d empty messages and %d batches", empty.Load(), batches.Load())
		}
		l.firstOrders.Release(1)
		for want := int64(1); want <= 3; want++ {
			if synctest.Wait(); batches.Load() != want {
				t.Fatalf("after %d turns, %d batches were begun", want, batches.Load())
			}
			time.Sleep(firstTurn)
		}
	})
}
