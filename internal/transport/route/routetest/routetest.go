// Package routetest runs a stand-in cluster for tests of clients: real servers
// and TLS on loopback, over tables in a map, with faults that a test chooses.
package routetest

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"slices"
	"sort"
	"sync"
	"testing"

	"google.golang.org/grpc"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/transport/rpc"
	"github.com/longshore-db/longshore/internal/transport/trust/trusttest"
)

// Catalog is the number of the server that plays the coordinator. Nodes are 0 to 3.
const Catalog = 4

// pagePairs and pageTables are small, so that small tests take several pages.
const pagePairs, pageTables = 3, 2

// partPairs is how far apart a scan's divisions are.
const partPairs = 17

// Table is a table's contents and the keys at which its later shards begin.
type Table struct {
	ID    uint64
	State string
	Bytes uint64 // as listed
	Pairs map[string]string
	Edges []string
}

// State is what a test may change, through Cluster.With.
type State struct {
	// SixthRelease keeps the answers to multi-gets from naming their table.
	SixthRelease bool

	Tables map[string]*Table
	// Replicas hold every shard, and the catalog lists them in this order.
	Replicas []int
	Leader   int
	// Before, if set, sees each request first, and may fail it. After may replace
	// the answer to a write that has been applied, or end a listing after a page.
	Before, After func(server int, request any) error
	// Writes counts the writes applied.
	Writes int
	// Naming is the catalog's, which a rename changes.
	Naming uint64
}

// Cluster is four nodes and a coordinator.
type Cluster struct {
	Folders   trusttest.Set
	Addresses []string
	Servers   []*rpc.Server

	frozen [Catalog + 1]sync.RWMutex
	mu     sync.Mutex
	state  State
}

// Start runs a cluster until the test ends.
func Start(t testing.TB, tables map[string]*Table) *Cluster {
	c := &Cluster{state: State{Tables: tables, Replicas: []int{0, 1, 2}}}
	var listeners []net.Listener
	for i := range Catalog + 1 {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		listeners = append(listeners, freezableListener{listener, &c.frozen[i]})
		c.Addresses = append(c.Addresses, listener.Addr().String())
	}
	c.Folders = trusttest.Folders(t, c.Addresses[Catalog])
	for i, listener := range listeners {
		pool := rpc.NewPool(c.Folders.Node, nil)
		t.Cleanup(pool.Close)
		s := rpc.NewServer(c.Folders.Node, slog.New(slog.DiscardHandler))
		s.Introduce(rpc.Member{Name: fmt.Sprint(i), Address: c.Addresses[i], Coordinator: i == Catalog}, pool)
		api.RegisterKVServer(s, &server{cluster: c, number: i})
		api.RegisterDirectoryServer(s, &server{cluster: c, number: i})
		go func() { _ = s.Serve(listener) }()
		t.Cleanup(s.Close)
		c.Servers = append(c.Servers, s)
	}
	return c
}

// With lets f read or change the cluster's state.
func (c *Cluster) With(f func(*State)) {
	c.mu.Lock()
	defer c.mu.Unlock()
	f(&c.state)
}

// Freeze keeps a server's connections open but silent until the test ends, as
// pausing its process would.
func (c *Cluster) Freeze(t testing.TB, server int) {
	c.frozen[server].Lock()
	t.Cleanup(c.frozen[server].Unlock)
}

type freezableListener struct {
	net.Listener
	frozen *sync.RWMutex
}

func (l freezableListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	return freezableConn{conn, l.frozen}, err
}

type freezableConn struct {
	net.Conn
	frozen *sync.RWMutex
}

func (c freezableConn) Read(buffer []byte) (int, error) {
	n, err := c.Conn.Read(buffer)
	c.frozen.RLock()
	defer c.frozen.RUnlock()
	return n, err
}

type server struct {
	api.UnimplementedKVServer
	api.UnimplementedDirectoryServer
	cluster *Cluster
	number  int
}

// serve runs do on a ready table, if this server may.
func (s *server) serve(request interface{ GetTable() string }, do func(*State, *Table) error) (err error) {
	s.cluster.With(func(state *State) {
		if state.Before != nil {
			if err = state.Before(s.number, request); err != nil {
				return
			}
		}
		switch table := state.Tables[request.GetTable()]; {
		case table == nil:
			err = api.Errorf(api.Reason_REASON_NO_SUCH_TABLE, "no such table")
		case table.State == "restoring":
			err = (&api.Failure{Reason: api.Reason_REASON_BEING_RESTORED, TableId: table.ID}).Errorf("table is being restored")
		case s.number == Catalog || s.number == state.Leader:
			err = do(state, table)
		case slices.Contains(state.Replicas, s.number):
			err = api.NotLeader(s.cluster.Addresses[state.Leader])
		default:
			err = api.Errorf(api.Reason_REASON_WRONG_NODE, "wrong node")
		}
	})
	return err
}

func (s *server) Get(_ context.Context, r *api.GetRequest) (*api.GetResponse, error) {
	response := new(api.GetResponse)
	return response, s.serve(r, func(_ *State, t *Table) error {
		value, ok := t.Pairs[string(r.Key)]
		if response.Value = []byte(value); !ok {
			return api.Errorf(api.Reason_REASON_NO_SUCH_KEY, "no such key")
		}
		return nil
	})
}

// GetMany takes all its keys to be in one shard, and has room for all their values.
func (s *server) GetMany(_ context.Context, r *api.GetManyRequest) (*api.GetManyResponse, error) {
	response := new(api.GetManyResponse)
	return response, s.serve(r, func(state *State, t *Table) error {
		if !state.SixthRelease {
			response.TableId = t.ID
		}
		for _, key := range r.Keys {
			result := &api.Lookup{Outcome: api.Lookup_OUTCOME_ABSENT}
			if value, ok := t.Pairs[string(key)]; ok {
				result.Outcome, result.Value = api.Lookup_OUTCOME_FOUND, []byte(value)
			}
			response.Results = append(response.Results, result)
		}
		return nil
	})
}

func (s *server) Put(_ context.Context, r *api.PutRequest) (*api.PutResponse, error) {
	return new(api.PutResponse), s.serve(r, func(state *State, t *Table) error {
		t.Pairs[string(r.Key)] = string(r.Value)
		state.Writes++
		return state.after(s.number, r)
	})
}

func (s *server) Delete(_ context.Context, r *api.DeleteRequest) (*api.DeleteResponse, error) {
	return new(api.DeleteResponse), s.serve(r, func(state *State, t *Table) error {
		delete(t.Pairs, string(r.Key))
		state.Writes++
		return state.after(s.number, r)
	})
}

func (s *server) WriteMany(_ context.Context, r *api.WriteManyRequest) (*api.WriteManyResponse, error) {
	return new(api.WriteManyResponse), s.serve(r, func(state *State, t *Table) error {
		for _, w := range r.Writes {
			if t.Pairs[string(w.Key)] = string(w.Value); w.Delete {
				delete(t.Pairs, string(w.Key))
			}
		}
		state.Writes += len(r.Writes)
		return state.after(s.number, r)
	})
}

func (s *State) after(server int, request any) error {
	if s.After == nil {
		return nil
	}
	return s.After(server, request)
}

// shard returns the number of the shard that holds key, and that shard's end.
func (t *Table) shard(key string) (int, string) {
	i := sort.Search(len(t.Edges), func(i int) bool { return t.Edges[i] > key })
	if i == len(t.Edges) {
		return i, ""
	}
	return i, t.Edges[i]
}

func (s *server) Scan(_ context.Context, r *api.ScanRequest) (*api.ScanResponse, error) {
	response := new(api.ScanResponse)
	return response, s.serve(r, func(_ *State, t *Table) error {
		if response.TableId = t.ID; r.TableId != 0 && r.TableId != t.ID {
			return api.Errorf(api.Reason_REASON_NO_SUCH_TABLE, "no such table")
		}
		end := string(r.End)
		if _, edge := t.shard(string(r.Start)); edge != "" && (end == "" || edge < end) {
			end, response.Next = edge, []byte(edge)
		}
		all := slices.Sorted(maps.Keys(t.Pairs))
		for _, key := range all {
			if key < string(r.Start) || end != "" && key >= end {
				continue
			}
			if n := len(response.Pairs); n == pagePairs || n > 0 && n == int(r.Limit) {
				response.Next = []byte(key)
				break
			}
			if r.Small && len(t.Pairs[key]) > 1<<20 {
				response.Next, response.Large = []byte(key), len(response.Pairs) == 0
				break
			}
			response.Pairs = append(response.Pairs, &api.Pair{Key: []byte(key), Value: []byte(t.Pairs[key])})
		}
		for i, key := range all {
			if r.Divide && len(response.Next) > 0 && i%partPairs == 0 && key > string(response.Next) && (end == "" || key < end) {
				response.Divisions = append(response.Divisions, []byte(key))
			}
		}
		return nil
	})
}

// Locate returns one route, so that each shard takes a look-up of its own.
func (s *server) Locate(_ context.Context, r *api.LocateRequest) (*api.LocateResponse, error) {
	response := new(api.LocateResponse)
	return response, s.serve(r, func(state *State, t *Table) error {
		i, end := t.shard(string(r.Key))
		route := &api.Route{End: []byte(end)}
		if i > 0 {
			route.Start = []byte(t.Edges[i-1])
		}
		for _, node := range state.Replicas {
			route.Addresses = append(route.Addresses, s.cluster.Addresses[node])
		}
		response.TableId, response.Routes = t.ID, []*api.Route{route}
		return nil
	})
}

func (s *server) ListServers(context.Context, *api.ListServersRequest) (*api.ListServersResponse, error) {
	return &api.ListServersResponse{Addresses: s.cluster.Addresses[:Catalog]}, nil
}

func (s *server) ListTables(r *api.ListTablesRequest, stream grpc.ServerStreamingServer[api.ListTablesResponse]) error {
	globs, err := backup.CompileGlobs(r.Patterns)
	if err != nil {
		return api.Errorf(api.Reason_REASON_INVALID, "%v", err)
	}
	var tables []*api.Table
	var naming uint64
	s.cluster.With(func(state *State) {
		naming = state.Naming + 1
		for _, name := range slices.Sorted(maps.Keys(state.Tables)) {
			if t := state.Tables[name]; name > r.After && (len(r.Patterns) == 0 || globs.Match(name)) {
				tables = append(tables, &api.Table{Name: name, Id: t.ID, State: t.State, Keys: uint64(len(t.Pairs)), Bytes: t.Bytes})
			}
		}
	})
	if r.Naming != 0 && r.Naming != naming {
		return api.Errorf(api.Reason_REASON_REFUSED, "a table has been renamed")
	}
	for page := range slices.Chunk(tables, pageTables) {
		if err = stream.Send(&api.ListTablesResponse{Tables: page, Naming: naming}); err == nil {
			s.cluster.With(func(state *State) { err = state.after(s.number, r) })
		}
		if err != nil {
			return err
		}
	}
	return nil
}
