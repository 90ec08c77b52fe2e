package node

import (
	"bytes"
	"context"
	"log/slog"
	"net"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/node/shard"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/process"
	"github.com/longshore-db/longshore/internal/replication"
	"github.com/longshore-db/longshore/internal/transport/trust/trusttest"
)

func TestOnlyASnapshotThatIsInstalledErasesARemnant(t *testing.T) {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	n, err := open(t.Context(), process.Config{
		Name: "a", Data: "/data", FS: vfs.NewMem(), Folder: trusttest.Folders(t, "127.0.0.1:1").Node, Log: slog.New(slog.DiscardHandler),
		Dial: func(context.Context, string, string) (net.Conn, error) { return nil, net.ErrClosed },
	})
	check(err)
	defer n.close()
	state, kept := &shard.State{Span: keys.TablesSpan(1, 2)}, keys.TableSpan(1)
	source, err := n.engine.Claim(state.Span)
	check(err)
	view, err := source.View()
	check(err)
	var body bytes.Buffer
	check(view.Stream(t.Context(), &body))
	view.Close()
	check(source.Release())
	check(n.remnants.addEmpty(kept, 1))
	r := n.newReplica(1, 2)
	if _, err := r.Stage(t.Context(), state.Marshal(), bytes.NewReader(body.Bytes())); err == nil {
		t.Fatal("a snapshot is taken before the node knows whether its shard was recovered")
	}
	n.mu.Lock()
	n.orders.records[1] = &pb.Shard{Id: 1, Replicas: []*pb.Replica{{Id: 2, Node: "a", Disk: n.engine.DiskID()}}}
	n.mu.Unlock()
	stage := func() replication.Staged {
		s, err := r.Stage(t.Context(), state.Marshal(), bytes.NewReader(body.Bytes()))
		check(err)
		return s
	}

	if stage().Discard(); !n.remnants.cover(kept) {
		t.Fatal("a snapshot that the replica refused has erased the remnant")
	}

	s := stage()
	busy, err := n.engine.Claim(keys.TableSpan(2))
	check(err)
	if err := s.Install(1); err == nil || !n.remnants.cover(kept) {
		t.Fatalf("an install on keys that became busy gave %v, or has erased the remnant", err)
	}
	check(busy.Release())
	check(stage().Install(1))
	if _, holds := r.heldSpan(); !holds || n.remnants.exist() {
		t.Error("the snapshot has not taken the remnant's place")
	}
}
