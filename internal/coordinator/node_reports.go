package coordinator

import (
	"slices"
	"sync"

	"github.com/longshore-db/longshore/internal/coordinator/health"
	"github.com/longshore-db/longshore/internal/pb"
)

// reportQueue holds the nodes' reports that wait for the leader's lock: at most one for each session, oldest first.
type reportQueue struct {
	mu      sync.Mutex
	waiting []*queuedReport
}

type queuedReport struct {
	session *session
	report  *pb.Report
	taken   bool // guarded by leader.hearing

	// A session's first report has no session yet. open starts that under the lock, which marks so many shards.
	open   func() *session
	shards int
}

// marksPerReport is how many shards are marked in the time that one replica's report takes.
const marksPerReport = 8

func (q *reportQueue) push(r *queuedReport) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.waiting = append(q.waiting, r)
}

// popPiece removes the oldest reports, as many as one hold of the leader's lock has time for.
func (q *reportQueue) popPiece() []*queuedReport {
	q.mu.Lock()
	defer q.mu.Unlock()
	n := 0
	for work := 0; n < len(q.waiting) && work < health.PieceShards; n++ {
		work += 1 + len(q.waiting[n].report.Replicas) + q.waiting[n].shards/marksPerReport
	}
	piece := slices.Clone(q.waiting[:n])
	q.waiting = slices.Delete(q.waiting, 0, n)
	return piece
}

// take returns once the view has a report. Reports that wait together share a turn at the lock: a busy leader
// gives out fewer turns a second than many nodes send reports.
func (l *leader) take(s *session, report *pb.Report) {
	l.awaitTaken(&queuedReport{session: s, report: report})
}

func (l *leader) awaitTaken(own *queuedReport) {
	l.reports.push(own)
	l.hearing.Lock()
	defer l.hearing.Unlock()
	for !own.taken {
		unlock := l.lock()
		for _, r := range l.reports.popPiece() {
			if r.open != nil {
				r.session = r.open()
			}
			l.takeLocked(r.session, r.report)
			r.taken = true
		}
		unlock()
	}
}

// takeWaiting returns once the view has the reports that wait now.
func (l *leader) takeWaiting() { l.take(&session{}, &pb.Report{}) }

func (l *leader) takeLocked(s *session, report *pb.Report) {
	if s == nil || l.sessions[s.node] != s || l.ctx.Err() != nil {
		return
	}
	l.view.Take(s.node, report)
	s.cluster = report.Cluster
	if report.Connectivity != nil {
		s.connectivity = report.Connectivity
	}
	for _, result := range report.Probes {
		l.probes[result.Id].answer(s.node, result)
	}
	if len(report.Replicas) > 0 {
		l.wake.Send()
	}
}
