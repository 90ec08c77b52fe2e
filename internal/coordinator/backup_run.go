package coordinator

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/longshore-db/longshore/internal/coordinator/backupjob"
	"github.com/longshore-db/longshore/internal/coordinator/catalog"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/storage/objstore"
)

// quietFailures is how many failures in a row do not yet show the job as paused.
const quietFailures = 2

// backupRun is the leader's part in a backup. It takes one step after another,
// each chosen by the job's record alone, so a new leader just carries on.
type backupRun struct {
	*leader
	record *pb.JobRecord   // the catalog's own; guarded by mu
	notes  backupjob.Notes // guarded by mu
	// holders is nil until the nodes that hold the job's snapshot are known. Guarded by mu.
	holders *backupjob.Holders

	job       *pb.JobRecord   // a copy, from the start of the step
	work      *copying        // of the present cut, if it is known
	standing  *standing       // nil unless the job adds one point after another
	notBefore int64           // the earliest time, in Unix milliseconds, that the next point may have
	slow      map[string]bool // the nodes that were slow in the last try at a cut

	// active is set whenever the store answers the run, or a node reports that its copy gets on.
	active atomic.Bool
	late   atomic.Pointer[lateRequests] // may be nil
}

// fatal marks an error that ends the job.
type fatal struct{ error }

// startBackups gives a run to each backup that has work and no run. The caller holds the lock.
func (l *leader) startBackups() {
	for _, job := range l.view.Backups() {
		if l.backups[job.Number] == nil && l.ctx.Err() == nil {
			r := &backupRun{leader: l, record: job}
			if job.Backup.Standing != nil {
				r.standing = &standing{}
			}
			l.backups[job.Number] = r
			l.tasks.Go(r.run)
		}
	}
}

// inheritBackups is startBackups for a new leader.
func (l *leader) inheritBackups() {
	l.startBackups()
	for _, r := range l.backups {
		r.expectLate(r.record.Backup)
	}
}

func (r *backupRun) run() {
	defer r.endWork()
	defer r.forgetPoints()
	for failures := 0; r.refresh(); {
		err := r.step()
		if f, ok := errors.AsType[fatal](err); ok {
			r.Log.Warn("a backup, or its point, has failed", "job", r.job.Id, "error", f)
			r.forgetPoints()
			err = r.advance(&pb.StepBackup{Step: &pb.StepBackup_Fail{Fail: sendable(f.Error())}})
		}
		if err == nil || r.ctx.Err() != nil || r.overruled() {
			failures = 0
			r.note(func(n *backupjob.Notes) { n.Trouble, n.Bottleneck = "", "" })
			continue
		}
		failures++
		rest, again := backupjob.Retry(r.job, failures, time.Now())
		if !again && r.advance(&pb.StepBackup{Step: &pb.StepBackup_Leave{Leave: sendable(err.Error())}}) == nil {
			r.Log.Warn("a backup's objects cannot be deleted, and are left", "job", r.job.Id, "error", err)
			continue
		}
		r.Log.Info("a backup's step will be tried again", "job", r.job.Id, "error", err)
		r.note(func(n *backupjob.Notes) {
			if n.Bottleneck = err.Error(); failures > quietFailures || !errors.Is(err, errNoCut) {
				n.Trouble, n.Bottleneck = err.Error(), ""
			}
		})
		r.rest(rest)
	}
}

// refresh copies the record and reports whether there is work, or else ends the run.
func (r *backupRun) refresh() bool {
	defer r.lock()()
	r.job = proto.CloneOf(r.record)
	if r.ctx.Err() == nil && slices.Contains(r.view.Backups(), r.record) {
		return true
	}
	delete(r.backups, r.job.Number)
	return false
}

// overruled reports whether the job has been cancelled or resumed since the step began.
func (r *backupRun) overruled() bool {
	defer r.rlock()()
	return r.record.State != r.job.State
}

func (r *backupRun) rest(d time.Duration) {
	ctx, cancel := context.WithTimeout(r.ctx, d)
	defer cancel()
	_ = r.await(ctx, func() bool { return r.record.State != r.job.State || r.record.Held != r.job.Held })
}

func (r *backupRun) note(change func(*backupjob.Notes)) {
	defer r.lock()()
	change(&r.notes)
}

func (r *backupRun) step() error {
	state, b := r.job.State, r.job.Backup
	if err := cmp.Or(r.checkKey(), r.checkMayWrite(r.job)); err != nil && state == pb.JobRecord_RUNNING {
		return err
	}
	ctx, cancel := context.WithCancel(r.ctx)
	ctx = objstore.OnUnanswered(ctx, func(name string) {
		if !strings.HasPrefix(name, "pages/") { // a prune deletes those whenever they arrive
			r.expectLate(b)
		}
	})
	ctx = objstore.OnProgress(ctx, func() { r.active.Store(true) })
	var watching sync.WaitGroup
	defer watching.Wait()
	defer cancel()
	watching.Go(func() {
		_ = r.await(ctx, func() bool { return r.record.State != state })
		cancel()
	})
	if b.Phase != pb.BackupRecord_COPYING {
		r.endWork()
	}
	if wait := untilDue(r.job); wait > 0 {
		r.rest(wait)
		return nil
	}
	return r.withJobStore(ctx, func(store objstore.RetryingStore) error {
		switch {
		case catalog.NeedsCleanup(r.job):
			return r.sweep(ctx, store)
		case b.Phase == pb.BackupRecord_COMMITTING:
			return r.commit(ctx, store)
		case b.Phase == pb.BackupRecord_COPYING:
			return r.copy(ctx, store)
		}
		return r.begin(ctx, store)
	})
}

// begin starts an attempt, unless the job is paused.
func (r *backupRun) begin(ctx context.Context, store objstore.RetryingStore) error {
	if r.job.Held {
		r.rest(time.Hour)
		return nil
	}
	parent, err := r.prepareAttempt(ctx, store)
	if err != nil {
		return err
	}
	return r.cut(ctx, parent)
}

func fatalIf(err, target error) error {
	if errors.Is(err, target) {
		return fatal{err}
	}
	return err
}

// advance commits a step of the attempt that the run knows.
func (r *backupRun) advance(step *pb.StepBackup) error {
	step.Job, step.Attempt = r.job.Number, r.job.Backup.Attempt
	return r.propose(&pb.Command{Kind: &pb.Command_StepBackup{StepBackup: step}})
}

// askNodes calls ask for every live node at once, and returns the cluster's nodes that are away or did not answer.
func (r *backupRun) askNodes(ctx context.Context, ask func(ctx context.Context, name string, node pb.BackupsClient) error) (silent []string, err error) {
	if err := r.informed(ctx); err != nil {
		return nil, err
	}
	unlock := r.rlock()
	live, silent := slices.Sorted(maps.Keys(r.sessions)), r.view.Absent()
	// A node that is only failing may well answer.
	silent = slices.DeleteFunc(silent, func(name string) bool { return r.sessions[name] != nil && r.view.Away(name) <= 0 })
	unlock()
	errs := make([]error, len(live))
	var calls sync.WaitGroup
	for i, name := range live {
		calls.Go(func() {
			ctx, node, cancel := r.reach(ctx, name)
			defer cancel()
			errs[i] = ask(ctx, name, node)
		})
	}
	calls.Wait()
	for i, name := range live {
		if errs[i] != nil {
			silent = append(silent, name)
		}
	}
	return silent, ctx.Err()
}

// reach returns a node's service, and a context that ends if the node falls silent.
func (r *backupRun) reach(ctx context.Context, name string) (context.Context, pb.BackupsClient, context.CancelFunc) {
	unlock := r.rlock()
	address := r.view.Node(name).Address
	unlock()
	ctx, cancel := r.pool.Watch(ctx, address)
	return ctx, pb.NewBackupsClient(r.pool.Conn(address)), cancel
}

// words returns what a node said, without gRPC's framing.
func words(err error) string { return status.Convert(err).Message() }
