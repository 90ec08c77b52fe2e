package rpc_test

import (
	"context"
	"errors"
	"io"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/base/slowtest"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/transport/rpc"
	"github.com/longshore-db/longshore/internal/transport/trust/trusttest"
)

// trio is three fake coordinators. Their answers carry their index.
type trio struct {
	addrs   [3]string
	servers [3]*rpc.Server
	leader  atomic.Int32
	cut     [3]atomic.Bool // what is sent to it is lost
	pool    *rpc.Pool
}

type coordinator struct {
	api.UnimplementedDirectoryServer
	pb.UnimplementedControlServer
	*trio
	index int32
}

func (c coordinator) lead() error {
	if leader := c.leader.Load(); leader != c.index {
		return api.NotLeader(c.addrs[leader])
	}
	return nil
}

func (c coordinator) Locate(_ context.Context, request *api.LocateRequest) (*api.LocateResponse, error) {
	if err := c.lead(); err != nil {
		return nil, err
	}
	switch request.Table {
	case "missing":
		return nil, api.Errorf(api.Reason_REASON_NO_SUCH_TABLE, "no such table")
	case "slow":
		time.Sleep(4 * time.Second)
	}
	return &api.LocateResponse{TableId: uint64(c.index)}, nil
}

func (c coordinator) ListTables(request *api.ListTablesRequest, stream api.Directory_ListTablesServer) error {
	if err := c.lead(); err != nil {
		return err
	}
	for _, name := range request.Patterns {
		if err := stream.Send(&api.ListTablesResponse{Tables: []*api.Table{{Name: name}}}); err != nil {
			return err
		}
	}
	return nil
}

func (c coordinator) Session(stream pb.Control_SessionServer) error {
	if err := c.lead(); err != nil {
		return err
	}
	if err := stream.Send(&pb.Orders{Revision: uint64(c.index)}); err != nil {
		return err
	}
	<-stream.Context().Done()
	return status.Error(codes.Unavailable, "stopping")
}

type cutConn struct {
	net.Conn
	cut *atomic.Bool
}

func (c cutConn) Write(data []byte) (int, error) {
	if c.cut.Load() {
		return len(data), nil
	}
	return c.Conn.Write(data)
}

func newTrio(t *testing.T) *trio {
	t.Parallel()
	folders, c := trusttest.Folders(t), new(trio)
	cuts := map[string]*atomic.Bool{}
	for i := range int32(3) {
		c.servers[i], c.addrs[i] = serve(t, folders.Node, func(s *rpc.Server) {
			api.RegisterDirectoryServer(s, coordinator{trio: c, index: i})
			pb.RegisterControlServer(s, coordinator{trio: c, index: i})
		})
		cuts[c.addrs[i]] = &c.cut[i]
	}
	c.leader.Store(2)
	c.pool = newPool(t, folders.Node, func(ctx context.Context, network, addr string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, network, addr)
		return cutConn{conn, cuts[addr]}, err
	})
	return c
}

func wantLeader(t *testing.T, leader *rpc.Leader, table string, want uint64) {
	t.Helper()
	reply, err := api.NewDirectoryClient(leader).Locate(testContext(t), &api.LocateRequest{Table: table})
	if err != nil || reply.TableId != want {
		t.Fatalf("got %v, %v; want an answer from coordinator %d", reply, err, want)
	}
}

func TestLeaderFollowsHintsBeyondItsList(t *testing.T) {
	c := newTrio(t)
	leader := rpc.NewLeader(c.pool, c.addrs[:1])
	wantLeader(t, leader, "t", 2)
	_, err := api.NewDirectoryClient(leader).Locate(testContext(t), &api.LocateRequest{Table: "missing"})
	if api.ReasonOf(err) != api.Reason_REASON_NO_SUCH_TABLE {
		t.Fatalf("the leader's own error became %v", err)
	}
}

func TestLeaderLeavesADeadOrSilentCoordinator(t *testing.T) {
	slowtest.SkipIfShort(t)
	c := newTrio(t)
	leader := rpc.NewLeader(c.pool, c.addrs[:])
	wantLeader(t, leader, "t", 2)
	c.cut[2].Store(true)
	c.leader.Store(0)
	wantLeader(t, leader, "t", 0)
	c.servers[0].Close()
	c.leader.Store(1)
	wantLeader(t, leader, "t", 1)
}

func TestLeaderWaitsForASlowCall(t *testing.T) {
	slowtest.SkipIfShort(t)
	c := newTrio(t)
	wantLeader(t, rpc.NewLeader(c.pool, c.addrs[:]), "slow", 2)
}

func TestLeaderSaysUnavailableWhenNobodyLeads(t *testing.T) {
	c := newTrio(t)
	c.servers[2].Close()
	ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
	defer cancel()
	_, err := api.NewDirectoryClient(rpc.NewLeader(c.pool, c.addrs[:])).Locate(ctx, &api.LocateRequest{})
	if status.Code(err) != codes.Unavailable || !strings.Contains(err.Error(), "unavailable: no leading coordinator") {
		t.Fatalf("got %v", err)
	}
}

func TestServerStreamFindsTheLeader(t *testing.T) {
	c := newTrio(t)
	for _, names := range [][]string{nil, {"a"}, {"a", "b", "c"}} {
		client := api.NewDirectoryClient(rpc.NewLeader(c.pool, c.addrs[:]))
		stream, err := client.ListTables(testContext(t), &api.ListTablesRequest{Patterns: names})
		if err != nil {
			t.Fatal(err)
		}
		for _, name := range names {
			if page, err := stream.Recv(); err != nil || page.Tables[0].Name != name {
				t.Fatalf("got %v, %v; want %s", page, err, name)
			}
		}
		if _, err := stream.Recv(); !errors.Is(err, io.EOF) {
			t.Fatalf("the stream ended with %v", err)
		}
	}
}

func TestSessionLeavesASilentCoordinator(t *testing.T) {
	slowtest.SkipIfShort(t)
	c := newTrio(t)
	client, ctx := pb.NewControlClient(rpc.NewLeader(c.pool, c.addrs[:])), testContext(t)
	connect := func(want uint64) pb.Control_SessionClient {
		for {
			session, err := client.Session(ctx)
			if err != nil {
				t.Fatal(err)
			}
			if orders, err := session.Recv(); err == nil {
				if orders.Revision != want {
					t.Fatalf("reached coordinator %d, want %d", orders.Revision, want)
				}
				return session
			}
		}
	}
	session := connect(2)
	c.cut[2].Store(true)
	c.leader.Store(1)
	if _, err := session.Recv(); status.Code(err) != codes.Unavailable || !strings.Contains(err.Error(), "does not answer") {
		t.Fatalf("the session ended with %v", err)
	}
	connect(1)
}
