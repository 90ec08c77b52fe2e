package coordinator

import (
	"google.golang.org/grpc"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/pb"
)

// ListShards implements api.AdminServer.
func (c *coordinator) ListShards(_ *api.ListShardsRequest, stream grpc.ServerStreamingServer[api.ListShardsResponse]) error {
	l, err := c.confirmed(stream.Context())
	if err != nil {
		return err
	}
	if err := l.informed(stream.Context()); err != nil {
		return err
	}
	for from := []byte(nil); ; {
		response := &api.ListShardsResponse{}
		unlock := l.rlock()
		for s := range l.view.ShardsFrom(from) {
			if len(response.Shards) == listChunk {
				break
			}
			response.Shards, from = append(response.Shards, l.describeShard(s)), s.End
		}
		unlock()
		if err := stream.Send(response); err != nil || len(response.Shards) < listChunk {
			return err
		}
	}
}

func (l *leader) describeShard(s *pb.Shard) *api.Shard {
	v := l.view
	leader, _ := v.Leader(s)
	shard := &api.Shard{Id: s.Id, Leader: leader.GetNode(), Note: v.Note(s)}
	shard.StoredBytes, shard.LogicalBytes = v.Sizes(s)
	for _, r := range v.Holders(s) {
		shard.Replicas = append(shard.Replicas, r.Node)
	}
	switch {
	case s.State == pb.Shard_LOADING:
		shard.State, shard.Leader = "loading", s.Member(s.Leader).Node
	case s.State == pb.Shard_DAMAGED:
		shard.State = "damaged"
	case v.Serves(s):
		shard.State = "serving"
	case v.Down(s):
		shard.State = "unavailable"
	default:
		shard.State = "electing"
	}
	return shard
}
