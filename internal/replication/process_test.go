package replication

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"log/slog"
	"maps"
	"net"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/longshore-db/longshore/internal/storage/memdisk"
	"github.com/longshore-db/longshore/internal/transport/rpc"
)

// A process is one run of a host, with an owner that follows the cluster's records.
type process struct {
	full           atomic.Bool
	losesSnapshots atomic.Bool
	slow           atomic.Bool
	cramped        atomic.Bool  // it has no room for a backlog, though it is not full
	lacks          atomic.Int64 // it tells the others that its room is so much less than ample
	frozen         atomic.Bool  // by its owner's verdict
	roomTaken      atomic.Int64
	beforeApply    atomic.Pointer[func(command []byte)]
	cluster        *cluster
	node           string
	addr           string
	connect        func(context.Context) (net.Conn, error) // to addr
	fs             *vfs.MemFS
	// stall, while write-locked, blocks syncs.
	stall sync.RWMutex
	// dataStall does so for the machines' data alone.
	dataStall  sync.RWMutex
	syncs      atomic.Int64
	logs, data *pebble.DB
	server     *rpc.Server
	pool       *rpc.Pool
	host       *Host
	// off is set when the power goes. From then on nothing leaves the process.
	off    atomic.Bool
	cancel context.CancelFunc
	loops  sync.WaitGroup

	mu       sync.Mutex
	machines map[name]*testMachine
}

type quietPebble struct{ pebble.Logger }

func (quietPebble) Infof(string, ...any) {}

func (p *process) openDB(dir string) *pebble.DB {
	fs := memdisk.Live(p.fs)
	if p.cluster.dir != "" {
		fs, dir = vfs.Default, filepath.Join(p.cluster.dir, p.node, dir)
	}
	fs = errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData {
			p.syncs.Add(1)
			p.awaitDisk()
			defer p.stall.RUnlock()
			time.Sleep(p.cluster.syncTime)
		}
		return nil
	}))
	db, err := pebble.Open(dir, &pebble.Options{FS: fs, Logger: quietPebble{pebble.DefaultLogger}})
	p.cluster.check(err)
	return db
}

// awaitDisk takes stall for reading.
func (p *process) awaitDisk() {
	if !*inBubble {
		p.stall.RLock()
		return
	}
	for !p.stall.TryRLock() { // a wait for the mutex would stop the clock
		time.Sleep(time.Millisecond)
	}
}

// boot starts a machine from a disk.
func (c *cluster) boot(node string, fs *vfs.MemFS) *process { return c.start(node, fs, rand.Text()) }

func (c *cluster) start(node string, fs *vfs.MemFS, lockID string) *process {
	p := &process{cluster: c, node: node, fs: fs, machines: map[name]*testMachine{}}
	p.logs, p.data = p.openDB("logs"), p.openDB("data")
	listener := p.listen()
	log := c.log.With("node", node)
	p.server, p.pool = rpc.NewServer(c.folder, slog.New(slog.DiscardHandler)), rpc.NewPool(c.folder, p.dial)
	var err error
	p.host, err = Open(Config{
		Name: node, DB: p.logs, LockID: lockID, Server: p.server, Pool: p.pool, Address: p.addr, Log: log, Beat: c.beat,
		Resolve: func(other string) string {
			if c.stranger.Load() == node {
				return ""
			}
			return c.resolve(other)
		},
		Format: func() uint32 { return aheadFormat },
		Room:   func() int64 { return ampleRoom - p.lacks.Load() },
		Frozen: p.frozen.Load, Slow: p.slow.Load, Full: p.full.Load, Grows: func(command []byte) bool { return bytes.Contains(command, []byte(growing)) },
		SyncData: func() error {
			p.dataStall.RLock()
			defer p.dataStall.RUnlock()
			return p.data.LogData(nil, pebble.Sync)
		},
	})
	c.check(err)
	p.host.Admit()
	if !c.manual {
		p.reopenAll()
	}
	ctx, cancel := context.WithCancel(context.Background())
	p.cancel = cancel
	c.mu.Lock()
	c.processes[node], c.byAddr[p.addr] = p, p
	c.mu.Unlock()
	p.loops.Go(func() { _ = p.server.Serve(listener) })
	p.loops.Go(func() {
		given := map[*Group]*Want{}
		for !c.manual && p.host.sleep(ctx, 0.25) {
			p.reconcile(given)
		}
	})
	return p
}

func (p *process) reopenAll() {
	stored := p.host.Stored()
	machines := make([]*testMachine, len(stored))
	for i, s := range stored {
		machines[i] = &testMachine{name: name{s.Group, s.Replica}, p: p, keys: rangeOf(s.State)}
		p.machines[machines[i].name] = machines[i]
	}
	for _, m := range machines {
		if g, err := p.host.Reopen(m.group, m.replica, m); !errors.Is(err, ErrAbsorbed) {
			p.cluster.check(err)
			p.adopt(m, g)
		}
	}
}

func (p *process) adopt(m *testMachine, g *Group) {
	p.mu.Lock()
	defer p.mu.Unlock()
	// A split's child takes the place of a joiner, never the other way round.
	if old := p.machines[m.name]; old == nil || old.handle == nil || !old.handle.spawned {
		p.machines[m.name] = m
	}
	m.handle = g
}

func (p *process) started() []*testMachine {
	p.mu.Lock()
	defer p.mu.Unlock()
	return slices.DeleteFunc(slices.Collect(maps.Values(p.machines)), func(m *testMachine) bool { return m.handle == nil })
}

// reconcile does what a node does with the catalog's records.
func (p *process) reconcile(given map[*Group]*Want) {
	c, held := p.cluster, map[name]bool{}
	for _, m := range p.started() {
		held[m.name] = true
		want, status := c.want(m.group), m.handle.Status()
		if want == nil || !hasMember(slices.Concat(want.Members, want.Leaving), m.replica) || status.Phase == Broken && !hasMember(want.Members, m.replica) {
			c.check(m.handle.Destroy())
			p.mu.Lock()
			if p.machines[m.name] == m {
				delete(p.machines, m.name)
			}
			p.mu.Unlock()
			continue
		}
		if given[m.handle] != want {
			given[m.handle] = want
			m.handle.Want(*want)
		}
		if !p.off.Load() {
			c.report(m.name, p.node, status)
		}
	}
	for group, want := range c.wants() {
		for _, member := range want.Members {
			if n := (name{group, member.ID}); member.Node == p.node && !held[n] {
				m := &testMachine{name: n, p: p}
				if g, err := p.host.Join(group, member.ID, m); !errors.Is(err, ErrExists) {
					c.check(err)
					p.adopt(m, g)
				}
			}
		}
	}
}

// shutDown releases a process whose power is off.
func (p *process) shutDown() {
	p.cancel()
	p.server.Close()
	p.loops.Wait()
	p.host.Close()
	p.pool.Close()
	if used := p.host.cache.used.Load(); used != 0 {
		p.cluster.t.Errorf("%s: %d bytes of cache are still taken", p.node, used)
	}
	p.cluster.check(errors.Join(p.logs.Close(), p.data.Close()))
}

func (p *process) dial(ctx context.Context, _, addr string) (net.Conn, error) {
	p.cluster.mu.Lock()
	to := p.cluster.byAddr[addr]
	p.cluster.mu.Unlock()
	if to == nil || to.off.Load() {
		return nil, errors.New("nobody is there")
	}
	conn, err := to.connect(ctx)
	if err != nil {
		return nil, err
	}
	return &cutConn{Conn: conn, from: p, to: to}, nil
}

// A cutConn carries nothing while its dialer is cut off from its listener.
type cutConn struct {
	net.Conn
	from, to *process
	closed   atomic.Bool
}

func (c *cutConn) wait() error {
	for {
		if c.closed.Load() || c.from.off.Load() || c.to.off.Load() {
			return net.ErrClosed
		}
		if !c.from.cluster.isCut(c.from.node, c.to.node) {
			return nil
		}
		time.Sleep(5 * time.Millisecond)
	}
}

func (c *cutConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if err := c.wait(); err != nil {
		return 0, err
	}
	return n, err
}

func (c *cutConn) Write(p []byte) (int, error) {
	if err := c.wait(); err != nil {
		return 0, err
	}
	time.Sleep(time.Duration(len(p)) * c.from.cluster.byteTime)
	c.from.cluster.sent.Add(int64(len(p)))
	return c.Conn.Write(p)
}

func (c *cutConn) Close() error {
	c.closed.Store(true)
	return c.Conn.Close()
}
