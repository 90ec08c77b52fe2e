package client_test

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/client"
	"github.com/longshore-db/longshore/internal/transport/rpc"
	"github.com/longshore-db/longshore/internal/transport/trust/trusttest"
)

// cancelledDuringOutage is a directory whose first wait finds table 7 restoring, and whose second
// gets no answer. By the third, a cancel has removed that table and left a ready one.
type cancelledDuringOutage struct {
	api.UnimplementedDirectoryServer
	address string
	calls   atomic.Int32
}

func (d *cancelledDuringOutage) ListServers(context.Context, *api.ListServersRequest) (*api.ListServersResponse, error) {
	return &api.ListServersResponse{Addresses: []string{d.address}}, nil
}

func (d *cancelledDuringOutage) WaitTables(_ context.Context, r *api.WaitTablesRequest) (*api.WaitTablesResponse, error) {
	restoring := []uint64{7, 8}
	switch call := d.calls.Add(1); {
	case call == 1 && r.Awaited != nil:
		return &api.WaitTablesResponse{Tables: 2, Awaited: &api.TableSet{Bounds: restoring}}, nil
	case call <= 2:
		return nil, api.Errorf(api.Reason_REASON_UNAVAILABLE, "unavailable")
	case slices.Equal(r.Awaited.GetBounds(), restoring):
		return nil, api.Errorf(api.Reason_REASON_RESTORE_FAILED, "a table is gone")
	}
	return &api.WaitTablesResponse{Tables: 1}, nil
}

func TestAWaitNoticesACancelWhileItWasDisconnected(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	address := listener.Addr().String()
	folders := trusttest.Folders(t, address)
	server := rpc.NewServer(folders.Node, slog.New(slog.DiscardHandler))
	api.RegisterDirectoryServer(server, &cancelledDuringOutage{address: address})
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Close)

	c, err := client.Open(folders.ClientDir)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = c.Close() })
	if tables, err := c.WaitTables(t.Context(), "t/*"); !errors.Is(err, client.ErrRestoreFailed) {
		t.Errorf("got %d tables, %v", tables, err)
	}
}
