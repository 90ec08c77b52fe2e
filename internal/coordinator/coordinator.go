package coordinator

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/coordinator/catalog"
	"github.com/longshore-db/longshore/internal/coordinator/raftgroup"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/process"
	"github.com/longshore-db/longshore/internal/replication"
	"github.com/longshore-db/longshore/internal/transport/directory"
	"github.com/longshore-db/longshore/internal/transport/rpc"
	"github.com/longshore-db/longshore/internal/version"
)

type coordinator struct {
	api.UnimplementedAdminServer
	api.UnimplementedDirectoryServer
	pb.UnimplementedControlServer

	process.Config
	pool    *rpc.Pool
	quorum  *raftgroup.Quorum
	leader  atomic.Pointer[leader] // nil unless this process leads
	stalled atomic.Pointer[string] // why none does, if that is known

	versions *version.Gate

	tables  *directory.Server
	lister  lister
	readers chan struct{} // holds a token for each client's call that has or awaits the lock

	mu      sync.RWMutex
	catalog *catalog.Catalog
	applied chan struct{} // closed and replaced whenever the catalog changes
}

// Run serves as a coordinator until ctx ends. If its disk is corrupt, it starts again with an empty
// one and copies the catalog from the others.
func Run(ctx context.Context, config process.Config) error { return process.Run(ctx, config, serve) }

func serve(ctx context.Context, config process.Config) (err error) {
	c := &coordinator{
		Config: config, pool: rpc.NewPool(config.Folder, config.Dial),
		catalog: catalog.New(), applied: make(chan struct{}),
	}
	c.tables, c.readers = directory.ForLeader(c.fetchListing), make(chan struct{}, maxReaders)
	defer c.pool.Close()
	server := rpc.NewServer(config.Folder, config.Log)
	server.Introduce(rpc.Member{Name: config.Name, Address: config.Advertise, Coordinator: true}, c.pool)
	if c.quorum, err = raftgroup.Open(config, server, c.pool, c); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, c.quorum.Close()) }()
	calls := &leaderCalls{server: server, c: c}
	defer calls.handlers.Wait()
	api.RegisterAdminServer(calls, c)
	api.RegisterDirectoryServer(server, c)
	pb.RegisterControlServer(calls, c)
	pb.RegisterTableFeedServer(server, c.tables.Feed())
	server.Metrics().MustRegister(collector{c})

	asked := ctx.Done()
	ctx, stop := context.WithCancel(context.WithoutCancel(ctx))
	var tasks sync.WaitGroup
	tasks.Go(func() {
		defer stop()
		err = server.Serve(config.Listener)
	})
	tasks.Go(func() { c.quorum.Lead(ctx, c.lead) })
	tasks.Go(func() { c.tables.Run(ctx) })
	tasks.Go(func() { c.explainStalls(ctx) })
	tasks.Go(func() { c.offerWitnesses(ctx) })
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
	}
	stop()
	server.Close()
	tasks.Wait()
	return errors.Join(err, broken)
}

// Apply implements raftgroup.State. Its result is a []error, one for each command.
func (c *coordinator) Apply(index uint64, command []byte) (any, error) {
	var batch pb.Batch
	if err := version.Decode(command, &batch); err != nil {
		return nil, fmt.Errorf("read an entry of the catalog's log: %w", err)
	}
	c.mu.Lock()
	errs := c.catalog.Apply(index, &batch)
	close(c.applied)
	c.applied = make(chan struct{})
	c.mu.Unlock()
	return errs, c.followVersion()
}

// Capture implements raftgroup.State.
func (c *coordinator) Capture() func(io.Writer) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.catalog.Capture()
}

// Size implements raftgroup.State.
func (c *coordinator) Size() int64 {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return c.catalog.Size()
}

// Load implements raftgroup.State.
func (c *coordinator) Load(r io.Reader) error {
	loaded, err := catalog.Read(r)
	if err != nil {
		return err
	}
	c.mu.Lock()
	c.catalog = loaded
	c.mu.Unlock()
	return c.followVersion()
}

// stallCheck is how often a coordinator looks for a reason why the catalog does not serve.
const stallCheck = time.Second

// leading returns the present leader, without proof that it still leads.
func (c *coordinator) leading() (*leader, error) {
	l := c.leader.Load()
	if l == nil {
		return nil, c.notLeader()
	}
	return l, nil
}

// confirmed returns the leader, once its catalog has every change made before the call.
func (c *coordinator) confirmed(ctx context.Context) (*leader, error) {
	l, err := c.leading()
	if err != nil {
		return nil, err
	}
	if c.read(ctx) != nil || l.ctx.Err() != nil {
		return nil, c.notLeader()
	}
	return l, nil
}

// read waits for a read of the catalog to be confirmed. It gives up once it is late and the reason is known.
func (c *coordinator) read(ctx context.Context) error {
	for {
		limited, cancel := context.WithTimeout(ctx, stallCheck)
		err := c.quorum.Read(limited)
		if cancel(); !errors.Is(err, context.DeadlineExceeded) || ctx.Err() != nil || c.stalled.Load() != nil {
			return err
		}
	}
}

// notLeader sends a caller on to the leader, if there is one, and says why the catalog does not serve, if that is known.
func (c *coordinator) notLeader() error {
	leader := c.quorum.Leader()
	if note := c.stalled.Load(); note != nil {
		return (&api.Failure{Reason: api.Reason_REASON_NOT_LEADER, Leader: leader}).Errorf("unavailable: %s", *note)
	}
	return api.NotLeader(leader)
}

// explainStalls keeps a note of why no coordinator leads, or why the one that does can confirm nothing, for as long as that lasts.
func (c *coordinator) explainStalls(ctx context.Context) {
	for ; ctx.Err() == nil; parallel.Sleep(ctx, stallCheck) {
		var note *string
		if c.quorum.Leader() == "" {
			note = stallNote(c.quorum.Members(ctx))
		} else if len(c.quorum.MissingWitnesses()) > 0 {
			note = witnessNote(c.quorum.Members(ctx))
		}
		c.stalled.Store(note)
	}
}

// stallNote says why these coordinators elect no leader, if it is plain.
func stallNote(members []raftgroup.Member) *string {
	var empty []string
	for _, m := range members {
		if len(m.WaitingFor) > 0 {
			return new(waitNote(m))
		}
		if m.Live && !m.Running {
			empty = append(empty, m.Name)
		}
	}
	if 2*len(empty) <= len(members) {
		return witnessNote(members)
	}
	return new(fmt.Sprintf("%s have no working copy of the catalog (if their disks are lost, see `longshore recover --help`)", strings.Join(empty, " and ")))
}

// witnessNote names the processes that the catalog waits for, if a coordinator is out and another has too few witnesses.
// It advises a restart, since a coordinator then forgets the runs of witnesses that it waits for in vain.
func witnessNote(members []raftgroup.Member) *string {
	var out, needs []string
	for _, m := range members {
		if !m.Running {
			out = append(out, m.Name)
		} else if len(m.MissingWitnesses) > 0 {
			needs = append(needs, fmt.Sprintf("%s cannot reach %s", m.Name, strings.Join(m.MissingWitnesses, ", ")))
		}
	}
	if len(out) == 0 || len(needs) == 0 {
		return nil
	}
	return new(fmt.Sprintf("the catalog needs %s, or more of the nodes that are its disks' witnesses (%s); start them. "+
		"If none will return, restart the coordinators that are left and ask again; only if this answer stays, see `longshore recover --help`",
		strings.Join(out, " and "), strings.Join(needs, "; ")))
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
