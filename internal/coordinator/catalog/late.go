package catalog

import (
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/longshore-db/longshore/internal/pb"
)

// A restore may seal a shard before its late replicas have loaded. Invariants:
//  1. A replica never becomes late again.
//  2. The planned leader is not late.
//  3. A shard with a late member keeps its Content, and neither splits nor merges.

func (c *Catalog) updateLate(cmd *pb.UpdateLate) error {
	s := proto.CloneOf(c.shardByID[cmd.Shard])
	r := s.Member(cmd.Replica)
	if !r.GetLate() || s.State != pb.Shard_SEALED {
		return fmt.Errorf("replica %d of shard %d is not late: %w", cmd.Replica, cmd.Shard, ErrStale)
	}
	r.Late, r.Urgency = !cmd.Filled, cmd.Urgency
	c.putShard(s)
	if job := c.unfinished[s.Job]; job != nil && cmd.Filled {
		job.FilledMs = c.now
	}
	return nil
}

// spreadFirstPass has the seal of a loading shard wait for its third replica too, if the other two share a zone that it is not in.
func (c *Catalog) spreadFirstPass(s *pb.Shard) {
	var zones []string
	for _, r := range s.Replicas {
		if !r.Late {
			zones = append(zones, c.nodes[r.Node].Zone)
		}
	}
	if len(zones) == 2 && zones[0] == zones[1] {
		for _, r := range s.Replicas {
			r.Late = r.Late && c.nodes[r.Node].Zone == zones[0]
		}
	}
}

// forgetContent drops the description of what a shard was made of, once no replica can need it.
func forgetContent(s *pb.Shard) {
	if s.Published && s.Content.GetReadBack() != nil && !s.HasLate() {
		s.Content = &pb.Content{Epoch: s.Content.Epoch, PublishedWith: s.Content.PublishedWith}
	}
}
