package rpc

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
)

func TestARelayDoesNotDialAnAddressThatAMemberHasLeft(t *testing.T) {
	member := newLimitedServer(t)
	stranger, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer stranger.Close()
	var left atomic.Bool
	relay := NewPool(member.folders.Node, func(ctx context.Context, network, addr string) (net.Conn, error) {
		if left.Load() {
			addr = stranger.Addr().String()
		}
		return new(net.Dialer).DialContext(ctx, network, addr)
	})
	defer relay.Close()
	relays := func() bool {
		conn, err := relay.dialForRelay(t.Context(), member.addr)
		return err == nil && conn.Close() == nil
	}
	for tries := 0; relay.link(member.addr).reachDirectly() != nil || !relays(); tries++ {
		if tries == 20 { // each has a time limit, which a busy machine may miss
			t.Fatal("it does not relay to the member")
		}
	}
	if left.Store(true); relays() {
		t.Error("it relays to another program")
	}
}
