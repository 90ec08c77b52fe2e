package node_test

import (
	"context"
	"slices"
	"testing"

	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/storage/engine"
)

// CheckDeletion calls all keys spare but those of published shards that no node leads.
func (c *fakeCatalog) CheckDeletion(_ context.Context, request *pb.DeletionRequest) (*pb.DeletionResponse, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.busy > 0 {
		c.busy--
		return nil, context.DeadlineExceeded
	}
	var needed keys.Set
	for id, s := range c.shards {
		led := false
		for _, reports := range c.reports {
			led = led || reports[id].GetLeading()
		}
		if s.Published && !led {
			needed.Add(s.Span())
		}
	}
	response := &pb.DeletionResponse{Cluster: c.cluster, Lineage: c.lineage, TableMark: c.tableMark, AllServed: len(needed) == 0}
	for _, held := range request.Copies {
		spare := &pb.SpareKeys{}
		for _, s := range c.shards {
			if s.Span().Overlaps(held.Keys.Span()) {
				spare.RecoveredGen = max(spare.RecoveredGen, s.GetRecoveredGen())
			}
		}
		for _, span := range needed.Gaps(held.Keys.Span()) {
			if !c.doubts {
				spare.Spans = append(spare.Spans, pb.SpanOf(span))
			}
		}
		response.Spare = append(response.Spare, spare)
	}
	if c.kept == nil {
		c.kept = map[string][]*pb.KeptCopy{}
	}
	c.kept[request.Name] = request.Kept
	return response, nil
}

func (c *cluster) awaitKept(count int, names ...string) {
	c.Helper()
	c.await("the nodes say what they keep", func() bool {
		return !slices.ContainsFunc(names, func(name string) bool { return len(c.kept[name]) != count })
	})
}

// recoverKept gives a shard a record whose one replica is new, and goes on from what its node has kept.
func (c *cluster) recoverKept(s *pb.Shard, name string) {
	c.change(func() {
		r := c.newReplica(name)
		r.Joiner = true
		s.Replicas, s.Leader, s.Gen, s.Settled = []*pb.Replica{r}, r.Id, c.revision, false
		s.Survivor = &pb.Survivor{Replica: r.Id, Incarnation: r.Incarnation, Gen: s.Gen}
		s.RecoveredGen, c.shards[s.Id] = s.Gen, s
	})
	c.settle(s.Id)
}

func TestAReplicaWithoutARecordIsKeptUntilItIsProvenSpare(t *testing.T) {
	c := newCluster(t, "a", "b", "c")
	c.serve(1, 1, 1)
	want := c.fill("t1", 5, "v")
	var record *pb.Shard
	c.change(func() {
		record, c.doubts = c.shards[1], true
		delete(c.shards, 1)
	})
	c.awaitKept(1, "a", "b", "c")
	c.cut("a")
	c.change(func() { delete(c.kept, "a") })
	c.start("a")
	c.awaitKept(1, "a")
	c.await("a says where its log ended", func() bool { return len(c.kept["a"]) == 1 && c.kept["a"][0].LogIndex > 5 })

	c.recoverKept(record, "a")
	c.expect("t1", want)
	c.change(func() { c.doubts = false })
	c.awaitKept(0, "a", "b", "c")
}

func TestNothingIsDeletedOnTheWordOfACatalogThatHasLackedTables(t *testing.T) {
	c := newCluster(t, "a", "b", "c")
	c.change(func() { c.tableMark = 10 })
	c.serve(1, 1, 1)
	want := c.fill("t1", 5, "v")
	var record *pb.Shard
	c.change(func() {
		record, c.tableMark = c.shards[1], 9
		delete(c.shards, 1)
	})
	c.await("a has noticed", func() bool { return must(engine.ReadIdentity(c.machines["a"].disk, "/data")).Outran })
	c.change(func() { c.tableMark = 11 }) // it has given the ids out again
	c.awaitKept(1, "a")
	c.recoverKept(record, "a")
	c.expect("t1", want)
}

// The log has acknowledged writes, which `export --from-disk` can add to any earlier copy.
func TestALateReplicasLogIsKeptUntilItIsProvenSpare(t *testing.T) {
	c := newCluster(t, "a", "b", "c", "d")
	c.load(1, keys.TableSpan(1))
	c.order(1, func(s *pb.Shard) {
		s.State, s.Settled, s.Published, s.Replicas[2] = pb.Shard_SEALED, true, true, c.newReplica("d")
		s.Replicas[2].Late, s.Job = true, 1 // no such job runs, so it never loads
	})
	c.awaitState(1, pb.ReplicaReport_RUNNING, "a", "b", "d")
	c.change(func() {
		if c.doubts = true; c.reports["d"][1].Filled {
			t.Error("the replica has data")
		}
		delete(c.shards, 1)
	})
	c.awaitKept(1, "d")
	c.cut("d")
	c.change(func() { delete(c.kept, "d") })
	c.start("d")
	c.awaitKept(1, "d")
	c.change(func() { c.doubts = false })
	c.awaitKept(0, "d")
}
