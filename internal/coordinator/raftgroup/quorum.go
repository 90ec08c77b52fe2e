// Package raftgroup runs the coordinators' Raft group, which replicates a State that lives in memory.
//
// # Membership
//
// The group decides its own membership, the roster. Each coordinator stores the newest committed
// roster that it has seen, and greets the others twice a second to swap rosters. One loop then
// brings the local replica into line: see tend.
//
// When every listed coordinator answers that it has no roster, the first one writes a roster that
// names their disks and present runs. That single write founds the group, and the others learn of
// it by greeting. Later, a coordinator without a sound replica (its disk is empty, damaged or
// rolled back) asks the leader for a seat under a new replica id, and is filled by a snapshot.
// One that has lost only its checkpoint may hold the longest log, so it votes until the others can spare it.
// One whose history differs from the leader's, because the others went on from old disks, first preserves its State: see diverged.go.
//
// # Old disks
//
// A stored roster may be out of date. So a reopened replica is given none, and stays silent, until
// everyone on the newest roster known has been greeted or declared gone, or the nodes that witness
// the disk have proven it. Package replication's old-disk rule takes over from there.
//
// # Lost majorities
//
// No change of the roster leaves fewer than two members. A group that has lost its majority is disbanded, and the
// coordinators found a new, empty one: see disband.go. Old or cloned disks can make a second group, so the owner
// must not take leading one as proof that its State is current. Package keptlog gives that proof.
//
// # Twins
//
// A run takes no part while the others see another at work under its name: see twins.go.
package raftgroup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/coordinator/raftgroup/quorumpb"
	"github.com/longshore-db/longshore/internal/process"
	"github.com/longshore-db/longshore/internal/replication"
	"github.com/longshore-db/longshore/internal/storage/engine"
	"github.com/longshore-db/longshore/internal/transport/rpc"
	"github.com/longshore-db/longshore/internal/version"
)

// beat is shorter than the nodes', so that a new leader is there by the time callers give up on a
// silent one. Only a few hosts pay for it.
const beat = 300 * time.Millisecond

// State is what the group replicates.
type State interface {
	Content
	// LastChange identifies the state's latest change, and Includes reports whether the state has
	// one that another copy has identified. Both may be called beside any other method.
	LastChange() []byte
	Includes(change []byte) bool
}

// Content is the part of a State that applies commands and is stored. Its methods are called one at a time.
type Content interface {
	// UseGate is called first, with the process's gate. The state keeps that informed of the cluster's version.
	UseGate(*version.Gate)
	// Apply carries out a command, deterministically. The result goes to the proposer.
	// An error has the effect that it has in replication.Machine.
	Apply(index uint64, command []byte) (any, error)
	// Capture pins the state as it is now. The function that it returns writes that out, at most
	// once and beside later calls.
	Capture() func(io.Writer) error
	// Size is a cheap, low estimate of the bytes that a capture would write.
	Size() int64
	// Rewritten grows, by the measure of Size, with each part of the state that Apply replaces or deletes.
	Rewritten() int64
	// Load replaces the whole state with one that was captured.
	Load(io.Reader) error
	// Preserve durably stores the state outside the group, before it is emptied or replaced by one that may be older.
	// It also gets the log's later commands, of which it may have applied the first by now. It may be called beside the other methods.
	Preserve(ctx context.Context, unapplied []replication.Command) error
}

// Quorum is one coordinator's part in the group. It is safe for concurrent use.
type Quorum struct {
	// Versions is the process's gate. The owner must close the quorum once that has stopped.
	Versions *version.Gate

	log    *slog.Logger
	self   *quorumpb.Seat
	listed []string // the coordinators' addresses in the cluster folder
	state  State
	empty  []byte // a capture of state, from before anything was applied
	pool   *rpc.Pool
	disk   *engine.Disk
	store  *store
	host   *replication.Host
	peers  *peers

	replica atomic.Pointer[replica] // nil if there is none; set only by Open and tend
	changes signal                  // of the roster, the replica or its status
	editing sync.Mutex              // held by a leader that is changing the roster
	working sync.Mutex              // held while Lead's work runs

	absentNodes atomic.Pointer[[]string] // see ShareAbsentNodes
	unfounded   atomic.Pointer[error]    // what the last try at founding a group returned

	ctx     context.Context // ends at Close
	cancel  context.CancelFunc
	workers sync.WaitGroup
	close   func() error
}

// replica is the local member of the Raft group.
type replica struct {
	*replication.Group
	machine *machine
	damage  error       // of its checkpoint, if it was reopened with the log alone
	wanted  atomic.Bool // it has been given a roster in this run

	missed    atomic.Pointer[quorumpb.Progress] // the leader's, as of the last time that the State fell short of it
	preserved uint64                            // the applied index at which its State was last preserved; used only by reconcile
	announced bool                              // the log says that it votes; likewise
}

// Open loads the last checkpoint into state, which must be empty, and starts looking for the
// other coordinators. Call it before server starts serving.
func Open(cfg process.Config, server *rpc.Server, pool *rpc.Pool, state State) (*Quorum, error) {
	disk, err := engine.OpenDisk(engine.Config{FS: cfg.FS, Dir: cfg.Data, Name: cfg.Name, Log: cfg.Log, Abort: cfg.Abort})
	if err != nil {
		return nil, err
	}
	q := &Quorum{log: cfg.Log, listed: cfg.Folder.Coordinators, state: state, pool: pool, disk: disk, peers: newPeers()}
	q.ctx, q.cancel = context.WithCancel(context.Background())
	q.Versions = version.NewGate(disk)
	if disk.Format() == version.Keepers { // the releases before that state no version, so nothing works with them anyway
		q.Versions.NoteOldCluster()
	}
	server.CheckVersions(q.Versions, pool)
	state.UseGate(q.Versions)
	q.close = sync.OnceValue(q.shutDown)
	q.self = &quorumpb.Seat{Name: cfg.Name, Address: cfg.Advertise, Zone: cfg.Zone}
	if err := q.start(cfg, server); err != nil {
		return nil, errors.Join(fmt.Errorf("start the coordinator in %s: %w", cfg.Data, err), q.Close())
	}
	quorumpb.RegisterQuorumServer(server, service{q: q})
	q.workers.Go(q.greetForever)
	q.workers.Go(q.tendForever)
	q.workers.Go(q.scrubForever)
	q.workers.Go(func() { disk.Watch(q.ctx) })
	q.workers.Go(q.testUnresponsiveDisk)
	return q, nil
}

func (q *Quorum) start(cfg process.Config, server *rpc.Server) (err error) {
	if q.store, err = openStore(q.disk.LogDB(), q.disk.Pin(cfg.FS), cfg.Data, q.changes.raise); err != nil {
		return err
	}
	roster := q.store.Roster()
	if seat := withDisk(roster.GetMembers(), q.disk.DiskID()); seat != nil && seat.Name != cfg.Name {
		return fmt.Errorf("the folder belongs to coordinator %q; start it under that name", seat.Name)
	}
	if err := q.disk.TakeName(roster.GetGroup() != 0); err != nil {
		return err
	}
	q.self.Disk = q.disk.DiskID()
	server.SetCluster(q.disk.Identity().Cluster, q.pool)
	var empty bytes.Buffer
	if err := q.state.Capture()(&empty); err != nil {
		return err
	}
	q.empty = empty.Bytes()
	q.host, err = replication.Open(replication.Config{
		Name: cfg.Name, DiskName: replication.CoordinatorDisk + cfg.Name, DB: q.disk.LogDB(), Server: server, Pool: q.pool, Log: cfg.Log, Beat: beat,
		LockID:       q.disk.LockID(),
		Resolve:      q.AddressOf,
		Full:         q.refusesFiles,
		OnTooOld:     q.Versions.Stop,
		OnFailedRead: q.disk.ReadFailed,
		Grows:        func([]byte) bool { return false }, // refuse no command, since freeing space needs one too
		OnChange:     func(*replication.Group) { q.changes.raise() },
	})
	if err != nil {
		return err
	}
	q.self.Incarnation = q.host.Incarnation()
	for _, stored := range q.host.Stored() { // one at most
		m := q.newMachine(stored.Group, stored.Replica)
		damage := m.restore()
		if damage != nil && !errors.Is(damage, engine.ErrDamaged) {
			return damage
		}
		reopen := q.host.Reopen
		if damage != nil {
			q.log.Error("the catalog's checkpoint is damaged, so this coordinator only votes until it has been refilled", "error", damage)
			reopen = q.host.ReopenLogOnly
		}
		group, err := reopen(stored.Group, stored.Replica, m)
		if err != nil {
			return err
		}
		q.replica.Store(&replica{Group: group, machine: m, damage: damage})
	}
	return nil
}

// StepAside hands the leadership over, if this coordinator has it, and takes it no more. It is called before Close.
func (q *Quorum) StepAside(ctx context.Context) { q.host.StepAside(ctx) }

// Close stops the replica and closes the disk. State is not called after it returns.
func (q *Quorum) Close() error { return q.close() }

func (q *Quorum) shutDown() error {
	q.cancel()
	q.workers.Wait()
	if q.host != nil {
		q.host.Close()
	}
	if r := q.replica.Load(); r != nil {
		r.machine.close()
	}
	if q.store != nil {
		q.store.close()
	}
	return q.disk.Close()
}

// Broken is closed if the disk turns out to be corrupt or unreadable while in use. The owner should close
// everything and open it again, which empties a corrupt disk.
func (q *Quorum) Broken() <-chan struct{} { return q.disk.Broken() }

// Propose replicates a command and returns State.Apply's result. It fails as
// replication.Group.Propose does: a *replication.NotLeaderError means that nothing happened, and
// replication.ErrUnknown that the command may yet be applied.
func (q *Quorum) Propose(ctx context.Context, command []byte) (any, error) {
	return q.propose(ctx, stateCommand, command)
}

func (q *Quorum) propose(ctx context.Context, kind byte, body []byte) (any, error) {
	r := q.replica.Load()
	if r == nil {
		return nil, &replication.NotLeaderError{}
	}
	return r.Propose(ctx, append([]byte{kind}, body...))
}

// Read returns once the state holds every command that was acknowledged before the call. Off the
// leader it fails with a *replication.NotLeaderError.
func (q *Quorum) Read(ctx context.Context) error {
	r := q.replica.Load()
	if r == nil {
		return &replication.NotLeaderError{}
	}
	return r.Read(ctx)
}

// Lead calls work each time this coordinator comes to lead, once the state is up to date, and
// cancels work's context when it stops leading. Calls never overlap. Lead returns when ctx ends
// or the quorum closes, and work has returned.
func (q *Quorum) Lead(ctx context.Context, work func(context.Context)) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(q.ctx, cancel)()
	for {
		var current reign
		if q.await(ctx, func() bool { current = q.reign(); return current != reign{} }) != nil {
			return
		}
		leading, depose := context.WithCancel(ctx)
		go func() {
			defer depose()
			_ = q.await(leading, func() bool { return q.reign() != current })
		}()
		for leading.Err() == nil {
			if q.Read(leading) == nil {
				q.working.Lock()
				work(leading)
				q.working.Unlock()
				<-leading.Done()
			}
			parallel.Sleep(leading, retryDelay)
		}
		depose()
	}
}

// reign names one period of leadership. It is zero off the leader.
type reign struct{ replica, term uint64 }

func (q *Quorum) reign() reign {
	if r := q.replica.Load(); r != nil {
		if status := r.Status(); status.Leading {
			return reign{r.Replica(), status.Term}
		}
	}
	return reign{}
}

// status is Stopped if there is no replica, and Running only if the replica has the State.
func (q *Quorum) status() replication.Status {
	r := q.replica.Load()
	if r == nil {
		return replication.Status{Phase: replication.Stopped}
	}
	status := r.Status()
	if status.LogOnly && status.Phase == replication.Running {
		status.Phase, status.Err = replication.Joining, r.damage
	}
	if (status.Diverged || r.stale()) && status.Phase == replication.Running {
		status.Phase = replication.Joining
	}
	return status
}

// Leader returns the address of the coordinator that is thought to lead, or "".
func (q *Quorum) Leader() string {
	switch status := q.status(); {
	case status.Leader.ID != 0:
		return q.AddressOf(status.Leader.Node)
	case status.Phase == replication.Running:
		return "" // it has given up on the leader that last answered a greeting
	default:
		return q.peers.leader()
	}
}

// BytesWritten returns the bytes of commands applied and of checkpoints written since Open.
func (q *Quorum) BytesWritten() int64 { return q.store.written.Load() }

// await returns once done, which is tried after every change, reports true.
func (q *Quorum) await(ctx context.Context, done func() bool) error {
	for ctx.Err() == nil {
		changed := q.changes.next()
		if done() {
			return nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
	return ctx.Err()
}
