package rpc

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/credentials"

	"github.com/longshore-db/longshore/internal/base/parallel"
)

const (
	// hearLimit is how long a drain waits for a caller, which may be paused or cut off, to confirm that it
	// will send no more calls.
	hearLimit = 1500 * time.Millisecond
	// drainQuiet is how long no KV call must have run before a drain ends. In that time the last calls
	// to arrive reach their handlers, and the last replies leave.
	drainQuiet = 100 * time.Millisecond
	drainPoll  = 10 * time.Millisecond
)

// Drain tells gRPC callers to open no more calls here, and returns once they have confirmed that and their
// KV calls have been answered, or ctx ends. A write that Close cuts off has an unknown outcome, whereas one
// that was never sent can go to another node. Streams that are open stay open until Close.
func (s *Server) Drain(ctx context.Context) {
	if !s.enter() {
		return
	}
	// Close ends both.
	s.running.Go(s.grpc.GracefulStop)
	s.running.Go(s.memberGRPC.GracefulStop)
	s.running.Done()
	began := time.Now()
	for busy := began; time.Since(busy) < drainQuiet && parallel.Sleep(ctx, drainPoll); {
		if s.serving.Load() > 0 || s.takingCalls.Load() > 0 && time.Since(began) < s.hearLimit {
			busy = time.Now()
		}
	}
}

// countingConns is handshaken for a server. It counts the connections on which a new call may yet arrive.
type countingConns struct {
	handshaken
	takingCalls *atomic.Int64
}

func (c countingConns) ServerHandshake(conn net.Conn) (net.Conn, credentials.AuthInfo, error) {
	conn, from, err := c.handshaken.ServerHandshake(conn)
	if err != nil {
		return nil, nil, err
	}
	c.takingCalls.Add(1)
	drained := sync.OnceFunc(func() { c.takingCalls.Add(-1) })
	context.AfterFunc(from.(caller).open, drained)
	return &drainedConn{Conn: conn, drained: drained}, from, nil
}

// Of HTTP/2's frames: see RFC 9113, sections 4.1 and 6.8.
const (
	frameHeaderSize = 9
	goAwayFrame     = 7
)

// A drainedConn calls drained once it has sent its second GOAWAY frame. gRPC sends that when the caller has confirmed
// the first, and takes no call afterwards. It has no way to tell of this, and GracefulStop also waits for open streams.
type drainedConn struct {
	net.Conn
	drained func()

	// gRPC makes one write at a time.
	header  [frameHeaderSize]byte
	filled  int // bytes of header
	payload int // bytes to go before the next header
	goAways int
}

func (c *drainedConn) Write(p []byte) (int, error) {
	n, err := c.Conn.Write(p)
	for sent := p[:n]; len(sent) > 0; {
		skipped := min(c.payload, len(sent))
		copied := copy(c.header[c.filled:], sent[skipped:])
		sent, c.payload, c.filled = sent[skipped+copied:], c.payload-skipped, c.filled+copied
		if c.filled == frameHeaderSize {
			c.filled, c.payload = 0, int(c.header[0])<<16|int(c.header[1])<<8|int(c.header[2])
			if c.header[3] == goAwayFrame {
				c.goAways++
			}
		}
	}
	if c.goAways >= 2 {
		c.drained()
	}
	return n, err
}
