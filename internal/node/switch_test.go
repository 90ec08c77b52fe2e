package node_test

import (
	"slices"
	"testing"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/node"
	"github.com/longshore-db/longshore/internal/node/shard"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/version"
)

// fenceForSwitch closes a shard's table at version 1.
func (c *cluster) fenceForSwitch(id, table uint64) {
	c.Helper()
	c.change(func() { c.version = version.Newest })
	c.order(id, func(s *pb.Shard) { s.Fences = []*pb.Fence{{Table: table, Version: 1, Switching: true}} })
	c.settle(id)
}

// patch writes a pair at version 1, as a switch does.
func (c *cluster) patch(table uint64, key, value string, nodes ...string) {
	c.Helper()
	batch := shard.Batch{Writes: []keys.Write{{Key: keys.Encode(table, []byte(key)), Value: []byte(value)}}, Version: 1, Patch: true}
	for tries := range 1000 {
		conn := c.pool.Conn(c.machines[nodes[tries%len(nodes)]].address)
		if response, err := pb.NewPatchesClient(conn).Write(c.Context(), &pb.PatchWrites{Batches: []*pb.ShardBatch{batch.Pack()}}); err == nil && len(response.Failed) == 0 {
			return
		}
	}
	c.Fatal("no node takes the patch's write")
}

// The catalog has opened the table, as it does when a switch is discarded, and the shard has yet to hear of that.
func TestNoReadComesBeforeALateWriteOfASwitch(t *testing.T) {
	c := newCluster(t, "a", "b", "c")
	c.serve(1, 1, 1)
	c.put("t1", "k", "damaged")
	c.fenceForSwitch(1, 1)
	c.change(func() { c.tables["t1"] = &api.LocateResponse{TableId: 1, Version: 2} })
	for _, name := range []string{"a", "b", "c"} {
		if value, err := c.get(name, "t1", "k"); err == nil {
			t.Errorf("%s has read %q", name, value)
		}
	}
	c.patch(1, "k", "late", "a", "b", "c")
	c.order(1, func(s *pb.Shard) { s.Fences = []*pb.Fence{{Table: 1, Version: 2}} })
	c.expect("t1", []string{"k=late"})
}

func TestADiskShowsASwitchThroughAMergeThatItHasOnlyLogged(t *testing.T) {
	c := newCluster(t, "a", "b", "c")
	c.serve(1, 1, 1)
	c.serve(2, 2, 1)
	c.fenceForSwitch(2, 2)
	c.freeze(1, 2)
	c.cut("c")
	c.absorb(1, 2)
	c.patch(2, "k", "half of the patch", "a", "b")
	c.logWithoutApplying("half of the patch")
	copies := slices.DeleteFunc(contentsOf(c.machines["c"].disk).Copies, func(o node.Copy) bool { return !o.State.Span.Overlaps(keys.TableSpan(2)) })
	if len(copies) < 2 || slices.ContainsFunc(copies, func(o node.Copy) bool { return !o.State.Switching(2) }) {
		t.Errorf("not all of %d copies show the switch", len(copies))
	}
}
