package rpc_test

import (
	"context"
	"net"
	"sync/atomic"
	"testing"

	"google.golang.org/grpc"

	"github.com/longshore-db/longshore/internal/base/slowtest"
	"github.com/longshore-db/longshore/internal/transport/rpc/rpcpb"
)

// The first dial is lost in a cut, and the test of the path is the first to get through.
func TestAHealedPathCostsOneHandshake(t *testing.T) {
	slowtest.SkipIfShort(t)
	n := newNetwork(t, []string{memberA})
	var dials atomic.Int32
	pool := newPool(t, n.folders.Node, func(ctx context.Context, network, to string) (net.Conn, error) {
		if to != memberA || dials.Add(1) == 1 {
			<-ctx.Done()
		}
		return new(net.Dialer).DialContext(ctx, network, n.resolves[memberA])
	})
	if _, err := rpcpb.NewPathsClient(pool.Conn(memberA)).Echo(testContext(t), &rpcpb.Padding{}, grpc.WaitForReady(true)); err != nil {
		t.Fatal(err)
	}
	if handshakes := dials.Load() - 1; handshakes != 1 {
		t.Errorf("it cost %d", handshakes)
	}
}
