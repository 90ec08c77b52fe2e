package rpc_test

import (
	"context"
	"fmt"
	"net"
	"strings"
	"sync"
	"syscall"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/transport/rpc"
	"github.com/longshore-db/longshore/internal/transport/rpc/rpcpb"
	"github.com/longshore-db/longshore/internal/transport/trust"
	"github.com/longshore-db/longshore/internal/transport/trust/trusttest"
	"github.com/longshore-db/longshore/internal/version"
)

func TestAFolderMeansTheClusterAtMostOfItsAddresses(t *testing.T) {
	folders := trusttest.Folders(t, "a:1", "b:1", "c:1")
	var servers sync.Map // by the address that leads to each
	place := func(at, address string, cluster uint64, coordinators ...string) {
		folder := *folders.Node
		folder.Coordinators = coordinators
		_, listens := serve(t, &folder, func(s *rpc.Server) {
			pool := newPool(t, &folder, nil)
			s.Introduce(rpc.Member{Name: address, Address: address, Coordinator: true}, pool)
			s.SetCluster(cluster, pool)
		})
		servers.Store(at, listens)
	}
	dial := func(ctx context.Context, network, address string) (net.Conn, error) {
		if listens, ok := servers.Load(address); ok {
			return new(net.Dialer).DialContext(ctx, network, listens.(string))
		}
		return nil, syscall.ECONNREFUSED
	}
	expect := func(what string, pool *rpc.Pool, address string, passes bool) {
		t.Helper()
		if _, err := pool.Identify(testContext(t), address); (err == nil) != passes || err != nil && !strings.Contains(err.Error(), trust.ConfigFile) {
			t.Errorf("%s: %v", what, err)
		}
	}
	fresh := func() *rpc.Pool { return newPool(t, folders.Client, dial) }
	running := fresh()
	place("a:1", "a:1", 1, "a:1", "b:1", "c:1")
	expect("its own cluster, with two coordinators down", running, "a:1", true)
	place("a:1", "a:1", 2, "a:1", "d:1", "e:1")
	expect("another cluster with one address", running, "a:1", false)
	expect("the same, for a new client", fresh(), "a:1", false)
	place("a:1", "a:1", 0, "a:1", "d:1", "e:1")
	expect("the same, before it is founded", fresh(), "a:1", false)
	place("a:1", "a:1", 3, "a:1", "b:1", "c:1")
	expect("a cluster that has replaced its own", running, "a:1", true)
	place("a:1", "x:1", 4, "x:1", "y:1", "z:1")
	expect("one proxy", fresh(), "a:1", false)
	if _, err := fresh().Identify(testContext(t), "a:1"); !strings.Contains(fmt.Sprint(err), "nothing answers at b:1, c:1") {
		t.Errorf("one proxy, while the others are down: %v", err)
	}
	place("b:1", "y:1", 4, "x:1", "y:1", "z:1")
	expect("two proxies", fresh(), "a:1", true)
}

func TestACopyOfAClusterIsToldApartByItsCoordinators(t *testing.T) {
	folders := trusttest.Folders(t, "a:1", "b:1", "c:1")
	var servers sync.Map
	dial := func(ctx context.Context, network, address string) (net.Conn, error) {
		if listens, ok := servers.Load(address); ok {
			return new(net.Dialer).DialContext(ctx, network, listens.(string))
		}
		return nil, syscall.ECONNREFUSED
	}
	place := func(address string, coordinator bool, coordinators ...string) (pool *rpc.Pool) {
		folder := *folders.Node
		folder.Coordinators = coordinators
		_, listens := serve(t, &folder, func(s *rpc.Server) {
			pool = newPool(t, &folder, dial)
			s.Introduce(rpc.Member{Name: address, Address: address, Coordinator: coordinator}, pool)
			s.SetCluster(1, pool)
		})
		servers.Store(address, listens)
		return pool
	}
	expect := func(what string, pool *rpc.Pool, address string, passes bool) {
		t.Helper()
		if _, err := pool.Identify(testContext(t), address); (err == nil) != passes {
			t.Errorf("%s: %v", what, err)
		}
	}
	for _, address := range []string{"a:1", "b:1", "c:1"} {
		place(address, true, "a:1", "b:1", "c:1")
	}
	app := newPool(t, folders.Client, dial)
	expect("its own coordinator", app, "a:1", true)
	place("n:1", false, "x:1", "y:1", "z:1")
	expect("the copy's node", app, "n:1", false)
	place("a:1", true, "a:1", "y:1", "z:1")
	expect("the copy's coordinator, at an old address", app, "a:1", false)
	expect("a node with an outdated folder reaches its coordinator", place("m:1", false, "b:1", "old:1", "older:1"), "b:1", true)
	expect("that node", app, "m:1", true)
	asked := place("k:1", false, "a:1", "b:1", "c:1")
	place("x:1", true, "x:1", "y:1", "z:1")
	expect("a node reaches a coordinator's clone", asked, "x:1", true)
	expect("that node, which does not follow the clone", app, "k:1", true)
	if _, err := grpc_health_v1.NewHealthClient(rpc.NewLeader(asked, []string{"x:1"})).Check(testContext(t), nil); err != nil {
		t.Fatal(err)
	}
	expect("that node, once it does", app, "k:1", false)
	servers.Delete("b:1")
	servers.Delete("c:1")
	expect("the copy's node, with the coordinators down", app, "n:1", false)

	expect("the copy's coordinator at an old address, with the others down", app, "a:1", false)
	if why := app.WhySuspect("a:1").Error(); !strings.Contains(why, "may not be this cluster's") {
		t.Errorf("the client says %q", why)
	}

	// Two coordinators move, and the third restarts.
	place("a:1", true, "a:1", "d:1", "e:1")
	place("m:1", false, "a:1", "d:1", "e:1")
	expect("moved coordinators, for which only a restarted node speaks", app, "a:1", false)
	place("d:1", true, "a:1", "d:1", "e:1")
	if _, err := grpc_health_v1.NewHealthClient(rpc.NewLeader(asked, []string{"d:1"})).Check(testContext(t), nil); err != nil {
		t.Fatal(err)
	}
	expect("moved coordinators, which a node that has kept running follows", app, "a:1", true)
}

func TestAPlainClientThatNamesItsCoordinatorsReachesNoOtherCluster(t *testing.T) {
	folders := trusttest.Folders(t, "a:1", "b:1", "c:1")
	_, address := serve(t, folders.Node, func(s *rpc.Server) { api.RegisterKVServer(s, api.UnimplementedKVServer{}) })
	kv := api.NewKVClient(newPool(t, folders.Client, nil).Conn(address))
	for named, want := range map[string]codes.Code{"a:1,b:1,c:1": codes.Unimplemented, "a:1,b:1,x:1": codes.Unimplemented, "a:1,x:1,y:1": codes.Unavailable} {
		ctx := metadata.AppendToOutgoingContext(testContext(t), rpc.CoordinatorsHeader, named)
		if _, err := kv.Get(ctx, &api.GetRequest{Table: "t", Key: []byte("k")}); status.Code(err) != want {
			t.Errorf("%s gave %v", named, err)
		}
	}
}

func TestAPlainClientThatNamesNoCoordinatorsReachesNoOtherCluster(t *testing.T) {
	folders := trusttest.Folders(t, "a:1", "b:1", "c:1")
	for coordinators, want := range map[string]codes.Code{"a:1 b:1 c:1": codes.Unimplemented, "a:1 b:1 x:1": codes.Unimplemented, "a:1 x:1 y:1": codes.Unavailable} {
		folder := *folders.Node
		folder.Coordinators = strings.Fields(coordinators)
		_, address := serve(t, &folder, func(s *rpc.Server) { api.RegisterKVServer(s, api.UnimplementedKVServer{}) })
		for _, caller := range []*trust.Folder{folders.Client, folders.Operator} {
			conn, err := grpc.NewClient("passthrough:///"+address, grpc.WithNoProxy(), grpc.WithTransportCredentials(credentials.NewTLS(caller.ClientTLS())))
			if err != nil {
				t.Fatal(err)
			}
			defer conn.Close()
			request := &api.GetRequest{Table: "t", Key: []byte("k")}
			if _, err := api.NewKVClient(conn).Get(testContext(t), request); status.Code(err) != want {
				t.Errorf("the cluster of %s gave %v", coordinators, err)
			}
			moved := metadata.AppendToOutgoingContext(testContext(t), rpc.CoordinatorsHeader, strings.Join(folder.Coordinators, ", "))
			if _, err := api.NewKVClient(conn).Get(moved, request); status.Code(err) != codes.Unimplemented {
				t.Errorf("with a header that names it, the cluster of %s gave %v", coordinators, err)
			}
		}
	}
}

func TestAServerOfTheFifthReleaseIsNotOfAClusterThatHasLeftItBehind(t *testing.T) {
	for format, passes := range map[uint32]bool{5: true, 6: false} {
		folders := trusttest.Folders(t, "a:1", "b:1", "c:1")
		_, others := serve(t, folders.Node, func(s *rpc.Server) {
			s.CheckVersions(version.NewGate(markedFolder(format)), newPool(t, folders.Node, nil))
		})
		pool := newPool(t, folders.Client, func(ctx context.Context, network, _ string) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, network, others)
		})
		fifth := &rpcpb.Welcome{Name: "coordinator-1", Coordinator: true, Versions: &api.Versions{Oldest: 4, Newest: 5}}
		if err := rpc.CheckFoldersCluster(pool, testContext(t), "a:1", fifth); (err == nil) != passes {
			t.Errorf("beside coordinators of version %d, it gave %v", format, err)
		}
	}
}
