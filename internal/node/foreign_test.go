package node_test

import (
	"log/slog"
	"strings"
	"testing"

	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/transport/rpc"
)

func TestANodeTakesNoCallFromAnotherCluster(t *testing.T) {
	c := newCluster(t, "a", "b", "c")
	c.serve(1, 1, 1)
	call := func(cluster uint64) error {
		server, pool := rpc.NewServer(c.folders.Node, slog.New(slog.DiscardHandler)), rpc.NewPool(c.folders.Node, c.dial)
		defer server.Close()
		defer pool.Close()
		server.SetCluster(cluster, pool)
		_, err := pb.NewLoansClient(pool.Conn(c.machines["a"].address)).Borrow(t.Context(), &pb.LoanRequest{})
		return err
	}
	if err := call(c.cluster); err != nil {
		t.Errorf("from its own cluster: %v", err)
	}
	if err := call(c.cluster + 1); err == nil || !strings.Contains(err.Error(), "different clusters") {
		t.Errorf("from another: %v", err)
	}
}
