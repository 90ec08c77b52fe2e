package node_test

import (
	"context"
	"net"
	"sync/atomic"

	"github.com/longshore-db/longshore/internal/transport/rpc"
)

// power carries all of one node's connections, which send nothing once it is off.
type power struct {
	net.Listener
	next rpc.DialFunc
	off  atomic.Bool
}

func (p *power) Accept() (net.Conn, error) { return p.wire(p.Listener.Accept()) }

func (p *power) dial(ctx context.Context, network, address string) (net.Conn, error) {
	return p.wire(p.next(ctx, network, address))
}

func (p *power) wire(conn net.Conn, err error) (net.Conn, error) {
	if err != nil {
		return nil, err
	}
	return poweredConn{conn, p}, nil
}

type poweredConn struct {
	net.Conn
	power *power
}

func (c poweredConn) Write(data []byte) (int, error) {
	if c.power.off.Load() {
		return 0, net.ErrClosed
	}
	return c.Conn.Write(data)
}
