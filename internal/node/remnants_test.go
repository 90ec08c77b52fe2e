package node_test

import (
	"slices"
	"testing"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/pb"
)

// missSplit has c lose power and miss the split of shard 1, which gives table 3 to shard 2. It returns
// that table's pairs, some of which c has only in its log.
func missSplit(t *testing.T) (*cluster, []string) {
	c := newCluster(t, "a", "b", "c", "d", "e")
	c.serve(9, 1, 1)
	c.serve(1, 2, 2)
	want := c.fill("t3", 10, "v")
	must(c.router.Delete(t.Context(), &api.DeleteRequest{Table: "t3", Key: []byte("k00")}))
	c.agree(1, 9)
	c.cut("c")
	c.split(1, keys.TableSpan(3).Start, 2)
	return c, want[1:]
}

func (c *cluster) awaitRemnant(id uint64, name string, has bool) {
	c.Helper()
	c.await(name+" says whether it has a remnant", func() bool {
		report := c.reports[name][id]
		return report.GetState() == pb.ReplicaReport_JOINING && report.Remnant == has
	})
}

// The ways in which the replica that has missed the split can come to its end.
var leftHalfFates = map[string]func(*cluster){
	"dropped":    func(c *cluster) { c.change(func() { delete(c.shards, 1) }) },
	"moved away": func(c *cluster) { c.move(1, "c", "d") },
	"filled by a snapshot": func(c *cluster) {
		c.move(1, "a", "d")
		c.move(1, "b", "e")
	},
	"merged away": func(c *cluster) {
		c.order(1, func(s *pb.Shard) { s.Freeze = &pb.Freeze{Left: 9} })
		c.await("a and b are frozen", func() bool { return c.reports["a"][1].GetFrozenGen() != 0 && c.reports["b"][1].GetFrozenGen() != 0 })
		record := c.shards[1]
		c.absorb(9, 1)
		c.move(9, "a", "d")
		c.move(9, "b", "e")
		c.change(func() { c.shards[1] = record }) // so that the snapshot of shard 9 is what ends the replica
	},
}

func TestTheRightHalfOfAMissedSplitIsRecoveredWhateverBecomesOfTheLeft(t *testing.T) {
	for fate, befall := range leftHalfFates {
		t.Run(fate, func(t *testing.T) {
			c, want := missSplit(t)
			befall(c)
			c.cut("a", "b")
			for range 2 {
				c.start("c")
				c.awaitRemnant(2, "c", true)
				c.cut("c")
			}
			c.start("c")
			c.salvage(2, "c")
			c.settle(2)
			c.expect("t3", want)

			c.put("t3", "k09", "later")
			want[len(want)-1] = "k09=later"
			c.cut("c")
			c.start("c")
			c.expect("t3", want)
		})
	}
}

// The right half has split again. One part has lost two disks, and the other fills the node.
func TestASnapshotTakesOnlyItsOwnKeysFromARemnant(t *testing.T) {
	c, want := missSplit(t)
	c.split(2, keys.Encode(3, []byte("k03")), 3)
	c.split(3, keys.Encode(3, []byte("k06")), 4)
	c.put("t3", "k04", "missed")
	want[3] = "k04=missed"
	c.move(3, "a", "d")
	c.move(3, "b", "e")
	leftHalfFates["dropped"](c)
	c.cut("a", "b")
	c.start("c")
	c.awaitState(3, pb.ReplicaReport_RUNNING, "c")
	c.agree(3, 3)
	c.cut("c")
	c.start("c")
	for _, id := range []uint64{2, 4} {
		c.awaitRemnant(id, "c", true)
		c.salvage(id, "c")
		c.settle(id)
	}
	c.expect("t3", want)
}

// A node with a remnant still gives the half its vote, so one lost disk needs no operator.
func TestAHalfWithOneOtherCopyFillsTheNodeThatHasItsRemnant(t *testing.T) {
	c, want := missSplit(t)
	c.put("t3", "k09", "missed")
	want[len(want)-1] = "k09=missed"
	leftHalfFates["dropped"](c)
	c.cut("a")
	c.change(func() { c.removed = map[string]bool{"a": true} })
	c.start("c")
	c.await("c has its own copy", func() bool { return c.reports["c"][2].GetCoversSpan() })
	c.expect("t3", want)
}

func TestARemnantGoesOnceItsReplicaIsReplacedAndOthersServeItsKeys(t *testing.T) {
	c, _ := missSplit(t)
	leftHalfFates["dropped"](c)
	c.cut("a", "b")
	c.start("c")
	c.awaitRemnant(2, "c", true)
	c.order(2, func(s *pb.Shard) {
		s.Replicas[2] = c.newReplica("c")
		s.Replicas[2].Joiner = true
	})
	c.awaitState(2, pb.ReplicaReport_JOINING, "c")
	c.awaitKept(1, "c")
	c.awaitRemnant(2, "c", true)
	c.change(func() { c.reports["a"] = map[uint64]*pb.ReplicaReport{2: {Leading: true}} }) // it stays down, so no snapshot comes
	c.awaitRemnant(2, "c", false)
}

func TestABrokenReplicaThatMissedASplitIsSavedBeforeASnapshotOfOneHalfErasesIt(t *testing.T) {
	c := newCluster(t, "a", "b", "c")
	c.serve(1, 1, 1)
	c.serve(2, 2, 1)
	want := c.fill("t1", 5, "v")
	c.agree(1, 5)
	unfrozen := c.image("c")
	c.freeze(1, 2)
	c.cut("c")
	c.absorb(1, 2)
	c.machines["c"].disk = unfrozen
	c.start("c")
	c.awaitState(1, pb.ReplicaReport_BROKEN, "c")

	c.change(func() { c.doubts = true }) // as when the right half has lost its other disks
	c.split(1, keys.Encode(1, []byte("k03")), 3)
	c.move(1, "c", "c")
	if got := c.unusedPairs("c"); !slices.Equal(got, want) {
		t.Errorf("c has saved %q", got)
	}
}
