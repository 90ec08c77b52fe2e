package node_test

import (
	"testing"

	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/pb"
)

// Two voters of a split's right half are moved away while their disks lack it. The third cannot
// elect a leader alone, so the move ends only if their nodes create the leaving replicas.
func TestLeavingReplicasThatMissedASplitStillVote(t *testing.T) {
	c := newCluster(t, "a", "b", "c", "d", "e")
	old := c.image("a")
	c.serve(1, 1, 1)
	c.cut("c")
	c.split(1, keys.Encode(1, []byte("k04")), 2)
	want := c.fill("t1", 10, "v")
	c.move(1, "b", "d") // d's log begins after the split, so nobody replays it
	c.cut("a")
	c.machines["a"].disk = old
	c.order(2, func(s *pb.Shard) {
		s.Leaving, s.Leader = []*pb.Replica{s.Replicas[0], s.Replicas[2]}, 0
		s.Replicas[0], s.Replicas[2] = c.newReplica("d"), c.newReplica("e")
		s.Replicas[0].Joiner, s.Replicas[2].Joiner = true, true
	})
	c.start("a")
	c.start("c")
	c.settle(2)
	c.expect("t1", want)
	c.agree(2, 6)
}
