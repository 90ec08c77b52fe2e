package rpc_test

import (
	"context"
	"log/slog"
	"net"
	"runtime/metrics"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc/test/bufconn"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/transport/rpc"
	"github.com/longshore-db/longshore/internal/transport/trust/trusttest"
)

func goroutinesCreated() uint64 {
	sample := []metrics.Sample{{Name: "/sched/goroutines-created:goroutines"}}
	metrics.Read(sample)
	return sample[0].Value.Uint64()
}

// On a closed pool, every check goes unanswered. The test runs on a fake clock.
func TestAnUnansweredCheckStartsNoFurtherChecks(t *testing.T) {
	folder := trusttest.Folders(t, memberA).Node
	synctest.Test(t, func(t *testing.T) {
		pool := rpc.NewPool(folder, nil)
		pool.Close()
		pool.Check(memberA)
		if _, err := api.NewKVClient(pool.Conn(memberA)).Get(t.Context(), &api.GetRequest{}); err == nil {
			t.Fatal("a closed pool made a call")
		}
		time.Sleep(time.Second)
		before := goroutinesCreated()
		for range 100 {
			time.Sleep(time.Second)
			if created := goroutinesCreated() - before; created > 200 {
				t.Fatalf("a closed pool has started %d more goroutines", created)
			}
		}
	})
}

// The manual promises about 4 s. The clock is fake, so the connections are in memory.
func TestACallWaitsAtMostFourSecondsOnAForgottenConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		folder, listener := trusttest.Folders(t).Node, bufconn.Listen(1<<20)
		server := rpc.NewServer(folder, slog.New(slog.DiscardHandler))
		api.RegisterKVServer(server, named{name: memberB})
		go func() { _ = server.Serve(listener) }()
		t.Cleanup(server.Close)
		n := &network{t: t}
		n.pools = map[string]*rpc.Pool{memberA: newPool(t, folder, func(ctx context.Context, _, _ string) (net.Conn, error) {
			conn, err := listener.DialContext(ctx)
			return &lossyConn{Conn: conn, network: n, epoch: n.epoch.Load()}, err
		})}
		n.reach(memberA, memberB)
		for _, age := range []time.Duration{0, 0, time.Second, 7 * time.Second, 23 * time.Second} {
			time.Sleep(age)
			n.epoch.Add(1)
			began := time.Now()
			if n.reach(memberA, memberB); time.Since(began) == 0 || time.Since(began) > 4*time.Second {
				t.Errorf("on a connection of %v, the call took %v", age, time.Since(began))
			}
		}
	})
}
