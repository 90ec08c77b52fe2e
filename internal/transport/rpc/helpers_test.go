package rpc_test

import (
	"context"
	"log/slog"
	"net"
	"testing"
	"time"

	"github.com/longshore-db/longshore/internal/transport/rpc"
	"github.com/longshore-db/longshore/internal/transport/trust"
)

// serve starts a server on loopback and returns it and its address.
func serve(t *testing.T, folder *trust.Folder, register func(*rpc.Server)) (*rpc.Server, string) {
	t.Helper()
	return serveLogging(t, folder, slog.New(slog.DiscardHandler), register)
}

func serveLogging(t *testing.T, folder *trust.Folder, log *slog.Logger, register func(*rpc.Server)) (*rpc.Server, string) {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	server := rpc.NewServer(folder, log)
	register(server)
	done := make(chan error, 1)
	go func() { done <- server.Serve(listener) }()
	t.Cleanup(func() {
		server.Close()
		if err := <-done; err != nil {
			t.Errorf("Serve: %v", err)
		}
	})
	return server, listener.Addr().String()
}

func newPool(t *testing.T, folder *trust.Folder, dial rpc.DialFunc) *rpc.Pool {
	pool := rpc.NewPool(folder, dial)
	t.Cleanup(pool.Close)
	return pool
}

// testContext bounds a test that would otherwise hang.
func testContext(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	t.Cleanup(cancel)
	return ctx
}
