package node_test

import (
	"context"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/pb"
)

// The leader's sync of a put is held from before the cut until after a read. The put's sender leaves meanwhile.
func TestACutFailsIfALaterReadHasMissedOneOfItsWrites(t *testing.T) {
	c := newCluster(t, "a", "b", "c")
	var armed, blocked atomic.Bool
	released := make(chan struct{})
	release := sync.OnceFunc(func() { close(released) })
	defer release()
	c.machines["a"].stop()
	c.machines["a"].faults = errorfs.InjectorFunc(func(op errorfs.Op) error {
		if armed.Load() && op.Kind == errorfs.OpFileSyncData && strings.HasPrefix(op.Path, "/data/log/") && strings.HasSuffix(op.Path, ".log") {
			blocked.Store(true)
			<-released
		}
		return nil
	})
	c.start("a")
	c.serve(1, 1, 1)
	c.put("t1", "k", "old")

	stream := must(pb.NewBackupsClient(c.pool.Conn(c.machines["a"].address)).Cut(t.Context()))
	span := keys.TableSpan(1)
	must(0, stream.Send(&pb.CutRequest{Cut: 9, Revision: 1 << 40, Piece: &pb.Piece{Shard: 1, Start: span.Start, End: span.End}}))
	take := func(step pb.CutRequest_Step) *pb.CutResponse {
		must(0, stream.Send(&pb.CutRequest{Step: step, Marked: map[uint64]bool{1: true}}))
		return must(stream.Recv())
	}
	take(pb.CutRequest_PIN)

	armed.Store(true)
	ctx, leave := context.WithCancel(t.Context())
	var sender sync.WaitGroup
	sender.Go(func() {
		_, _ = c.kv("a").Put(ctx, &api.PutRequest{Table: "t1", Key: []byte("k"), Value: []byte("new"), Direct: true})
	})
	c.await("the put is being synced", blocked.Load)
	leave()
	sender.Wait()
	take(pb.CutRequest_HOLD)
	take(pb.CutRequest_RELEASE)

	value, _ := c.get("a", "t1", "k") // it fails if the stall has cost the node its lead
	release()
	answer := take(pb.CutRequest_CHECK)
	if pairs := must(c.scan("t1")); value == "old" && pairs[0] == "k=new" && answer.Marked[1] {
		t.Error("the cut has a put that a read after its moment missed")
	}
}
