package rpc_test

import (
	"context"
	"net"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/transport/rpc"
	"github.com/longshore-db/longshore/internal/transport/trust/trusttest"
)

func refuseDials(context.Context, string, string) (net.Conn, error) { return nil, syscall.ECONNREFUSED }

// The test runs on a fake clock.
func TestFailedDialsAreSpacedUntilReconnect(t *testing.T) {
	folder := trusttest.Folders(t, memberA).Client
	synctest.Test(t, func(t *testing.T) {
		var dials atomic.Int32
		pool := rpc.NewPool(folder, func(ctx context.Context, network, address string) (net.Conn, error) {
			dials.Add(1)
			return refuseDials(ctx, network, address)
		})
		defer pool.Close()
		_, _ = api.NewKVClient(pool.Conn(memberA)).Get(t.Context(), &api.GetRequest{})
		time.Sleep(30 * time.Second)
		if made := dials.Load(); made < 20 || made > 90 {
			t.Errorf("%d dials in 30 s", made)
		}
		for range 5 {
			before := dials.Load()
			pool.Reconnect(memberA)
			if time.Sleep(100 * time.Millisecond); dials.Load() == before {
				t.Error("the pause went on")
			}
		}
	})
}
