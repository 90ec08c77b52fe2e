package coordinator

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/coordinator/raftgroup/quorumpb"
	"github.com/longshore-db/longshore/internal/pb"
)

// lockTimeout is how long the leader waits for another coordinator to name its lock.
const lockTimeout = 2 * time.Second

// ownLock names this coordinator's lock on its data folder or, where the system cannot tell, this run of the process.
func (c *coordinator) ownLock() *pb.CoordinatorLock {
	return &pb.CoordinatorLock{Name: c.Name, Lock: cmp.Or(c.copies.Run.Lock, fmt.Sprint(c.copies.Run.Id))}
}

// GetLock implements pb.ControlServer. A clone may reach the original's coordinators, but those apply none of its changes.
func (c *coordinator) GetLock(ctx context.Context, r *pb.LockRequest) (*pb.CoordinatorLock, error) {
	for {
		var follows bool
		var applied chan struct{}
		c.read(func() { follows, applied = c.catalog.Term() == r.Term, c.applied })
		if follows {
			return c.ownLock(), nil
		}
		select {
		case <-applied:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

// locks implements [jobs.Nodes.Locks].
func (l *leader) locks(ctx context.Context) []*pb.CoordinatorLock {
	var marked bool
	l.read(func() { marked = l.catalog.Term() == l.term })
	if !marked {
		_, _ = l.commit(nil) // or else the leadership ends
	}
	ctx, cancel := context.WithTimeout(ctx, lockTimeout)
	defer cancel()
	others := slices.DeleteFunc(slices.Clone(l.quorum.Seated()), func(seat *quorumpb.Seat) bool { return seat.Name == l.Name })
	locks := make([]*pb.CoordinatorLock, len(others))
	var calls parallel.Tasks
	for i, seat := range others {
		calls.Go(func() {
			locks[i], _ = pb.NewControlClient(l.pool.Conn(l.quorum.AddressOf(seat.Name))).GetLock(ctx, &pb.LockRequest{Term: l.term})
		})
	}
	calls.Wait()
	return append(slices.DeleteFunc(locks, func(lock *pb.CoordinatorLock) bool { return lock == nil }), l.ownLock())
}
