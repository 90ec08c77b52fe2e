package replication

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"net"
	"os"
	"os/exec"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc/test/bufconn"

	"github.com/longshore-db/longshore/internal/base/slowtest"
)

var inBubble = flag.Bool("in-bubble", false, "run a test of onSimulatedClock in this process; name only one")

// onSimulatedClock runs a test of real hosts in a synctest bubble, where a busy machine causes no false alarm.
//
// The test gets a process of its own, since Pebble keeps channels in pools that a bubble cannot share.
// A wait for a mutex stops the clock, so the test must not stall a disk that somebody writes under one.
func onSimulatedClock(t *testing.T, test func(*testing.T)) {
	slowtest.SkipIfShort(t)
	if *inBubble {
		synctest.Test(t, func(t *testing.T) {
			time.Sleep(time.Until(time.Date(2100, 1, 1, 0, 0, 0, 0, time.UTC))) // past the real start of the process
			test(t)
		})
		return
	}
	t.Parallel()
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.v", "-test.timeout=10m", "-test.run=^"+t.Name()+"$", "-in-bubble")
	if output, err := child.CombinedOutput(); err != nil || !bytes.Contains(output, []byte("--- PASS: "+t.Name())) {
		t.Fatalf("%v\n%s", err, output)
	}
}

var lastPort atomic.Int64

// listen opens the process's address. A socket would stop a simulated clock, so in a bubble it is in memory.
func (p *process) listen() net.Listener {
	if *inBubble {
		listener := bufconn.Listen(1 << 20)
		p.addr, p.connect = fmt.Sprint("127.0.0.1:", lastPort.Add(1)), listener.DialContext
		return listener
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	p.cluster.check(err)
	p.addr = listener.Addr().String()
	p.connect = func(ctx context.Context) (net.Conn, error) { return new(net.Dialer).DialContext(ctx, "tcp", p.addr) }
	return listener
}
