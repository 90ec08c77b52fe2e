package objstore

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

// errProxyRefuses is an ErrDenied that no change of the store's credentials would cure.
var errProxyRefuses = fmt.Errorf("%w by the proxy", ErrDenied)

const checkProxy = "check the proxy's rules, and this process's HTTPS_PROXY, HTTP_PROXY and NO_PROXY"

const (
	// idleConnections is above any caller's concurrency. Paced downloads come in bursts, and a smaller
	// pool would close and redial connections between them.
	idleConnections  = 2048
	idleTimeout      = 90 * time.Second
	handshakeTimeout = 10 * time.Second
)

// transport carries one store's requests, each on the connection that its route asks for. It follows no redirect.
// Its errors say which of the resolver, the proxy and the store is to blame.
type transport struct {
	dialer *spreadingDialer
	pools  atomic.Pointer[pools]
	// These two may be replaced before the first request.
	proxy       func(*http.Request) (*url.URL, error)
	authorities func(context.Context) (*x509.CertPool, error)

	reloading sync.Mutex // guards reloaded
	reloaded  time.Time
}

// pools holds the connections that were made under one set of authorities.
type pools struct{ shared, singleUse *http.Transport }

func newTransport(o Options) *transport {
	t := &transport{proxy: http.ProxyFromEnvironment, authorities: systemAuthorities}
	t.dialer = newSpreadingDialer(o, t.closeIdle)
	t.trust(nil)
	return t
}

// trust replaces the pools with ones that accept these authorities. Nil means the system's.
func (t *transport) trust(roots *x509.CertPool) {
	shared := &http.Transport{
		DialContext: t.dialer.DialContext,
		Proxy:       func(req *http.Request) (*url.URL, error) { return t.proxy(req) },
		OnProxyConnectResponse: func(_ context.Context, proxy *url.URL, _ *http.Request, resp *http.Response) error {
			if resp.StatusCode == http.StatusOK {
				return nil
			}
			return proxyAnswer{proxy.Host, resp.StatusCode}
		},
		TLSClientConfig:       &tls.Config{RootCAs: roots},
		TLSHandshakeTimeout:   handshakeTimeout,
		ExpectContinueTimeout: time.Second,
		MaxIdleConnsPerHost:   idleConnections,
		IdleConnTimeout:       idleTimeout,
		DisableCompression:    true,
		Protocols:             new(http.Protocols),
	}
	shared.Protocols.SetHTTP1(true) // stores cap each connection, so do not multiplex
	singleUse := shared.Clone()
	singleUse.MaxIdleConnsPerHost = -1
	if old := t.pools.Swap(&pools{shared, singleUse}); old != nil {
		old.shared.CloseIdleConnections()
	}
}

func (t *transport) closeIdle() {
	p := t.pools.Load()
	p.shared.CloseIdleConnections()
	p.singleUse.CloseIdleConnections() // ends the dials that nobody waits for
}

// proxyAnswer is a proxy's own answer to a request for the store. It holds only the proxy's host,
// as its URL may have a password.
type proxyAnswer struct {
	host   string
	status int
}

func (a proxyAnswer) Error() string {
	text := fmt.Sprintf("at %s (%d %s): %s", a.host, a.status, http.StatusText(a.status), checkProxy)
	if a.Unwrap() != nil {
		return errProxyRefuses.Error() + " " + text
	}
	return "no connection to the store through the proxy " + text
}

func (a proxyAnswer) Unwrap() error {
	if a.status == http.StatusForbidden || a.status == http.StatusProxyAuthRequired {
		return errProxyRefuses
	}
	return nil
}

// Do sends one request. It makes the transport an HTTP client for the clouds' SDKs.
func (t *transport) Do(req *http.Request) (*http.Response, error) {
	p := t.pools.Load()
	pool := p.shared
	if routeOf(req.Context()) != (route{}) {
		pool = p.singleUse
	}
	resp, err := pool.RoundTrip(req)
	if err == nil {
		// Without TLS there is no tunnel, and a proxy's refusal arrives as if it were the store's, which is XML or JSON.
		answer := proxyAnswer{status: resp.StatusCode}
		format := resp.Header.Get("Content-Type")
		if answer.Unwrap() != nil && req.URL.Scheme == "http" && !strings.Contains(format, "xml") && !strings.Contains(format, "json") {
			if answer.host = t.proxyFor(req); answer.host != "" {
				return nil, errors.Join(answer, resp.Body.Close())
			}
		}
		noteDate(req.Context(), resp)
		resp.Body = watchAnswer(req.Context(), resp.Body)
		return resp, nil
	}
	if errors.Is(context.Cause(req.Context()), errStalled) {
		// Whatever has silenced this connection may have silenced the idle ones, which would each cost a longer wait.
		p.shared.CloseIdleConnections()
	}
	if _, answered := errors.AsType[proxyAnswer](err); answered || req.Context().Err() != nil {
		return nil, err
	}
	if lookup, ok := errors.AsType[*net.DNSError](err); ok {
		return nil, fmt.Errorf("the name %s does not resolve (%w): check its spelling and this machine's name servers", lookup.Name, lookup)
	}
	if op, ok := errors.AsType[*net.OpError](err); ok && op.Op == "proxyconnect" {
		return nil, fmt.Errorf("the proxy at %s does not answer (%w): %s", t.proxyFor(req), op.Err, checkProxy)
	}
	return nil, fmt.Errorf("the store at %s does not answer (%w): check that it is running and reachable", req.URL.Host, withoutQueries{err})
}

// withoutQueries is an error of net/http, less any queries. It quotes a malformed answer, which may echo the request's signature.
type withoutQueries struct{ error }

var queryPattern = regexp.MustCompile(`\?[^\s"]+`)

func (e withoutQueries) Error() string { return queryPattern.ReplaceAllString(e.error.Error(), "") }
func (e withoutQueries) Unwrap() error { return e.error }

// proxyFor returns the host of the proxy that req goes through, or "".
func (t *transport) proxyFor(req *http.Request) string {
	if proxy, _ := t.proxy(req); proxy != nil {
		return proxy.Host
	}
	return ""
}
