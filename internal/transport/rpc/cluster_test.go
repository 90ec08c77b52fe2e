package rpc_test

import (
	"context"
	"fmt"
	"net"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/longshore-db/longshore/internal/transport/rpc"
	"github.com/longshore-db/longshore/internal/transport/trust/trusttest"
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
		if _, err := pool.Identify(testContext(t), address); (err == nil) != passes || err != nil && !strings.Contains(err.Error(), "another cluster") {
			t.Errorf("%s: %v", what, err)
		}
	}
	fresh := func() *rpc.Pool { return newPool(t, folders.Client, dial) }
	running := fresh()
	place("a:1", "a:1", 1, "a:1", "b:1", "c:1")
	expect("its own cluster, with two coordinators down", running, "a:1", true)
	place("a:1", "a:1", 1, "a:1", "d:1", "e:1")
	expect("that cluster, once two have moved", running, "a:1", true)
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
