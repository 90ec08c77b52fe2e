package node

import (
	"context"

	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/rpc"
)

// spared is process.Spared for a node.
func spared(ctx context.Context, pool *rpc.Pool, coordinators []string) bool {
	response, _ := pb.NewControlClient(rpc.NewLeader(pool, coordinators)).Availability(ctx, &pb.AvailabilityRequest{}) // silence is no
	return response.GetAllSpare()
}
