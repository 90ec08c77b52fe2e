package process

import (
	"context"
	"io"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"golang.org/x/net/netutil"
)

const (
	// healthConnections bounds the descriptors that callers without a certificate can take.
	healthConnections = 16
	healthTimeout     = time.Second
)

// Health answers a supervisor's probes over plain HTTP. It outlives the runs of a process, so it
// also answers while storage is being opened. It is safe for concurrent use.
type Health struct {
	ready atomic.Pointer[func() bool] // nil between runs
}

// Attach makes ready the answer to /readyz, until detach is called. It does nothing on a nil Health.
func (h *Health) Attach(ready func() bool) (detach func()) {
	if h == nil {
		return func() {}
	}
	h.ready.Store(&ready)
	return func() { h.ready.Store(nil) }
}

// Serve answers on listener until stop is called. Once ctx has ended, the process is stopping and so not ready.
func (h *Health) Serve(ctx context.Context, listener net.Listener) (stop func()) {
	mux := http.NewServeMux()
	mux.HandleFunc("GET /healthz", func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, "ok\n") })
	mux.HandleFunc("GET /readyz", func(w http.ResponseWriter, _ *http.Request) {
		switch ready := h.ready.Load(); {
		case ctx.Err() != nil:
			http.Error(w, "stopping", http.StatusServiceUnavailable)
		case ready == nil:
			http.Error(w, "opening storage", http.StatusServiceUnavailable)
		case !(*ready)():
			http.Error(w, "joining the cluster", http.StatusServiceUnavailable)
		default:
			_, _ = io.WriteString(w, "ok\n")
		}
	})
	server := &http.Server{Handler: mux, ReadTimeout: healthTimeout, WriteTimeout: healthTimeout, MaxHeaderBytes: 8 << 10}
	server.SetKeepAlivesEnabled(false)
	done := make(chan struct{})
	go func() {
		defer close(done)
		_ = server.Serve(netutil.LimitListener(listener, healthConnections)) // if it fails, so do the probes
	}()
	return func() {
		_ = server.Close()
		<-done
	}
}
