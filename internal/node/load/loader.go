package load

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/base/limits"
	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/pace"
	"github.com/longshore-db/longshore/internal/pace/budget"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/storage/engine"
	"github.com/longshore-db/longshore/internal/storage/objstore"
	"github.com/longshore-db/longshore/internal/storage/repository"
)

// ErrNotLoaded means that the node does not hold a replica's content.
var ErrNotLoaded = errors.New("the replica is not loaded on this node")

// Config connects a Loader to its node. Address and Report are called with the Loader locked, so
// they must not block or call it.
type Config struct {
	Node    string
	Engine  *engine.Engine
	Control pb.ControlClient
	// Link is the budget of the node's network link, or nil for one that no client shares. The disk's is the engine's.
	Link *budget.Link
	// Dial opens connections to stores.
	Dial func(ctx context.Context, network, addr string) (net.Conn, error)
	// Peers reaches other nodes, at the address that Address gives ("" if unknown).
	Peers   *http.Client
	Address func(node string) string
	// Report receives a replica's state, in order, after each Want and each change.
	Report func(*pb.ReplicaReport)
	Log    *slog.Logger

	// Tests replace peerGrace and objstore.Open with these.
	grace time.Duration
	open  func(ctx context.Context, url string, o objstore.Options) (objstore.Store, error)
}

// Loader loads a node's replicas. It is safe for concurrent use. Only New, Close and Probe block.
type Loader struct {
	Config
	ctx     context.Context // ends at Close
	cancel  context.CancelFunc
	running sync.WaitGroup
	wake    parallel.Signal
	reading slots // read-backs and inspections, which are bound by CPU
	tidying slots

	repairBytes atomic.Int64 // as in a JobReport
	// partsReadBack counts the key ranges that read-backs have summed.
	partsReadBack atomic.Int64
	contention    limits.Contention

	longReadBack   int64 // bytes, for all the cores
	maxConnections int   // to stores

	mu        sync.Mutex
	replicas  map[uint64]*replica // by shard; dropped ones are gone from here at once
	jobs      map[uint64]*job
	snapshots int                   // that are arriving, and that second passes yield to
	late      map[uint64][]*replica // by job: those of sealed shards, in loading order
	requests  map[*request]struct{}
	// behind counts the downloads that are complete and wait for the disk or the CPU, and those of them
	// that are in a long read-back.
	behind struct{ shards, bytes, long int64 }
	unread int64 // bytes that are being read back, or wait to be

	window      pace.Window
	slack       bool    // the window has had room since the last tick
	inflow      float64 // recent bytes a second, from stores and peers
	storeInflow float64 // those from stores
	spare       spare

	alarm                     *time.Timer
	alarmAt, ticked, reported time.Time
}

// New starts a Loader with the replicas that were loaded before a restart. Call it after the node's
// groups have claimed their leases, and before the engine's sweep.
func New(config Config) (*Loader, error) {
	config.Link = cmp.Or(config.Link, new(budget.Link))
	config.grace = cmp.Or(config.grace, peerGrace)
	if config.open == nil {
		config.open = objstore.Open
	}
	l := &Loader{
		Config:   config,
		wake:     parallel.NewSignal(),
		reading:  make(slots, readers(limits.Cores())),
		alarm:    time.NewTimer(0),
		tidying:  make(slots, 16),
		replicas: map[uint64]*replica{},
		jobs:     map[uint64]*job{},
		requests: map[*request]struct{}{},
		late:     map[uint64][]*replica{},

		maxConnections: max(limits.Descriptors()/descriptorShare, 1),
		longReadBack:   longReadBack * int64(limits.Cores()),
	}
	if err := l.reclaim(); err != nil {
		return nil, fmt.Errorf("find the loaded replicas: %w", err)
	}
	l.ctx, l.cancel = context.WithCancel(context.Background())
	l.job(noJob).order = &pb.JobOrder{}
	l.running.Go(l.run)
	return l, nil
}

// Close stops all work. Loaded replicas stay on disk.
func (l *Loader) Close() {
	l.mu.Lock()
	l.cancel()
	l.mu.Unlock()
	l.running.Wait()
	l.mu.Lock()
	replicas, jobs := l.replicas, l.jobs
	l.replicas, l.jobs = map[uint64]*replica{}, map[uint64]*job{}
	l.mu.Unlock()
	for _, r := range replicas {
		l.discard(r)
	}
	for _, j := range jobs {
		j.closeStores()
	}
}

// Want orders the replica with the given id of a shard that is not sealed. It replaces any other
// replica of that shard, and is always answered with a report. The Loader keeps the record.
func (l *Loader) Want(shard *pb.Shard, id uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.want(shard, id)
}

func (l *Loader) want(shard *pb.Shard, id uint64) {
	r := l.replicas[shard.Id]
	if r != nil && (r.id != id || shard.State == pb.Shard_DAMAGED) {
		l.drop(r)
		r = nil
	}
	if shard.State == pb.Shard_DAMAGED {
		l.Report(&pb.ReplicaReport{Shard: shard.Id, Replica: id, Epoch: shard.GetContent().GetEpoch()})
		return
	}
	if r == nil {
		r = &replica{shardID: shard.Id, id: id}
		l.replicas[shard.Id] = r
	}
	if r.taken {
		return
	}
	if r.shard != nil && r.epoch() != shard.GetContent().GetEpoch() {
		r.damage, r.failedChecks = nil, 0
		r.interrupt()
	}
	if r.sealed() && len(shard.Fences) > len(r.shard.Fences) && r.download != nil && len(r.download.stuck) > 0 {
		r.interrupt() // the file that it waits for may be a dropped table's
	}
	r.job = l.job(shard.Job)
	r.job.oneCopy = r.job.oneCopy || shard.CountLate() > 1
	r.job.unsorted = r.job.unsorted || r.shard != nil && r.order() != shard.LoadOrderOf(shard.Member(id), r.job.onePass)
	l.unlistLate(r)
	r.shard = shard
	if l.listLate(r); !r.ordered() || r.sparesBackup() {
		r.interrupt()
	}
	l.reconcile(r)
	l.report(r)
}

// Drop deletes a shard's replica in the background; its span stays claimed for a moment. After
// Take, it only deletes the Loader's record.
func (l *Loader) Drop(shard uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if r := l.replicas[shard]; r != nil {
		l.drop(r)
	}
}

func (l *Loader) drop(r *replica) {
	delete(l.replicas, r.shardID)
	l.unlistLate(r)
	r.dropped = true
	r.interrupt()
	l.reconcile(r)
}

// Take hands over the lease of a replica that is loaded at the given epoch, or fails with
// ErrNotLoaded. The Loader never changes that span again. The caller writes its own record of the
// lease to the log DB and then calls Drop, so that a crash leaves at least one of the two records.
func (l *Loader) Take(shard, id, epoch uint64) (*engine.Lease, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	r := l.replicas[shard]
	if r == nil || r.id != id || !r.loaded() || r.record.Epoch != epoch {
		return nil, fmt.Errorf("shard %d at epoch %d: %w", shard, epoch, ErrNotLoaded)
	}
	r.taken = true
	r.interrupt()
	l.reconcile(r)
	return r.lease, nil
}

// Shards lists the shards that have a replica here, loaded or not.
func (l *Loader) Shards() []uint64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.Sorted(maps.Keys(l.replicas))
}

// Corrupt tells the Loader that the engine could not read part of span. Any replica there that has
// not been taken is checked and loaded again.
func (l *Loader) Corrupt(span keys.Span) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, r := range l.replicas {
		if r.lease != nil && !r.taken && !r.suspect && r.span.Overlaps(span) {
			r.suspect = true
			l.reconcile(r)
			l.report(r)
		}
	}
}

// Probe checks that this node can read a backup, and sees the same one as the coordinator.
func (l *Loader) Probe(ctx context.Context, probe *pb.Probe) *pb.ProbeResult {
	result := &pb.ProbeResult{Id: probe.Id}
	if err := l.probe(ctx, probe); err != nil {
		result.Error = err.Error()
	}
	return result
}

func (l *Loader) probe(ctx context.Context, probe *pb.Probe) error {
	store, err := l.open(ctx, probe.Url, objstore.Options{Dial: l.Dial})
	if err != nil {
		return err
	}
	defer func() { _ = store.Close() }()
	digest, err := backup.ReadDigest(ctx, repository.Held(objstore.Retrying(store), probe.Point))
	if err != nil {
		return err
	}
	if !bytes.Equal(digest, probe.Digest) {
		return fmt.Errorf("%s is a different backup here than on the coordinator; give every process the same store or mount", probe.Url)
	}
	return nil
}

// slots bounds how many goroutines do something at once.
type slots chan struct{}

func (s slots) do(ctx context.Context, f func() error) error {
	select {
	case s <- struct{}{}:
		defer func() { <-s }()
		return f()
	case <-ctx.Done():
		return ctx.Err()
	}
}
