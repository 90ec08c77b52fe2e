package node

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/replication"
)

// checksums serves pb.Replicas.
type checksums struct {
	pb.UnimplementedReplicasServer
	n *node
}

// Checksum has every voter watch for a mark, commits the mark, and gathers what
// each of them summed there.
func (c *checksums) Checksum(ctx context.Context, request *pb.ChecksumRequest) (*pb.ChecksumResponse, error) {
	n := c.n
	n.mu.RLock()
	r := n.named(request.Shard)
	n.mu.RUnlock()
	if r == nil {
		return nil, api.Errorf(api.Reason_REASON_WRONG_NODE, "unavailable: %s does not hold shard %d", n.cfg.Name, request.Shard)
	}
	if r.status().Asleep {
		_ = r.group.Load().Read(ctx) // which wakes the shard, and waits for its leader's first commit
	}
	group := r.status()
	if !group.Leading {
		return nil, n.failure(&replication.NotLeaderError{Leader: group.Leader})
	}

	voters := group.Voters
	if request.LeaderOnly {
		voters = slices.DeleteFunc(slices.Clone(voters), func(voter replication.Member) bool { return voter.ID != r.id })
	}
	var watching, summing sync.WaitGroup
	defer summing.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	asking, stopAsking := withTimeToReply(ctx) // so that a replica which hangs does not hide the others' answers
	defer stopAsking()
	mark := rand.Uint64()
	sums := make([]*pb.SumResponse, len(voters))
	errs := make([]error, len(voters))
	for i, voter := range voters {
		watching.Add(1)
		watches := sync.OnceFunc(watching.Done)
		if deadline, ok := ctx.Deadline(); ok {
			defer time.AfterFunc(time.Until(deadline)/2, watches).Stop()
		}
		summing.Go(func() {
			sum := &pb.SumRequest{Shard: r.shard, Replica: voter.ID, Mark: mark, Start: request.Start, End: request.End, Uncached: request.Uncached}
			sums[i], errs[i] = c.ask(asking, n.address(voter.Node), sum, watches)
		})
	}
	watching.Wait()
	commit, cancelCommit := context.WithTimeout(ctx, 10*time.Second)
	defer cancelCommit()
	if err := r.propose(commit, &pb.ShardCommand{Command: &pb.ShardCommand_Mark{Mark: mark}}); err != nil {
		return nil, api.Errorf(api.Reason_REASON_UNAVAILABLE, "unavailable: shard %d cannot commit (%v); try again", r.shard, err)
	}
	summing.Wait()

	response := &pb.ChecksumResponse{}
	for i, voter := range voters {
		if voter.ID == r.id && api.ReasonOf(errs[i]) == api.Reason_REASON_WRONG_NODE {
			return nil, errs[i]
		}
		if sums[i].GetLate() {
			response.Late = append(response.Late, voter.Node)
			continue
		}
		answer := &pb.ReplicaSums{Node: voter.Node, Tables: sums[i].GetTables()}
		if errs[i] != nil {
			answer.Error, answer.Damaged = status.Convert(errs[i]).Message(), status.Code(errs[i]) == codes.DataLoss
		}
		response.Replicas = append(response.Replicas, answer)
	}
	return response, nil
}

// ask calls watching once the replica is watching for the mark, or has failed.
func (c *checksums) ask(ctx context.Context, address string, request *pb.SumRequest, watching func()) (*pb.SumResponse, error) {
	defer watching()
	ctx, cancel := c.n.pool.Watch(ctx, address)
	defer cancel()
	stream, err := pb.NewMarksClient(c.n.pool.Conn(address)).Sum(ctx, request)
	if err != nil {
		return nil, err
	}
	if first, err := stream.Recv(); err != nil || first.Late {
		return first, err
	}
	watching()
	return stream.Recv()
}
