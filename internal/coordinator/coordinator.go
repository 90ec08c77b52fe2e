package coordinator

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/coordinator/catalog"
	"github.com/longshore-db/longshore/internal/coordinator/health"
	"github.com/longshore-db/longshore/internal/coordinator/jobs"
	"github.com/longshore-db/longshore/internal/coordinator/keptlog"
	"github.com/longshore-db/longshore/internal/coordinator/raftgroup"
	"github.com/longshore-db/longshore/internal/keeper"
	"github.com/longshore-db/longshore/internal/keeper/keeperpb"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/process"
	"github.com/longshore-db/longshore/internal/replication"
	"github.com/longshore-db/longshore/internal/transport/access"
	"github.com/longshore-db/longshore/internal/transport/directory"
	"github.com/longshore-db/longshore/internal/transport/rpc"
	"github.com/longshore-db/longshore/internal/version"
)

type coordinator struct {
	api.UnimplementedAdminServer
	api.UnimplementedDirectoryServer
	pb.UnimplementedControlServer

	process.Config
	server  *rpc.Server
	pool    *rpc.Pool
	quorum  *raftgroup.Quorum
	leader  atomic.Pointer[leader] // nil unless this process leads
	stalled atomic.Pointer[string] // why none does, if that is known

	opened   chan struct{} // closed once quorum, kept and copies are set
	kept     *keptlog.Log
	copies   *keeper.Store // of the catalog's log, on this disk
	contacts *contacts
	large    atomic.Bool // see isLarge
	searched time.Time   // see lookFurther
	// obstacle is why the last try to lead the catalog failed, if an operator may have to act.
	obstacle      atomic.Pointer[string]
	recovery      atomic.Pointer[recovery]
	resignAttempt atomic.Pointer[context.CancelFunc] // ends the present try to lead, or the leading that came of it

	versions    *version.Gate
	hadKey      bool                    // this run or an earlier one on this disk has had a backup key
	shutOut     func([]*api.Revocation) // adds to the names that this process refuses
	revoked     func() access.Revoked   // returns them
	revocations *process.Revocations

	tables  *directory.Server
	lister  lister
	readers chan struct{} // holds a token for each client's call that has or awaits the lock

	mu      sync.RWMutex
	catalog *catalog.Catalog
	applied chan struct{}   // closed and replaced whenever the catalog changes
	standby *health.Standby // nil while this process leads

	standbyBegun parallel.Signal
	panics       jobPanics
}

// Run serves as a coordinator until ctx ends. If its disk is corrupt, it starts again with an empty
// one and copies the catalog from the others.
func Run(ctx context.Context, config process.Config) error { return process.Run(ctx, config, serve) }

func serve(ctx context.Context, config process.Config) (err error) {
	c := &coordinator{
		Config: config, pool: rpc.NewPool(config.Folder, config.Dial),
		catalog: catalog.New(), applied: make(chan struct{}), opened: make(chan struct{}), contacts: newContacts(),
	}
	c.tables, c.readers = directory.ForLeader(c.fetchListing), make(chan struct{}, maxReaders)
	c.standbyBegun = parallel.NewSignal()
	c.standBy()
	defer c.pool.Close()
	server := rpc.NewServer(config.Folder, config.Log)
	c.server = server
	server.Introduce(rpc.Member{Name: config.Name, Address: config.Advertise, Coordinator: true, BackupKey: config.BackupKey.ID()}, c.pool)
	server.SetURLCheck(jobs.NormalizeURL)
	revocations := process.NewRevocations(server, c.pool)
	c.revocations, c.shutOut, c.revoked = revocations, revocations.Add, server.Revoked
	state := keptlog.NewState(c)
	if c.quorum, err = raftgroup.Open(config, server, c.pool, state); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, c.quorum.Close()) }()
	c.FS = c.quorum.Disk().Pin(c.FS)
	// The catalog has the list too, but its log is not replayed until the other coordinators answer.
	if c.hadKey, err = markKey(c.quorum.Disk().LogDB(), config.BackupKey != nil); err != nil {
		return err
	}
	revocations.Join(c.quorum.Disk().Identity().Cluster)
	if err = revocations.Load(c.quorum.Disk().LogDB()); err != nil {
		return err
	}
	if c.copies, err = keeper.Open(c.quorum.Disk()); err != nil {
		return err
	}
	defer c.copies.Close() // a leader waits only for a quorum, so its calls to its own keeper can outlast it
	c.copies.Versions, c.copies.SetAside = c.versions, c.quorum.Disk().HasSetAsideData()
	c.copies.Run = &keeperpb.Run{Id: c.quorum.Self().Incarnation, Lock: c.quorum.Disk().LockID()}
	keeper.Register(server, c.copies)
	c.kept = &keptlog.Log{State: state, Raft: c.quorum, Reach: c.reach, Excuses: c.contacts.excuse, Outdated: c.checkNotOutdated, Stranger: c.isStranger}
	c.kept.Large = c.large.Load
	c.kept.Self = &keeperpb.Leader{Name: config.Name, Address: config.Advertise, Run: c.quorum.Self().Incarnation}
	close(c.opened)
	c.bind()
	contained := containedCalls{server, c}
	calls := &leaderCalls{server: contained, c: c}
	defer calls.handlers.Wait()
	api.RegisterAdminServer(calls, c)
	api.RegisterDirectoryServer(contained, c)
	pb.RegisterControlServer(calls, c)
	pb.RegisterTableFeedServer(contained, c.tables.Feed())
	server.Metrics().MustRegister(collector{c})
	defer config.Health.Attach(c.quorum.Ready)()

	asked := ctx.Done()
	ctx, stop := context.WithCancel(context.WithoutCancel(ctx))
	var tasks sync.WaitGroup
	tasks.Go(func() {
		defer stop()
		err = server.Serve(config.Listener)
	})
	tasks.Go(func() { c.quorum.Lead(ctx, c.lead) })
	tasks.Go(func() { c.completeStandbys(ctx) })
	tasks.Go(func() { c.tables.Run(ctx) })
	tasks.Go(func() { c.explainStalls(ctx) })
	tasks.Go(func() { c.offerWitnesses(ctx) })
	tasks.Go(func() { c.keepCustody(ctx) })
	tasks.Go(func() { revocations.Keep(ctx, c.quorum.Disk().LogDB(), func() bool { return false }) })
	// Revocations also come with the catalog's log, but not while this disk is stuck.
	tasks.Go(func() { revocations.Poll(ctx, c.otherCoordinators, func() bool { return false }) })
	tasks.Go(func() { config.StepAsideOnceExpired(ctx, c.quorum.StepAside) })
	var broken error
	select {
	case <-asked:
		config.BeforeStop(c.quorum.StepAside, nil)
	case <-ctx.Done():
	case <-c.quorum.Versions.Stopped():
		broken = c.quorum.Versions.Err()
	case <-c.quorum.Broken():
		broken = process.ErrLogCorrupt
	case <-c.quorum.Superseded():
		broken = fmt.Errorf("%w: %w", process.ErrDismissed, replication.ErrSuperseded)
	case <-c.quorum.NeedsRestart():
		broken = fmt.Errorf("%w: %w", process.ErrRestart, replication.ErrStaleList)
	}
	stop()
	server.Close()
	tasks.Wait()
	return errors.Join(err, broken)
}

// Apply implements raftgroup.Content. Its result is a []error, one for each command.
func (c *coordinator) Apply(index uint64, command []byte) (any, error) {
	var batch pb.Batch
	if err := version.Decode(command, &batch); err != nil {
		return nil, fmt.Errorf("read an entry of the catalog's log: %w", err)
	}
	c.mu.Lock() // a panic here ends the process, and until then nobody may see half a change
	revoked := len(c.catalog.Revocations())
	errs := c.catalog.Apply(index, &batch)
	c.shutOut(c.catalog.Revocations()[revoked:])
	c.large.Store(isLarge(c.catalog))
	close(c.applied)
	c.applied = make(chan struct{})
	c.mu.Unlock()
	c.bind()
	return errs, c.followVersion()
}

// Capture implements raftgroup.Content.
func (c *coordinator) Capture() func(io.Writer) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.catalog.Capture()
}

// Size implements raftgroup.Content.
func (c *coordinator) Size() int64 {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return c.catalog.Size()
}

// Rewritten implements raftgroup.Content.
func (c *coordinator) Rewritten() int64 {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return c.catalog.Rewritten()
}

// Load implements raftgroup.Content.
func (c *coordinator) Load(r io.Reader) error {
	loaded, err := catalog.Read(r)
	if err != nil {
		return err
	}
	c.shutOut(loaded.Revocations())
	c.mu.Lock()
	c.catalog = loaded
	c.large.Store(isLarge(loaded))
	c.standBy()
	c.mu.Unlock()
	c.bind()
	return c.followVersion()
}

// refusal turns an error from the catalog or a planner into one for a caller.
func refusal(err error) error {
	switch {
	case err == nil || api.FailureOf(err) != nil:
		return err
	case errors.Is(err, catalog.ErrNoTable):
		return api.Errorf(api.Reason_REASON_NO_SUCH_TABLE, "%v", err)
	case errors.Is(err, catalog.ErrBusy), errors.Is(err, catalog.ErrStale), errors.Is(err, context.Canceled):
		return api.Errorf(api.Reason_REASON_UNAVAILABLE, "unavailable: %v", err)
	}
	return api.Errorf(api.Reason_REASON_REFUSED, "%v", err)
}

func invalid(err error) error { return api.Errorf(api.Reason_REASON_INVALID, "%v", err) }
