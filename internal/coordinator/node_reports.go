package coordinator

import (
	"slices"
	"sync"

	"github.com/longshore-db/longshore/internal/coordinator/health"
	"github.com/longshore-db/longshore/internal/pb"
)

// pieceWork bounds the work of one hold of the lock. Each hold also waits for all the readers, which takes milliseconds when they are a thousand.
const pieceWork = 4 * health.PieceShards

// maxQueuedWork bounds the work of one session's reports that wait for the lock.
const maxQueuedWork = 4096

// reportQueue holds the nodes' reports that wait for the leader's lock, oldest first. A report waits here and not in its
// stream, so that a decision can come after all that the nodes have said. It is then made once for a shard, and on fresh news.
type reportQueue struct {
	mu      sync.Mutex
	waiting []*queuedReport
	opening int // so many at its front are sessions' first reports
}

type queuedReport struct {
	session *session
	report  health.Received
	taken   bool // guarded by leader.hearing

	// A session's first report has no session yet. open starts that under the lock, which takes openWork.
	open     func() *session
	openWork int
}

// work is the time that taking the report needs, in reports on replicas.
func (r *queuedReport) work() int { return 4 + r.report.Count() + r.openWork }

func (q *reportQueue) push(r *queuedReport) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if r.open != nil { // its node waits for orders, and perhaps serves nothing until then
		q.waiting = slices.Insert(q.waiting, q.opening, r)
		q.opening++
		return
	}
	r.session.queued.Add(int64(r.work()))
	q.waiting = append(q.waiting, r)
}

// popPiece removes the oldest reports, as many as one hold of the leader's lock has time for.
func (q *reportQueue) popPiece() []*queuedReport {
	q.mu.Lock()
	defer q.mu.Unlock()
	n := 0
	for work := 0; n < len(q.waiting) && work < pieceWork; n++ {
		work += q.waiting[n].work()
	}
	piece := slices.Clone(q.waiting[:n])
	clear(q.waiting[:n])
	q.waiting, q.opening = q.waiting[n:], max(q.opening-n, 0)
	return piece
}

// enqueue passes a report on to the view. It waits only if many of the session's reports do.
func (l *leader) enqueue(s *session, report *pb.Report) {
	if s.queued.Load() > maxQueuedWork {
		l.take(s, report)
		return
	}
	l.reports.push(&queuedReport{session: s, report: l.view.Receive(report)})
	l.reported.Send()
}

// takeReports takes what enqueue has queued, until the leadership ends.
func (l *leader) takeReports() {
	for {
		select {
		case <-l.reported:
			l.takeWaiting()
		case <-l.ctx.Done():
			return
		}
	}
}

// take returns once the view has a report. Reports that wait together share a turn at the lock: a busy leader
// gives out fewer turns a second than many nodes send reports.
func (l *leader) take(s *session, report *pb.Report) {
	l.awaitTaken(&queuedReport{session: s, report: l.view.Receive(report)})
}

func (l *leader) awaitTaken(own *queuedReport) {
	l.reports.push(own)
	l.hearing.Lock()
	defer l.hearing.Unlock()
	for !own.taken {
		l.takePiece()
	}
}

// takePiece takes the oldest reports. The caller holds hearing.
func (l *leader) takePiece() {
	defer l.lock()()
	piece := l.reports.popPiece()
	for _, r := range piece {
		r.taken = true // even if a panic ends the leadership first
	}
	for _, r := range piece {
		if r.open != nil {
			r.session = r.open()
		} else {
			r.session.queued.Add(-int64(r.work()))
		}
		l.takeLocked(r.session, r.report)
	}
}

// takeWaiting returns once the view has the reports that wait now.
func (l *leader) takeWaiting() { l.take(&session{}, &pb.Report{}) }

func (l *leader) takeLocked(s *session, report health.Received) {
	if s == nil || l.sessions[s.node] != s || l.ctx.Err() != nil {
		return
	}
	l.view.TakeReceived(s.node, report)
	l.lastSlack.Store(int64(l.view.Slack()))
	s.cluster = report.Cluster
	if report.Connectivity != nil {
		s.connectivity = report.Connectivity
	}
	for _, result := range report.Probes {
		l.probes[result.Id].answer(s.node, result)
	}
	if report.Count() > 0 {
		l.wake.Send()
	}
}
