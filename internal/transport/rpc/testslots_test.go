package rpc_test

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc/test/bufconn"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/transport/rpc"
	"github.com/longshore-db/longshore/internal/transport/trust/trusttest"
)

// Each address accepts connections and then says nothing, as a starved process does. Without slots there are 4,000 handshakes a minute.
func TestHandshakesThatTestPathsDoNotGrowWithTheSuspects(t *testing.T) {
	folder := trusttest.Folders(t).Node
	synctest.Test(t, func(t *testing.T) {
		const suspects = 200
		var handshakes atomic.Int32
		pool := newPool(t, folder, func(context.Context, string, string) (net.Conn, error) {
			near, far := net.Pipe()
			go func() {
				if _, err := far.Read(make([]byte, 1)); err == nil {
					handshakes.Add(1)
				}
			}()
			return near, nil
		})
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		var needed atomic.Int32
		var calls sync.WaitGroup
		for i := range suspects {
			calls.Go(func() {
				for ; ctx.Err() == nil; needed.Add(1) {
					_, _ = pool.Identify(ctx, fmt.Sprint("stalled-", i, ":1"))
				}
			})
		}
		calls.Wait()
		if tests := handshakes.Load() - needed.Load(); tests < 32 || tests > 200 {
			t.Errorf("%d handshakes tested %d paths in a minute", tests, suspects)
		}
	})
}

// slowConn waits before each write once lag is set, and counts those writes.
type slowConn struct {
	net.Conn
	lag, writes *atomic.Int64
}

func (c slowConn) Write(data []byte) (int, error) {
	c.writes.Add(1)
	time.Sleep(time.Duration(c.lag.Load()))
	return c.Conn.Write(data)
}

func TestTheSlowerTheAnswersTheFewerEchoes(t *testing.T) {
	// The race detector crashes if two threads run due timers of one bubble at once.
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	synctest.Test(t, func(t *testing.T) {
		const members = 100
		folder, listener := trusttest.Folders(t).Node, bufconn.Listen(1<<16)
		server := rpc.NewServer(folder, slog.New(slog.DiscardHandler))
		api.RegisterKVServer(server, named{})
		go func() { _ = server.Serve(listener) }()
		t.Cleanup(server.Close)
		var lag, writes atomic.Int64
		pool := newPool(t, folder, func(ctx context.Context, _, _ string) (net.Conn, error) {
			conn, err := listener.DialContext(ctx)
			return slowConn{conn, &lag, &writes}, err
		})
		for i := range members {
			if _, err := api.NewKVClient(pool.Conn(fmt.Sprint(i))).Get(t.Context(), &api.GetRequest{}); err != nil {
				t.Fatal(err)
			}
		}
		writesAt := func(d time.Duration) int64 {
			lag.Store(int64(d))
			before := writes.Load()
			for range 10 {
				for i := range members {
					pool.Check(fmt.Sprint(i))
				}
				parallel.Sleep(t.Context(), 2*time.Second)
			}
			return writes.Load() - before
		}
		if quick, slow := writesAt(0), writesAt(time.Second); quick < 10*members || slow > quick/5 {
			t.Errorf("the same checks sent %d packets when answers were quick, and %d when they were slow", quick, slow)
		}
		pool.Close()
		time.Sleep(time.Minute)
	})
}
