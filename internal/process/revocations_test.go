package process

import (
	"log/slog"
	"net"
	"testing"
	"time"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/transport/rpc"
	"github.com/longshore-db/longshore/internal/transport/trust"
	"github.com/longshore-db/longshore/internal/transport/trust/trusttest"
	"github.com/longshore-db/longshore/internal/version"
)

type markedFolder uint32

func (f markedFolder) Format() uint32        { return uint32(f) }
func (markedFolder) MarkFormat(uint32) error { return nil }

func TestAnEmptiedProcessRefusesTheSharedCredentialsIfAnotherDoes(t *testing.T) {
	folders := trusttest.Folders(t, "c:1")
	start := func(format uint32) (*Revocations, *rpc.Server) {
		folder := folders.Issue(t, trust.Holder{Role: trust.Node, Name: "n"}, time.Hour)
		server, pool := rpc.NewServer(folder, slog.New(slog.DiscardHandler)), rpc.NewPool(folder, nil)
		server.CheckVersions(version.NewGate(markedFolder(format)), pool)
		t.Cleanup(func() { pool.Close(); server.Close() })
		return NewRevocations(server, pool), server
	}
	for format, refuses := range map[uint32]bool{5: false, 6: true} {
		peer, server := start(format)
		peer.Join(1)
		peer.Add([]*api.Revocation{{Name: trust.SharedName}})
		peer.MarkInformed()
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		go func() { _ = server.Serve(listener) }()
		emptied, _ := start(0)
		emptied.ask(t.Context(), []string{listener.Addr().String()})
		before := emptied.RefusesShared()
		if emptied.Join(1); !emptied.Own().Has(trust.SharedName) || before != refuses || emptied.RefusesShared() != refuses {
			t.Errorf("beside format %d it refuses them: %v, and once it has joined: %v", format, before, emptied.RefusesShared())
		}
	}
}

func TestAnEmptyProcessKeepsOnlyTheRevocationsOfTheClusterThatItJoins(t *testing.T) {
	folder := trusttest.Folders(t, "c:1").Node
	server, pool := rpc.NewServer(folder, slog.New(slog.DiscardHandler)), rpc.NewPool(folder, nil)
	t.Cleanup(func() { pool.Close(); server.Close() })
	empty := NewRevocations(server, pool)
	empty.Hear(1, []*api.Revocation{{Name: "ours"}})
	empty.Hear(2, []*api.Revocation{{Name: "theirs"}})
	if !server.Revoked().Has("ours") || len(empty.Own().List()) > 0 {
		t.Errorf("with no cluster, it refuses %v and would store %v", server.Revoked().List(), empty.Own().List())
	}
	empty.Join(1)
	if refused := server.Revoked(); !refused.Has("ours") || refused.Has("theirs") || empty.Own().Has("theirs") {
		t.Errorf("it refuses %v and would store %v", refused.List(), empty.Own().List())
	}
}
