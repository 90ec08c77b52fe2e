package workload

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/lab/chaos/history"
)

// These steer the restore of RestoreLate through the time in which its open tables have late replicas.

// passesTime is how long that restore is paced to take for both passes, which leaves time to pause it between them.
const passesTime = 9 * time.Second

// PauseBetweenPasses starts the restore with fewer than three ready copies, and pauses it once most of its tables are open.
// Clients then write to every shard of those.
func (w *Workload) PauseBetweenPasses(ctx context.Context, readyCopies uint32) error {
	ctx, cancel := context.WithTimeout(ctx, jobTime)
	defer cancel()
	r := w.late.request
	r.ReadyCopies, r.Source = readyCopies, api.Source_SOURCE_STORE // replicas that share downloads load in one pass
	r.RateLimit = int64(3 * float64(w.config.LateBytes) / passesTime.Seconds())
	if err := w.submit(ctx, w.late); err != nil {
		return err
	}
	err := w.awaitLateJob(ctx, "most tables are open", func(job *api.Job) bool { return 3*job.TablesDone >= 2*job.Tables })
	err = cmp.Or(err, w.control(ctx, w.late, api.ControlJobRequest_ACTION_PAUSE), w.control(ctx, w.late, api.ControlJobRequest_ACTION_LIMIT))
	if err = cmp.Or(err, w.awaitLateJob(ctx, "some replica is late", func(job *api.Job) bool { return job.LateReplicas > 0 })); err != nil {
		return err
	}
	w.list(ctx)
	return w.WriteLate(ctx)
}

// WriteLate fails unless every shard of the restore's open tables takes a write within restartTime, if its table takes any.
func (w *Workload) WriteLate(ctx context.Context) error {
	probes := probesOf(slices.DeleteFunc(slices.Clone(w.late.tables), func(t *table) bool { return !t.reported.Load() || t.readOnly }))
	for i := range probes {
		probes[i].write = true
	}
	return w.answerAll(ctx, probes, restartTime)
}

// ResumeLate lets the restore go on, at the pace at which it began.
func (w *Workload) ResumeLate(ctx context.Context) error {
	return cmp.Or(w.controlAtRate(ctx, w.late, api.ControlJobRequest_ACTION_LIMIT, w.late.request.RateLimit), w.control(ctx, w.late, api.ControlJobRequest_ACTION_RESUME))
}

// CancelLate cancels the restore.
func (w *Workload) CancelLate(ctx context.Context) error {
	e := history.Event{Op: history.Cancel, Call: w.record.Now(), Job: w.late.request.Id}
	err := w.control(ctx, w.late, api.ControlJobRequest_ACTION_CANCEL)
	w.record.Add(e)
	return cmp.Or(err, w.await(ctx, e.Job, "cancelled", "succeeded"))
}

// AwaitCopies fails unless the restore has no late replica left within jobTime.
func (w *Workload) AwaitCopies(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, jobTime)
	defer cancel()
	return w.awaitLateJob(ctx, "no replica is late", func(job *api.Job) bool { return job.LateReplicas == 0 })
}

// FinishLate fails unless the restore succeeds within jobTime, and every table then serves.
func (w *Workload) FinishLate(ctx context.Context) error {
	restoring, stop := context.WithTimeout(ctx, jobTime)
	defer stop()
	if err := w.awaitLate(restoring); err != nil {
		return err
	}
	return w.Serve(ctx)
}

func (w *Workload) awaitLateJob(ctx context.Context, what string, done func(*api.Job) bool) error {
	var last *api.Job
	for parallel.Sleep(ctx, 50*time.Millisecond) {
		if job, err := w.Admin.GetJob(ctx, &api.GetJobRequest{Id: w.late.request.Id}); err == nil {
			if last = job; done(job) {
				return nil
			}
		}
	}
	return fmt.Errorf("waiting until %s: the job is %s, with %d tables done and %d late replicas: %s",
		what, last.GetState(), last.GetTablesDone(), last.GetLateReplicas(), last.GetReason())
}

// Quiesce stops the clients, and returns once every replica has all of their writes.
func (w *Workload) Quiesce(ctx context.Context) error {
	w.StopClients()
	parallel.Sleep(ctx, longTimeout) // a write that its client gave up on may still be on its way
	return w.verify(ctx)
}

// RecoverShards does as `recover --shard all` until every table serves.
func (w *Workload) RecoverShards(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	done := make(chan struct{})
	go func() {
		defer close(done)
		for parallel.Sleep(ctx, time.Second) {
			reply, err := w.Admin.Recover(ctx, &api.RecoverRequest{AllShards: true})
			w.record.Addf(history.Note, "recover shards %v: %v", reply.GetShards(), err)
		}
	}()
	defer func() { cancel(); <-done }()
	return w.ServeAfterRestarts(ctx)
}
