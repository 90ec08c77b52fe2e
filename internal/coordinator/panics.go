package coordinator

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/coordinator/jobs"
	"github.com/longshore-db/longshore/internal/pb"
)

// A request or a stored object that makes one leader panic would do the same to each after it. So a panic ends only this much:
//
//   - In a call, that call. It fails with INTERNAL, which clients do not retry.
//   - In a job's task, that task. The job shows as paused, and the task begins again after a rest.
//   - In the leader's other tasks, or anywhere under its write lock, the leadership. The next starts from the catalog alone.
//   - In the catalog's log and its apply, the process: see [parallel.Caught].

const (
	// panicShown is how long a job shows as paused after a panic. That outlasts the rest before the next try.
	panicShown = 30 * time.Second
	// panicUnwinding is how long a call's handler has to end, once a panic has ended the leadership.
	panicUnwinding = time.Second
)

var panicBackoff = parallel.Backoff{First: time.Second, Most: 10 * time.Second}

// reportPanic logs a panic, and returns what to tell the operator.
func (c *coordinator) reportPanic(p *parallel.Panic) string {
	jobs.LogPanic(c.Log, p)
	return pb.Sendable(fmt.Sprintf("internal error, which is a bug in Longshore: %.500v; the log of %s has the details", p.Value, c.Name))
}

// contain calls a handler, and turns its panic into an error.
func (c *coordinator) contain(handler func() (any, error)) (reply any, err error) {
	if p := parallel.Catch(func() { reply, err = handler() }); p != nil {
		if l := c.leader.Load(); l != nil && l.migration == nil { // the call may have opened a job, and not started it
			l.detach(func() {
				l.restores.StartOrphans()
				l.host.Read(l.backups.Start)
			})
		}
		return nil, status.Error(codes.Internal, c.reportPanic(p))
	}
	return reply, err
}

// containedCalls registers services whose calls go through [coordinator.contain].
type containedCalls struct {
	server grpc.ServiceRegistrar
	c      *coordinator
}

// RegisterService implements grpc.ServiceRegistrar.
func (cc containedCalls) RegisterService(desc *grpc.ServiceDesc, impl any) {
	wrapped := *desc
	wrapped.Methods, wrapped.Streams = slices.Clone(desc.Methods), slices.Clone(desc.Streams)
	for i, method := range desc.Methods {
		wrapped.Methods[i].Handler = func(srv any, ctx context.Context, decode func(any) error, guard grpc.UnaryServerInterceptor) (any, error) {
			return cc.c.contain(func() (any, error) { return method.Handler(srv, ctx, decode, guard) })
		}
	}
	for i, stream := range desc.Streams {
		wrapped.Streams[i].Handler = func(srv any, s grpc.ServerStream) error {
			_, err := cc.c.contain(func() (any, error) { return nil, stream.Handler(srv, s) })
			return err
		}
	}
	cc.server.RegisterService(&wrapped, impl)
}

// spawn starts a task of the leader's own, which returns once the leadership has ended. The next waits for it.
func (l *leader) spawn(task func()) {
	l.tasks.Go(func() { l.resignOnPanic(parallel.Catch(task)) })
}

// detach is spawn for a task for which nobody waits.
func (l *leader) detach(task func()) { parallel.Go(task, l.resignOnPanic) }

// resignOnPanic ends the leadership unless p is nil.
func (l *leader) resignOnPanic(p *parallel.Panic) {
	if p != nil {
		jobs.LogPanic(l.Log, p)
		l.resign()
	}
}

// supervise implements [jobs.Leader].
func (l *leader) supervise(job uint64, task func()) {
	for {
		if last := l.panics.recent(job); last.count > 0 {
			parallel.Sleep(l.ctx, time.Until(last.at.Add(panicBackoff.After(last.count-1))))
		}
		p := parallel.Catch(task)
		if p == nil {
			return
		}
		l.panics.note(job, l.reportPanic(p))
		if l.ctx.Err() != nil {
			return
		}
	}
}

// jobPanics has the last panic of each job. It outlasts a leadership, or a job whose panic ends each would never rest.
type jobPanics struct{ last sync.Map }

type jobPanic struct {
	reason string
	at     time.Time
	count  int // of those in a row
}

func (j *jobPanics) note(job uint64, reason string) {
	j.last.Store(job, jobPanic{reason, time.Now(), j.recent(job).count + 1})
}

// recent returns the panic that has paused a job, or the zero value.
func (j *jobPanics) recent(job uint64) jobPanic {
	if p, found := j.last.Load(job); found && time.Since(p.(jobPanic).at) < panicShown {
		return p.(jobPanic)
	}
	return jobPanic{}
}
