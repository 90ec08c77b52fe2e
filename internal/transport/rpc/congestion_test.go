package rpc_test

import (
	"context"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/base/slowtest"
)

// With every handshake slow, 30 routes become suspect together. Testing each would add 30 handshakes every few seconds.
func TestSlowHandshakesEverywhereCauseFewMore(t *testing.T) {
	slowtest.SkipIfShort(t)
	const routes = 30
	n := newNetwork(t, []string{memberA})
	var dials atomic.Int32
	pool := newPool(t, n.folders.Node, func(ctx context.Context, network, to string) (net.Conn, error) {
		if to != memberA {
			dials.Add(1)
			<-ctx.Done()
		}
		parallel.Sleep(ctx, 2*time.Second)
		return new(net.Dialer).DialContext(ctx, network, n.resolves[memberA])
	})
	if _, err := pool.Identify(testContext(t), memberA); err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), 4*time.Second) // the first test of each is due after 3 s
	defer cancel()
	var calls sync.WaitGroup
	for i := range routes {
		calls.Go(func() { _, _ = pool.Identify(ctx, fmt.Sprint("stalled-", i, ":1")) })
	}
	calls.Wait()
	if extra := dials.Load() - routes; extra > routes/3 {
		t.Errorf("%d slow dials caused %d more", routes, extra)
	}
}
