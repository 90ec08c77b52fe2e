package coordinator

import (
	"context"

	"github.com/longshore-db/longshore/internal/pb"
)

// Availability implements pb.ControlServer. It looks at every shard, because the records no longer
// say which of them had a replica on the disk that the caller has set aside.
func (c *coordinator) Availability(ctx context.Context, _ *pb.AvailabilityRequest) (*pb.AvailabilityResponse, error) {
	l, err := c.confirmed(ctx)
	if err != nil {
		return nil, err
	}
	defer l.rlock()()
	if l.ctx.Err() != nil {
		return nil, errDeposed
	}
	for s := range l.view.ShardsFrom(nil) {
		if s.State == pb.Shard_SEALED && !l.view.Serves(s) {
			return &pb.AvailabilityResponse{}, nil
		}
	}
	return &pb.AvailabilityResponse{AllServing: true}, nil
}
