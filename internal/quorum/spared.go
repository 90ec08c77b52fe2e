package quorum

import (
	"context"

	"github.com/longshore-db/longshore/internal/quorum/quorumpb"
	"github.com/longshore-db/longshore/internal/replication"
	"github.com/longshore-db/longshore/internal/rpc"
)

// Spared is process.Spared for a coordinator. It asks the others one by one, since they may have no leader without it.
func Spared(ctx context.Context, pool *rpc.Pool, coordinators []string) bool {
	answers := make(chan *quorumpb.Copy, len(coordinators))
	for _, address := range coordinators {
		go func() {
			answer, _ := quorumpb.NewQuorumClient(pool.Conn(address)).GetCopy(ctx, &quorumpb.CopyRequest{}) // silence is no copy
			answers <- answer
		}()
	}
	voters := map[uint64]bool{}
	for range coordinators {
		if voter := (<-answers).GetVoter(); voter != 0 {
			voters[voter] = true
		}
		if len(voters) == 2 {
			return true
		}
	}
	return false
}

func (s service) GetCopy(context.Context, *quorumpb.CopyRequest) (*quorumpb.Copy, error) {
	seat, status := withDisk(s.q.store.Roster().GetMembers(), s.q.self.Disk), s.q.status()
	if status.LogOnly || status.Phase != replication.Running && status.Phase != replication.Recovering {
		return &quorumpb.Copy{}, nil
	}
	return &quorumpb.Copy{Voter: seat.GetReplica()}, nil
}
