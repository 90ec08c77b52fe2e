package process

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
)

func TestProbesFollowTheLifeOfAProcess(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	ctx, askToStop := context.WithCancel(t.Context())
	var health Health
	defer health.Serve(ctx, listener)()
	check := func(readiness string) {
		t.Helper()
		for path, want := range map[string]string{"/readyz": readiness, "/healthz": "200 ok", "/metrics": "404", "/debug/pprof/": "404"} {
			response, err := http.Get("http://" + listener.Addr().String() + path)
			if err != nil {
				t.Fatal(err)
			}
			body, _ := io.ReadAll(response.Body)
			response.Body.Close()
			if got := fmt.Sprintf("%d %s", response.StatusCode, body); !strings.HasPrefix(got, want) {
				t.Errorf("%s gave %q, want %q", path, got, want)
			}
		}
	}
	check("503 opening storage")
	var joined atomic.Bool
	detach := health.Attach(joined.Load)
	check("503 joining")
	joined.Store(true)
	check("200 ok")
	detach()
	check("503 opening storage")
	health.Attach(joined.Load)
	askToStop()
	check("503 stopping")
}
