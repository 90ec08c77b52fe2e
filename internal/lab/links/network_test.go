package links

import (
	"bytes"
	"errors"
	"io"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/longshore-db/longshore/internal/base/slowtest"
)

func must[T any](v T, err error) T {
	check(err)
	return v
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

// connect returns both ends of a connection from host 0 to host 1, which is proxied by a second view of
// the network, as by another process.
func connect(t *testing.T, setUp ...func(*Network)) (n *Network, caller, callee net.Conn) {
	path := filepath.Join(t.TempDir(), "network")
	n = must(New(path, 2))
	for _, change := range setUp {
		change(n)
	}
	joined := must(Join(path))
	check(joined.Serve(joined.Host(1)))
	l := must(net.Listen("tcp", n.Host(1).Listen))
	caller = must(n.Host(0).Dial(t.Context(), "tcp", n.Host(1).Advertise))
	callee = must(l.Accept())
	t.Cleanup(func() {
		_, _, _ = l.Close(), caller.Close(), callee.Close()
		check(errors.Join(joined.Close(), n.Close()))
	})
	return n, caller, callee
}

func TestBytesArriveAndAreChargedToBothEnds(t *testing.T) {
	n, caller, callee := connect(t)
	n.Host(0).SetRate(20_000_000)
	data := bytes.Repeat([]byte("0123456789abcdefg"), 200_000)
	go func() {
		must(caller.Write(data))
		check(caller.(*net.TCPConn).CloseWrite())
	}()
	if got := must(io.ReadAll(callee)); !bytes.Equal(got, data) {
		t.Fatalf("received %d other bytes", len(got))
	}
	must(callee.Write([]byte("thanks")))
	check(callee.Close())
	if got := must(io.ReadAll(caller)); string(got) != "thanks" {
		t.Fatalf("the reply is %q", got)
	}
	a, b, size := n.Host(0), n.Host(1), int64(len(data))
	if got := [4]int64{a.Out.Passed(), b.In.Passed(), b.Out.Passed(), a.In.Passed()}; got != [4]int64{size, size, 6, 6} {
		t.Errorf("charged %v", got)
	}
}

func TestACallerThatGivesUpOnASilentHostIsLetGo(t *testing.T) {
	slowtest.SkipIfShort(t)
	_, caller, _ := connect(t)
	check(caller.(*net.TCPConn).CloseWrite())
	check(caller.SetReadDeadline(time.Now().Add(time.Minute)))
	if _, err := io.ReadAll(caller); err != nil {
		t.Errorf("the proxy kept the connection: %v", err)
	}
}

func TestCutStallsOneDirectionUntilHealed(t *testing.T) {
	n, caller, callee := connect(t)
	n.Cut([]Host{n.Host(0)}, []Host{n.Host(1)})
	must(caller.Write([]byte("held")))
	check(caller.(*net.TCPConn).CloseWrite())
	must(callee.Write([]byte("x")))
	must(caller.Read(make([]byte, 1)))

	check(callee.SetReadDeadline(time.Now().Add(200 * time.Millisecond)))
	if _, err := callee.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("a read across the cut ended with %v", err)
	}
	check(callee.SetReadDeadline(time.Time{}))
	n.Heal()
	if got := must(io.ReadAll(callee)); string(got) != "held" {
		t.Fatalf("after healing, received %q", got)
	}
}

func TestIsolatedHostDiesSilently(t *testing.T) {
	n, caller, callee := connect(t)
	n.Isolate(n.Host(1))
	check(callee.Close())
	check(caller.SetReadDeadline(time.Now().Add(200 * time.Millisecond)))
	if _, err := caller.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("a read from the isolated host ended with %v", err)
	}
}
