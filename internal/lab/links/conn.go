package links

import (
	"net"
	"sync/atomic"
	"time"
)

// cutPoll is how often a stalled connection looks for the end of a partition.
const cutPoll = 20 * time.Millisecond

// direction is one way through a connection.
type direction struct {
	path Path
	pair *pair // nil if it has no faults
	// The connection is forgotten once *generation has moved on from born.
	generation *atomic.Int64
	born       int64
}

// stalled reports whether a write of n bytes is held up. Opening and closing count as a write of none.
func (d direction) stalled(n int) bool {
	if d.pair == nil {
		return false
	}
	loss := Loss(d.pair.loss.Load())
	return d.pair.cut.Load() || loss == AllPackets || loss == LargePackets && n > smallPacket || d.generation.Load() != d.born
}

// conn charges the bytes that it reads and writes.
type conn struct {
	net.Conn
	read, write direction
	closed      atomic.Bool
}

// Pace returns c with what it reads charged to one path and what it writes to another.
func Pace(c net.Conn, read, write Path) net.Conn {
	return &conn{Conn: c, read: direction{path: read}, write: direction{path: write}}
}

// await waits until n bytes can pass.
func (c *conn) await(d direction, n int) error {
	for d.stalled(n) {
		if c.closed.Load() {
			return net.ErrClosed
		}
		time.Sleep(cutPoll)
	}
	return nil
}

func (c *conn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p[:min(len(p), c.read.path.chunk())])
	if n > 0 {
		if err := c.await(c.read, n); err != nil {
			return 0, err
		}
		c.read.path.pay(n)
	}
	return n, err
}

func (c *conn) Write(p []byte) (written int, err error) {
	for written < len(p) && err == nil {
		n := min(len(p)-written, c.write.path.chunk())
		if err := c.await(c.write, n); err != nil {
			return written, err
		}
		c.write.path.pay(n)
		n, err = c.Conn.Write(p[written : written+n])
		written += n
	}
	return written, err
}

func (c *conn) Close() error {
	c.closed.Store(true)
	return c.Conn.Close()
}

// WrapListener returns l with wrap applied to each connection that it accepts.
func WrapListener(l net.Listener, wrap func(net.Conn) net.Conn) net.Listener {
	return wrappedListener{l, wrap}
}

type wrappedListener struct {
	net.Listener
	wrap func(net.Conn) net.Conn
}

func (l wrappedListener) Accept() (net.Conn, error) {
	c, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return l.wrap(c), nil
}
