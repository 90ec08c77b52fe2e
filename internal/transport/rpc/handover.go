package rpc

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"sync"

	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/peer"

	"github.com/longshore-db/longshore/api"
)

// queue is a listener that yields connections whose TLS handshake is done.
type queue struct {
	addr   net.Addr
	conns  chan net.Conn
	closed chan struct{}
	once   sync.Once
}

// queues has a queue for each of a Server's servers.
type queues struct{ grpc, memberGRPC, http *queue }

// handedOver hides a connection's type from net/http, which would close one whose TLS protocol it does not know.
type handedOver struct{ *tls.Conn }

func newQueue(addr net.Addr) *queue {
	return &queue{addr: addr, conns: make(chan net.Conn), closed: make(chan struct{})}
}

func (q *queue) put(conn handedOver) {
	select {
	case q.conns <- conn:
	case <-q.closed:
		_ = conn.NetConn().Close()
	}
}

func (q *queue) Accept() (net.Conn, error) {
	select {
	case conn := <-q.conns:
		return conn, nil
	case <-q.closed:
		return nil, net.ErrClosed
	}
}

func (q *queue) Close() error {
	q.once.Do(func() { close(q.closed) })
	return nil
}

func (q *queue) Addr() net.Addr { return q.addr }

// A caller is who is at the other end of an accepted connection.
type caller struct {
	credentials.TLSInfo
	pass     *pass
	open     context.Context // ends when the connection closes
	traffic  *traffic
	shares   *shares       // the connection's, of the budgets for requests
	versions *api.Versions // nil if it stated none
	run      uint64        // see rpcpb.Opening
	cluster  uint64        // as stated in the Opening
	ofNode   bool
}

func (c handedOver) caller() caller {
	info := tlsInfo(c.Conn)
	raw := c.NetConn().(*accepted)
	return caller{info, raw.pass, raw.open, &raw.traffic, &raw.shares, raw.versions, raw.run, raw.cluster, raw.ofNode}
}

// withCaller does for an HTTP connection's context what gRPC does for its own.
func withCaller(ctx context.Context, conn net.Conn) context.Context {
	return peer.NewContext(ctx, &peer.Peer{Addr: conn.RemoteAddr(), AuthInfo: conn.(handedOver).caller()})
}

// callerOf returns the caller of the gRPC call or HTTP request that ctx belongs to.
func callerOf(ctx context.Context) caller {
	from, _ := peer.FromContext(ctx)
	return from.AuthInfo.(caller)
}

// handshaken gives gRPC connections whose TLS handshake is done already.
type handshaken struct{}

func (handshaken) ServerHandshake(conn net.Conn) (net.Conn, credentials.AuthInfo, error) {
	return conn, conn.(handedOver).caller(), nil
}

func (handshaken) ClientHandshake(_ context.Context, _ string, conn net.Conn) (net.Conn, credentials.AuthInfo, error) {
	return conn, tlsInfo(conn.(*tls.Conn)), nil
}

func tlsInfo(conn *tls.Conn) credentials.TLSInfo {
	return credentials.TLSInfo{
		State:          conn.ConnectionState(),
		CommonAuthInfo: credentials.CommonAuthInfo{SecurityLevel: credentials.PrivacyAndIntegrity},
	}
}

func (handshaken) Info() credentials.ProtocolInfo {
	return credentials.ProtocolInfo{SecurityProtocol: "tls"}
}

func (h handshaken) Clone() credentials.TransportCredentials { return h }

func (handshaken) OverrideServerName(string) error { return errors.ErrUnsupported }
