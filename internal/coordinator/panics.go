package coordinator

import (
	"fmt"
	"sync"
	"time"

	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/coordinator/jobs"
	"github.com/longshore-db/longshore/internal/pb"
)

// panicBackoff spaces the tries of a job's task that panics.
var panicBackoff = parallel.Backoff{First: time.Second, Most: 10 * time.Second}

// panicShown is how long a job shows as paused after a panic. That outlasts the rest before the next try.
const panicShown = 30 * time.Second

// supervise implements [jobs.Leader].
func (l *leader) supervise(job uint64, task func()) {
	for tries := 0; ; tries++ {
		p := parallel.Catch(task)
		if p == nil {
			return
		}
		jobs.LogPanic(l.Log, p)
		l.panics.last.Store(job, jobPanic{l.describePanic(p), time.Now()})
		if !parallel.Sleep(l.ctx, panicBackoff.After(tries)) {
			return
		}
	}
}

func (c *coordinator) describePanic(p *parallel.Panic) string {
	return pb.Sendable(fmt.Sprintf("internal error, which is a bug in Longshore: %v; the log of %s has the details", p.Value, c.Name))
}

// jobPanics has the last panic of each job.
type jobPanics struct{ last sync.Map }

type jobPanic struct {
	reason string
	at     time.Time
}

// reason returns why a panic has paused a job, or "".
func (j *jobPanics) reason(job uint64) string {
	if p, found := j.last.Load(job); found && time.Since(p.(jobPanic).at) < panicShown {
		return p.(jobPanic).reason
	}
	return ""
}
