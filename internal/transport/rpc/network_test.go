package rpc_test

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/transport/access"
	"github.com/longshore-db/longshore/internal/transport/rpc"
	"github.com/longshore-db/longshore/internal/transport/trust"
	"github.com/longshore-db/longshore/internal/transport/trust/trusttest"
)

// network is a few members on loopback, each known by its name, with faults on the paths between them.
type network struct {
	t       *testing.T
	folders trusttest.Set
	pools   map[string]*rpc.Pool

	mu       sync.Mutex
	resolves map[string]string // from a name to where it listens
	dialed   map[path]bool
	largest  map[path]int  // the longest write that gets through; absent if the path is sound
	resets   map[path]bool // their connections are reset once they have sent 60 kB
	drops    map[path]bool // theirs lose everything from then on
	extra    int64         // bytes that they may send beyond the 60 kB
	epoch    atomic.Int32  // connections of an earlier one are forgotten
}

type path struct{ from, to string }

// named answers every Get with its name, and every upload with its name once it has read it.
type named struct {
	api.UnimplementedKVServer
	name string
}

func (n named) Get(context.Context, *api.GetRequest) (*api.GetResponse, error) {
	return &api.GetResponse{Value: []byte(n.name)}, nil
}

func (n named) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	_, _ = io.Copy(io.Discard, r.Body)
	_, _ = io.WriteString(w, n.name)
}

// newNetwork starts members that have each called every other. Those named as coordinators are listed in the folders.
func newNetwork(t *testing.T, nodes []string, coordinators ...string) *network {
	t.Parallel()
	n := &network{t: t, folders: trusttest.Folders(t), pools: map[string]*rpc.Pool{}, resolves: map[string]string{}, largest: map[path]int{}, dialed: map[path]bool{}}
	n.folders.Node.Coordinators, n.folders.Client.Coordinators = coordinators, coordinators
	names := append(nodes, coordinators...)
	for i, name := range names {
		n.add(name, i >= len(nodes))
	}
	for _, from := range names {
		for _, to := range names {
			if from != to {
				n.reach(from, to)
			}
		}
	}
	return n
}

// add starts a member.
func (n *network) add(name string, coordinator bool) {
	pool := n.pool(name, n.folders.Node)
	_, addr := serve(n.t, n.folders.Node, func(s *rpc.Server) {
		s.Introduce(rpc.Member{Name: name, Address: name, Coordinator: coordinator}, pool)
		api.RegisterKVServer(s, named{name: name})
		s.Handle("/upload", access.Internal, named{name: name})
	})
	n.change(func() { n.resolves[name] = addr })
}

func (n *network) pool(name string, folder *trust.Folder) *rpc.Pool {
	n.pools[name] = newPool(n.t, folder, func(ctx context.Context, network, to string) (net.Conn, error) {
		n.mu.Lock()
		addr := n.resolves[to]
		n.dialed[path{name, to}] = true
		n.mu.Unlock()
		if addr == "" {
			return nil, &net.DNSError{Name: to, Err: "no such host", IsNotFound: true}
		}
		conn, err := new(net.Dialer).DialContext(ctx, network, addr)
		return &lossyConn{Conn: conn, network: n, path: path{name, to}, epoch: n.epoch.Load()}, err
	})
	return n.pools[name]
}

func (n *network) change(f func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	f()
}

// lossyConn sends nothing more once a write has been lost, as TCP does.
type lossyConn struct {
	net.Conn
	network  *network
	path     path
	epoch    int32
	stuck    atomic.Bool
	sent     atomic.Int64
	reset    atomic.Bool
	silenced atomic.Bool // in both directions
}

func (c *lossyConn) Read(buffer []byte) (int, error) {
	n, err := c.Conn.Read(buffer)
	for err == nil && c.silenced.Load() {
		n, err = c.Conn.Read(buffer)
	}
	if err != nil && c.reset.Load() {
		err = syscall.ECONNRESET
	}
	return n, err
}

func (c *lossyConn) Write(data []byte) (int, error) {
	c.network.mu.Lock()
	largest, broken := c.network.largest[c.path]
	resets, drops := c.network.resets[c.path], c.network.drops[c.path]
	busy := c.sent.Add(int64(len(data))) > 60_000+c.network.extra
	c.network.mu.Unlock()
	if busy && resets {
		c.reset.Store(true)
		_ = c.Close() // a reset ends reads too
		return 0, syscall.ECONNRESET
	}
	if busy && drops {
		c.silenced.Store(true)
	}
	if busy && drops || broken && len(data) > largest || c.epoch != c.network.epoch.Load() {
		c.stuck.Store(true)
	}
	if c.stuck.Load() {
		return len(data), nil
	}
	return c.Conn.Write(data)
}

// ask makes one watched call, and returns the name of the member that answered.
func (n *network) ask(from, to string, key []byte) (string, error) {
	ctx, cancel := n.pools[from].Watch(testContext(n.t), to)
	defer cancel()
	reply, err := api.NewKVClient(n.pools[from].Conn(to)).Get(ctx, &api.GetRequest{Key: key})
	return string(reply.GetValue()), err
}

// reach repeats a large call until it is answered, and returns how many tries met silence.
func (n *network) reach(from, to string) (silences int) {
	n.t.Helper()
	n.eventually(from+" reaches "+to, func() bool {
		ctx, cancel := n.pools[from].Watch(testContext(n.t), to)
		defer cancel()
		reply, err := api.NewKVClient(n.pools[from].Conn(to)).Get(ctx, &api.GetRequest{Key: make([]byte, 64<<10)})
		if errors.Is(context.Cause(ctx), rpc.ErrSilent) {
			silences++
		}
		if err == nil && string(reply.Value) != to {
			n.t.Fatalf("a call to %s was answered by %s", to, reply.Value)
		}
		return err == nil
	})
	return silences
}

func (n *network) eventually(what string, done func() bool) {
	n.t.Helper()
	for ctx := testContext(n.t); !done(); {
		if !parallel.Sleep(ctx, poll) {
			n.t.Fatalf("it never came about that %s", what)
		}
	}
}
