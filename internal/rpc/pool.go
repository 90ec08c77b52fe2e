package rpc

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/keepalive"

	"github.com/longshore-db/longshore/internal/trust"
)

const (
	// keepaliveTime is the least that gRPC allows. Watch notices a silent peer sooner.
	keepaliveTime  = 10 * time.Second
	connectTimeout = 5 * time.Second
	idleTimeout    = time.Minute
	// idlePerPeer keeps a burst of parallel file copies from paying for new handshakes.
	idlePerPeer = 32
)

// DialFunc opens a connection, as net.Dialer.DialContext does.
type DialFunc = func(ctx context.Context, network, addr string) (net.Conn, error)

// Pool holds a process's connections to nodes and coordinators. It is safe for concurrent use.
type Pool struct {
	dial    DialFunc
	options []grpc.DialOption
	http    *http.Client

	mu     sync.RWMutex
	links  map[string]*link
	closed bool
}

// link is the gRPC connection to one address.
type link struct {
	conn    *grpc.ClientConn
	reads   atomic.Uint64 // rises whenever bytes arrive
	probing atomic.Bool
}

// NewPool returns a pool that dials with dial, or directly if that is nil.
func NewPool(folder *trust.Folder, dial DialFunc) *Pool {
	if dial == nil {
		dial = new(net.Dialer).DialContext
	}
	httpTLS := folder.ClientTLS()
	httpTLS.NextProtos = []string{protocolHTTP}
	return &Pool{
		dial:  dial,
		links: map[string]*link{},
		options: []grpc.DialOption{
			grpc.WithTransportCredentials(credentials.NewTLS(folder.ClientTLS())),
			grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(MaxMessage), grpc.MaxCallSendMsgSize(MaxMessage)),
			grpc.WithReadBufferSize(readBuffer),
			grpc.WithStaticStreamWindowSize(streamWindow),
			grpc.WithStaticConnWindowSize(connectionWindow),
			grpc.WithIdleTimeout(idleTimeout),
			grpc.WithKeepaliveParams(keepalive.ClientParameters{Time: keepaliveTime, Timeout: keepaliveTime}),
			grpc.WithConnectParams(grpc.ConnectParams{
				Backoff:           backoff.Config{BaseDelay: 25 * time.Millisecond, Multiplier: 1.5, Jitter: 0.2, MaxDelay: time.Second},
				MinConnectTimeout: connectTimeout,
			}),
		},
		http: &http.Client{Transport: &http.Transport{
			DialContext:         dial,
			TLSClientConfig:     httpTLS,
			TLSHandshakeTimeout: handshakeTimeout,
			MaxIdleConnsPerHost: idlePerPeer,
			IdleConnTimeout:     idleTimeout,
			DisableCompression:  true,
		}},
	}
}

// Conn returns the shared connection to addr, which dials on first use and again after a break.
// Callers do not close it.
func (p *Pool) Conn(addr string) *grpc.ClientConn { return p.link(addr).conn }

func (p *Pool) link(addr string) *link {
	p.mu.RLock()
	l := p.links[addr]
	p.mu.RUnlock()
	if l != nil {
		return l
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if l = p.links[addr]; l == nil {
		l = p.newLink(addr)
		p.links[addr] = l
		if p.closed {
			_ = l.conn.Close()
		}
	}
	return l
}

func (p *Pool) newLink(addr string) *link {
	l := new(link)
	dialer := grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) {
		conn, err := p.dial(ctx, "tcp", addr)
		if err != nil {
			return nil, err
		}
		return countedConn{conn, &l.reads}, nil
	})
	// The address goes only to the dialer, so no address can make this fail.
	conn, err := grpc.NewClient("passthrough:///"+trust.ServerName, append([]grpc.DialOption{dialer}, p.options...)...)
	if err != nil {
		panic(fmt.Sprintf("rpc: bad dial options: %v", err))
	}
	l.conn = conn
	return l
}

// HTTP returns the client for a Server's handlers, at https://ADDRESS/PATH.
func (p *Pool) HTTP() *http.Client { return p.http }

// Close ends every gRPC call and closes the idle HTTP connections.
func (p *Pool) Close() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.closed = true
	for _, l := range p.links {
		_ = l.conn.Close()
	}
	p.http.CloseIdleConnections()
}

type countedConn struct {
	net.Conn
	reads *atomic.Uint64
}

func (c countedConn) Read(buffer []byte) (int, error) {
	n, err := c.Conn.Read(buffer)
	if n > 0 {
		c.reads.Add(1)
	}
	return n, err
}
