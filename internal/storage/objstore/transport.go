package objstore

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"strings"
)

// errProxyRefuses is an ErrDenied that no change of the store's credentials would cure.
var errProxyRefuses = fmt.Errorf("%w by the proxy", ErrDenied)

const checkProxy = "check the proxy's rules, and this process's HTTPS_PROXY, HTTP_PROXY and NO_PROXY"

// namingTransport says which of the resolver, the proxy and the store is to blame for a failure.
type namingTransport struct{ *http.Transport }

func newNamingTransport(t *http.Transport) namingTransport {
	t.OnProxyConnectResponse = func(_ context.Context, proxy *url.URL, _ *http.Request, resp *http.Response) error {
		if resp.StatusCode == http.StatusOK {
			return nil
		}
		return proxyAnswer{proxy.Host, resp.StatusCode}
	}
	return namingTransport{t}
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

// RoundTrip implements http.RoundTripper.
func (t namingTransport) RoundTrip(req *http.Request) (*http.Response, error) {
	resp, err := t.Transport.RoundTrip(req)
	if err == nil {
		// Without TLS there is no tunnel, and a proxy's refusal arrives as if it were the store's, which is always XML.
		answer := proxyAnswer{status: resp.StatusCode}
		if answer.Unwrap() != nil && req.URL.Scheme == "http" && !strings.Contains(resp.Header.Get("Content-Type"), "xml") {
			if answer.host = t.proxyFor(req); answer.host != "" {
				return nil, errors.Join(answer, resp.Body.Close())
			}
		}
		return resp, nil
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
	return nil, fmt.Errorf("the store at %s does not answer (%w): check that it is running and reachable", req.URL.Host, err)
}

// proxyFor returns the host of the proxy that req goes through, or "".
func (t namingTransport) proxyFor(req *http.Request) string {
	if t.Proxy != nil {
		if proxy, _ := t.Proxy(req); proxy != nil {
			return proxy.Host
		}
	}
	return ""
}
