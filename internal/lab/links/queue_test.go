package links

import (
	"bytes"
	"io"
	"net"
	"testing"
)

func TestQueuedBytesArriveInOrderBeforeTheEnd(t *testing.T) {
	n, caller, callee := connect(t, (*Network).UseQueues)
	n.Host(1).SetRate(20_000_000)
	data := bytes.Repeat([]byte("0123456789abcdefg"), 200_000)
	go func() {
		must(caller.Write(data))
		check(caller.(*net.TCPConn).CloseWrite())
	}()
	if got := must(io.ReadAll(callee)); !bytes.Equal(got, data) || n.Host(1).In.Passed() != int64(len(data)) {
		t.Fatalf("received %d bytes of %d, and charged %d", len(got), len(data), n.Host(1).In.Passed())
	}
}

func TestGatewayCarriesOnlyItsOwnDirection(t *testing.T) {
	n, caller, callee := connect(t, func(n *Network) { n.SetGateway([]Host{n.Host(0)}, []Host{n.Host(1)}, 1_000_000) })
	must(caller.Write([]byte("ask")))
	must(io.ReadFull(callee, make([]byte, 3)))
	must(callee.Write([]byte("answer")))
	must(io.ReadFull(caller, make([]byte, 6)))
	if got := n.state.gateway.Passed(); got != 3 {
		t.Errorf("the gateway carried %d bytes, want 3", got)
	}
}
