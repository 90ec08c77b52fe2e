package node_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/pb"
)

// salvage orders a node's replica of a shard to go on alone.
func (c *cluster) salvage(id uint64, name string) {
	c.order(id, func(s *pb.Shard) {
		s.Replicas = slices.DeleteFunc(s.Replicas, func(r *pb.Replica) bool { return r.Node != name })
		s.Leader, s.RecoveredGen = s.Replicas[0].Id, s.Gen
		s.Survivor = &pb.Survivor{Replica: s.Leader, Incarnation: c.hellos[name].Incarnation, Gen: s.Gen}
	})
}

// missMerges cuts shard 1 at each key, and merges the parts again after c has frozen them and lost power.
func missMerges(t *testing.T, cuts ...string) (*cluster, []string) {
	c := newCluster(t, "a", "b", "c")
	c.serve(1, 1, 1)
	want := c.fill("t1", 10, "v")
	for i, key := range cuts {
		c.split(uint64(i+1), keys.Encode(1, []byte(key)), uint64(i+2))
	}
	for i := range cuts {
		c.freeze(1, uint64(i+2))
	}
	c.cut("c")
	for i := range cuts {
		c.absorb(1, uint64(i+2))
	}
	return c, want
}

func (c *cluster) leaveLastCopy(id uint64) {
	c.Helper()
	c.cut("a", "b")
	c.start("c")
	c.await("c has all the keys", func() bool { return c.reports["c"][id].GetCoversSpan() })
}

func TestASurvivorMakesUpForTheMergesThatItMissed(t *testing.T) {
	for _, cuts := range [][]string{{"k04"}, {"k02", "k04", "k07"}} {
		t.Run(fmt.Sprint(len(cuts)), func(t *testing.T) {
			c, want := missMerges(t, cuts...)
			c.leaveLastCopy(1)
			c.salvage(1, "c")
			c.settle(1)
			c.expect("t1", want)
		})
	}
}

func TestASurvivorThatMissedAMergeCarriesOutTheSplitThatIsOrdered(t *testing.T) {
	c, _ := missMerges(t, "k04")
	c.cut("a", "b")
	c.order(1, func(s *pb.Shard) { s.Split = &pb.Split{Key: keys.Encode(1, []byte("k06")), Right: 3} })
	c.leaveLastCopy(1)
	c.salvage(1, "c")
	c.settle(1)
	c.await("the right half has its keys", func() bool { return c.reports["c"][3].GetCoversSpan() })
}

// The right half of the split lies partly in the survivor and partly in its frozen neighbour.
func TestASurvivorThatMissedAMergeAndASplitGathersAllItsKeys(t *testing.T) {
	c, _ := missMerges(t, "k04")
	c.split(1, keys.Encode(1, []byte("k02")), 3)
	c.leaveLastCopy(1)
	c.salvage(1, "c")
	c.await("c reports the end of both", func() bool {
		return slices.Equal(c.reports["c"][1].GetEnd(), keys.TableSpan(1).End)
	})
}

func TestAShardThatIsAheadOfItsOrderDoesNotCallItDone(t *testing.T) {
	c := newCluster(t, "a", "b", "c")
	c.serve(1, 1, 1)
	c.order(1, func(s *pb.Shard) { s.Gen += 1000 })
	c.settle(1)
	c.cut("a", "b", "c")
	c.order(1, func(s *pb.Shard) { s.Fences = []*pb.Fence{{Table: 1, Version: pb.Tombstone}} })
	for _, name := range []string{"a", "b", "c"} {
		c.start(name)
	}
	c.await("a leader reports", func() bool {
		for _, reports := range c.reports {
			if r := reports[1]; r.GetLeading() {
				if r.DoneGen != 0 || r.FencedGen != 0 {
					t.Errorf("the order at gen %d is reported as %v", c.shards[1].Gen, r)
				}
				return true
			}
		}
		return false
	})
}

// The survivor must not carry out the second split, whose right half would reach past its record.
func TestASurvivorThatMissedASplitReportsItsEndWhileAnotherIsOrdered(t *testing.T) {
	c := newCluster(t, "a", "b", "c")
	c.serve(1, 1, 1)
	c.fill("t1", 10, "v")
	c.cut("c")
	c.split(1, keys.Encode(1, []byte("k06")), 2)
	c.cut("a", "b")
	c.order(1, func(s *pb.Shard) { s.Split = &pb.Split{Key: keys.Encode(1, []byte("k03")), Right: 3} })
	c.start("c")
	c.await("c has all the keys", func() bool { return c.reports["c"][1].GetCoversSpan() })

	c.salvage(1, "c")
	c.await("c reports the end that it has", func() bool {
		return slices.Equal(c.reports["c"][1].GetEnd(), keys.TableSpan(1).End)
	})
}
