package objstore

import (
	"context"
	"crypto/tls"
	"net/http/httptrace"
	"sync/atomic"
)

// A route says which connection a request takes. The zero route takes any from the pool; every other dials a new one.
type route struct {
	failures int    // of earlier tries of this request
	address  string // if set, the only one to dial
}

type routeKey struct{}

// Retry returns the context for a call that has failed so many times in a row. If that is at least once, the call
// looks up the store's name again, dials a new connection, and waits for credentials that are being reloaded.
// Successive retries go to successive addresses of the name.
func Retry(ctx context.Context, failures int) context.Context {
	if failures == 0 {
		return ctx
	}
	return withRoute(ctx, route{failures: failures})
}

func withRoute(ctx context.Context, r route) context.Context {
	return context.WithValue(ctx, routeKey{}, r)
}

func routeOf(ctx context.Context) route {
	r, _ := ctx.Value(routeKey{}).(route)
	return r
}

// traceConnection returns a context whose requests record the last connection to the store that they used.
func traceConnection(ctx context.Context) (context.Context, *atomic.Pointer[storeConn]) {
	used := new(atomic.Pointer[storeConn])
	return httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(got httptrace.GotConnInfo) {
		conn := got.Conn
		for secure, ok := conn.(*tls.Conn); ok; secure, ok = conn.(*tls.Conn) { // twice through an HTTPS proxy
			conn = secure.NetConn()
		}
		if conn, ok := conn.(*storeConn); ok {
			used.Store(conn)
		}
	}}), used
}
