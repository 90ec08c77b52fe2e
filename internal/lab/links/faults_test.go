package links

import (
	"errors"
	"io"
	"net"
	"os"
	"testing"
	"time"
)

// passes reports whether n bytes that one end writes reach the other soon.
func passes(from, to net.Conn, n int, timeout time.Duration) bool {
	must(from.Write(make([]byte, n)))
	check(to.SetReadDeadline(time.Now().Add(timeout)))
	_, err := io.ReadFull(to, make([]byte, n))
	if !errors.Is(err, os.ErrDeadlineExceeded) {
		check(err)
	}
	return err == nil
}

const short, long = 200 * time.Millisecond, time.Minute

func TestLostLargePacketsLetSmallOnesPassAndOutlastHeal(t *testing.T) {
	n, caller, callee := connect(t)
	n.SetLoss(n.Host(0), n.Host(1), LargePackets)
	n.Heal()
	if !passes(caller, callee, 100, long) || !passes(callee, caller, 2000, long) {
		t.Error("a small message, or a large one in the other direction, was lost")
	}
	if passes(caller, callee, 2000, short) {
		t.Error("a large message passed")
	}
}

func TestForgottenConnectionsStallAndNewOnesWork(t *testing.T) {
	n, caller, callee := connect(t)
	n.Forget()
	if passes(caller, callee, 1, short) || passes(callee, caller, 1, short) {
		t.Error("a forgotten connection carried a byte")
	}
	n.Redirect(n.Host(1), n.Host(0))
	other := must(net.Listen("tcp", n.Host(0).Listen))
	defer other.Close()
	caller = must(n.Outside().Dial(t.Context(), "tcp", n.Host(1).Advertise))
	defer caller.Close()
	callee = must(other.Accept())
	defer callee.Close()
	if !passes(caller, callee, 1, long) {
		t.Error("a new connection did not reach the host that the address was redirected to")
	}
}
