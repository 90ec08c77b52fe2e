package coordinator

import (
	"context"

	"github.com/longshore-db/longshore/internal/coordinator/health"
	"github.com/longshore-db/longshore/internal/pb"
)

// Availability implements pb.ControlServer. It answers for every shard, because the records no longer
// say which of them had a replica on the disk that the caller has set aside.
func (c *coordinator) Availability(ctx context.Context, _ *pb.AvailabilityRequest) (*pb.AvailabilityResponse, error) {
	l, err := c.confirmed(ctx)
	if err != nil {
		return nil, err
	}
	defer l.lock()()
	for l.ctx.Err() == nil && l.view.Classify(health.PieceShards) {
		l.yield()
	}
	if l.ctx.Err() != nil {
		return nil, errDeposed
	}
	return &pb.AvailabilityResponse{AllServing: l.view.Count(health.IsNotServing) == 0}, nil
}
