package objstore

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/longshore-db/longshore/internal/base/parallel"
)

func TestAFailureToReachTheStoreNamesItsCause(t *testing.T) {
	for name, value := range map[string]string{
		"AWS_ACCESS_KEY_ID": "dummy", "AWS_SECRET_ACCESS_KEY": "dummy", "AWS_EC2_METADATA_DISABLED": "true",
		"AWS_CONFIG_FILE": os.DevNull, "AWS_SHARED_CREDENTIALS_FILE": os.DevNull,
	} {
		t.Setenv(name, value)
	}
	for _, c := range []struct {
		scheme string
		proxy  int // the status that it answers, or 0 for no proxy
		want   string
		denied bool
	}{
		{"https", 0, "the name store.invalid does not resolve", false},
		{"https", http.StatusForbidden, "access denied by the proxy at proxy.invalid:3128 (403", true},
		{"https", http.StatusBadGateway, "through the proxy at proxy.invalid:3128 (502", false},
		{"http", http.StatusProxyAuthRequired, "access denied by the proxy at proxy.invalid:3128 (407", true},
	} {
		proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { http.Error(w, "no", c.proxy) }))
		defer proxy.Close()
		store, err := Open(t.Context(), "s3://b?endpoint="+c.scheme+"://store.invalid", Options{
			LookupHost: func(_ context.Context, host string) ([]string, error) {
				if host != "proxy.invalid" {
					return nil, &net.DNSError{Name: host, Err: "no such host"}
				}
				return []string{"127.0.0.1"}, nil
			},
			Dial: func(ctx context.Context, network, _ string) (net.Conn, error) {
				return new(net.Dialer).DialContext(ctx, network, proxy.Listener.Addr().String())
			},
		})
		if err != nil {
			t.Fatal(err)
		}
		defer store.Close()
		if store.(*cloudStore).transport.proxy = http.ProxyURL(nil); c.proxy != 0 {
			store.(*cloudStore).transport.proxy = http.ProxyURL(&url.URL{Scheme: "http", Host: "proxy.invalid:3128", User: url.UserPassword("u", "hunter2")})
		}
		_, readErr := store.Read(t.Context(), "x", 0, -1)
		for _, err := range []error{readErr, store.Put(t.Context(), "x", strings.NewReader("x"))} {
			if err == nil || !strings.Contains(err.Error(), c.want) || strings.Contains(err.Error(), "hunter2") || errors.Is(err, ErrDenied) != c.denied {
				t.Errorf("want %q, denied %v; got %v", c.want, c.denied, err)
			}
		}
	}
}

// slowToAnswer is a store whose first byte always takes 20 s.
type slowToAnswer struct{ Store }

func (slowToAnswer) Read(ctx context.Context, _ string, _, _ int64) (Object, error) {
	if !parallel.Sleep(ctx, 20*time.Second) {
		return Object{}, ctx.Err()
	}
	return Object{ReadCloser: io.NopCloser(strings.NewReader("x")), Size: 1}, nil
}

func TestTheTimeoutGrowsForAStoreThatIsSlowToAnswer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		body, err := Retrying(slowToAnswer{}).Get(t.Context(), "x")
		if err != nil {
			t.Fatal(err)
		}
		defer body.Close()
		if got, err := io.ReadAll(body); string(got) != "x" {
			t.Errorf("read %q: %v", got, err)
		}
	})
}
