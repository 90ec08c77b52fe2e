package catalog

import (
	"fmt"

	"github.com/longshore-db/longshore/internal/pb"
)

// salvage orders one replica of a shard that has lost its majority to go on alone.
//
// Every other member leaves the record at once, so that its node deletes it and it can never vote
// again. Abandoned replicas with new ids take the two other places, and ordinary repair replaces
// them once the shard serves.
func (c *Catalog) salvage(cmd *pb.Salvage) error {
	s, err := c.editAt(cmd.At)
	if err != nil {
		return err
	}
	survivor := s.Member(cmd.Replica)
	if survivor == nil || !s.Published || c.Vanished(survivor) || c.Absorbing(s) {
		return fmt.Errorf("salvaging replica %d of shard %d: %w", cmd.Replica, s.Id, ErrStale)
	}
	survivor.Abandoned = false
	replicas := []*pb.Replica{survivor}
	for _, old := range s.Replicas {
		if old.Node != survivor.Node && len(replicas) < Copies {
			vacant := c.newReplica(old.Node)
			vacant.Joiner, vacant.Abandoned, vacant.Incarnation = true, true, c.nodes[old.Node].Incarnation
			replicas = append(replicas, vacant)
		}
	}
	s.Replicas, s.Leaving, s.Leader = replicas, nil, survivor.Id
	c.order(s)
	s.Survivor = &pb.Survivor{Replica: survivor.Id, Incarnation: c.nodes[survivor.Node].Incarnation, Gen: s.Gen}
	c.putShard(s)
	return nil
}
