package load

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/storage/engine"
)

// replica is one shard's load. Orders say what it should be, and at most one worker at a time
// makes it so.
//
// Invariants:
//  1. While record is set, lease holds exactly what it describes, durably, and is not changed.
//  2. The record on disk is deleted, durably, before the lease's content changes.
//  3. Once taken, the lease is never changed or released here.
type replica struct {
	shardID, id uint64

	// Orders.
	shard   *pb.Shard // nil after a restart, until Want
	job     *job      // nil as long as shard is
	dropped bool
	taken   bool
	suspect bool // the engine failed to read the lease
	// needed says that a peer which cannot read the store wants the files of this loaded replica. After a
	// restart they are only in the engine, so they are downloaded once more for that peer.
	needed bool
	// givenUp says that the backup has not supplied this late replica.
	givenUp bool
	// demanded says that a client waits for it, and hurried that its log is long.
	demanded, hurried bool
	// flaw is the damage in the backup that last kept it from giving its shard any data, and flawed when that was.
	flaw   string
	flawed time.Time

	// What exists. The worker changes these with the Loader locked, and reads them without.
	download *download
	lease    *engine.Lease
	span     keys.Span // of the lease
	record   *record

	claim *claim
	key   []byte // see fingerprintKey

	damage []*pb.Damage // at the ordered epoch
	// failedChecks counts failures to attach or read back at this epoch. With any, the files are
	// inspected and this replica reads back too.
	failedChecks int
	failures     streak

	stop     context.CancelFunc // set while a worker runs
	queue    *job               // the job in whose queue the replica is
	reported int64              // the bytes fetched, as last reported
	arrived  int64              // the bytes of the snapshot that is filling it
}

func (r *replica) epoch() uint64 { return r.shard.GetContent().GetEpoch() }
func (r *replica) order() pb.LoadOrder {
	member := r.shard.Member(r.id)
	if r.hurried {
		member = &pb.Replica{Late: member.GetLate(), Urgency: r.urgency()}
	}
	order := r.shard.LoadOrderOf(member, r.job != nil && r.job.onePass)
	if r.demanded && r.urgency() == pb.Urgency_URGENCY_NOW {
		order.Rank = math.MaxUint32
	}
	return order
}
func (r *replica) leads() bool { return r.shard.Leader == r.id }

// position returns the replica's position among its shard's, counted from the planned leader's.
func (r *replica) position() int {
	index := func(id uint64) int {
		return slices.IndexFunc(r.shard.Replicas, func(member *pb.Replica) bool { return member.Id == id })
	}
	return (index(r.id) - index(r.shard.Leader) + len(r.shard.Replicas)) % len(r.shard.Replicas)
}

// loaded reports whether the replica holds what was last ordered.
func (r *replica) loaded() bool {
	return r.record != nil && !r.suspect && (r.shard == nil || r.record.Epoch == r.epoch())
}

// ordered reports whether the replica's job is to load it now. No pause holds up a shard that has no data to serve.
func (r *replica) ordered() bool {
	return r.job != nil && r.job.order != nil && (!r.job.order.Paused || r.urgency() == pb.Urgency_URGENCY_NOW)
}

// active reports whether the replica may be worked on.
func (r *replica) active() bool {
	return !r.dropped && !r.taken && r.ordered() && !r.sparesBackup()
}

// readsBack reports whether an active replica should read its content back.
func (r *replica) readsBack() bool {
	order := r.job.order
	if order.GetPolicy().GetVerifyAtEnd() && !order.ReadBack {
		return r.failedChecks > 0
	}
	return r.failedChecks > 0 || r.checks() || order.GetPolicy().GetVerifyEveryReplica()
}

// pending reports whether the replica has loading left to do.
func (r *replica) pending() bool {
	return r.active() && r.damage == nil && (!r.loaded() || r.needed || r.readsBack() && r.record.ReadBack == nil)
}

// staleLease reports whether the lease holds something that is not wanted.
func (r *replica) staleLease() bool {
	return r.lease != nil && (r.dropped || !r.taken && !r.loaded())
}

// staleDownload reports whether the pack is of no more use. One with damage waits for the next epoch.
func (r *replica) staleDownload() bool {
	return r.download != nil && (r.dropped || r.taken || !r.active() && !r.loaded())
}

// interrupt ends the worker, if there is one. The replica is reconciled again when it has ended.
func (r *replica) interrupt() {
	if r.stop != nil {
		r.stop()
	}
}

// reconcile brings a replica's place in the queue up to date, and starts any tidying that it needs.
func (l *Loader) reconcile(r *replica) {
	if r.queue != nil && (r.queue != r.job || !r.pending()) {
		i := slices.Index(r.queue.queue, r)
		r.queue.retrying = slices.DeleteFunc(r.queue.retrying, func(o *replica) bool { return o == r })
		r.queue.queue, r.queue = deleteNearFront(r.queue.queue, i), nil
		r.failures = streak{}
	}
	if r.queue == nil && r.pending() {
		r.queue = r.job
		r.job.queue = insert(r.job.queue, r, compareReplicas)
	}
	if r.stop == nil && (r.staleLease() || r.staleDownload()) {
		l.work(r, func(context.Context) { l.tidy(r) })
	}
	l.poke()
}

// work runs f as the replica's worker, and returns its context.
func (l *Loader) work(r *replica, f func(context.Context)) context.Context {
	ctx, stop := context.WithCancel(l.ctx)
	r.stop = stop
	l.spawn(func() {
		f(ctx)
		stop()
		l.locked(func() {
			r.stop = nil
			l.reconcile(r)
		})
	})
	return ctx
}

// spawn runs f in the background, unless the Loader is closing. The Loader is locked.
func (l *Loader) spawn(f func()) {
	if l.ctx.Err() == nil {
		l.running.Go(func() { parallel.GrowStack(); f() })
	}
}

func (l *Loader) locked(f func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	f()
}

func (l *Loader) report(r *replica) {
	if r.shard == nil || r.dropped || r.taken {
		return
	}
	report := &pb.ReplicaReport{Shard: r.shardID, Replica: r.id, Epoch: r.epoch(), Damage: r.damage, DamagedUrls: r.job.damagedURLs()}
	report.OnePass = r.job.onePass && r.shard.Member(r.id).GetLate()
	switch {
	case r.loaded():
		report.State, report.Fetched, report.Digest = pb.ReplicaReport_LOADED, r.record.Stored, r.record.Digest
		report.RewrittenBytes = r.record.Rewritten
		if t := r.record.ReadBack; t != nil {
			report.ReadBack = pb.TotalsOf(*t)
		}
	case r.download != nil:
		report.Fetched = r.download.fetched.Load()
	}
	report.Fetched = max(report.Fetched, r.arrived)
	r.reported = report.Fetched
	l.Report(report)
}
