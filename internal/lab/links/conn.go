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
	cut  *atomic.Bool // nil if it cannot be cut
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

// await waits out a partition.
func (c *conn) await(d direction) error {
	for d.cut != nil && d.cut.Load() {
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
		if err := c.await(c.read); err != nil {
			return 0, err
		}
		c.read.path.pay(n)
	}
	return n, err
}

func (c *conn) Write(p []byte) (written int, err error) {
	for written < len(p) && err == nil {
		if err := c.await(c.write); err != nil {
			return written, err
		}
		n := min(len(p)-written, c.write.path.chunk())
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
