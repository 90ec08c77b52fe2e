package coordinator

import (
	"slices"

	"google.golang.org/grpc"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/pb"
)

// shardsChunk bounds the shards that a listing describes under one hold of the lock. Describing an unhealthy one costs more
// than taking a report, and a reader gets the lock after every writer. So a larger chunk would slow the reports that mend it.
const shardsChunk = listChunk / 8

// ListShards implements api.AdminServer.
func (c *coordinator) ListShards(r *api.ListShardsRequest, stream grpc.ServerStreamingServer[api.ListShardsResponse]) error {
	l, err := c.confirmedUnless(stream.Context(), r.AcceptUnconfirmed)
	if err != nil {
		return err
	}
	if err := l.accounted(stream.Context()); err != nil {
		return err
	}
	for from := []byte(nil); ; {
		response := &api.ListShardsResponse{}
		if response.Shards, from, err = l.describeShards(from); err != nil {
			return err
		}
		if err := stream.Send(response); err != nil || len(response.Shards) < shardsChunk {
			return err
		}
	}
}

// describeShards returns one chunk of the shards from a key on, and the key to go on from.
func (l *leader) describeShards(from []byte) (shards []*api.Shard, next []byte, err error) {
	defer l.rlock()()
	if l.ctx.Err() != nil {
		return nil, nil, errDeposed
	}
	for s := range l.view.ShardsFrom(from) {
		if len(shards) == shardsChunk {
			break
		}
		shards, next = append(shards, l.describeShard(s)), s.End
	}
	return shards, next, nil
}

func (l *leader) describeShard(s *pb.Shard) *api.Shard {
	v := l.view
	leader, _ := v.Leader(s)
	shard := &api.Shard{Id: s.Id, Leader: leader.GetNode(), Note: v.Note(s), DoubledUp: v.DoubledUp(s)}
	shard.StoredBytes, shard.LogicalBytes = v.Sizes(s)
	if load := v.Load(s.Id); load != nil {
		shard.RequestsPerSecond, shard.BytesPerSecond = rounded(load.Rates)
	}
	for _, r := range v.Holders(s) {
		shard.Replicas = append(shard.Replicas, r.Node)
	}
	switch {
	case s.State == pb.Shard_LOADING || s.State == pb.Shard_DAMAGED && slices.ContainsFunc(v.Pending(s), (*pb.TableRecord).GetDeferred):
		shard.State, shard.Leader = "loading", s.Member(s.Leader).Node
	case s.State == pb.Shard_DAMAGED:
		shard.State = "damaged"
	default:
		a := v.Availability(s)
		shard.State, shard.Asleep = a.Word(), a.Serves() && v.Asleep(s)
	}
	return shard
}
