package node

import (
	"context"
	"slices"
	"time"

	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/pb"
)

// A damaged replica that can only be replaced on its own node is deleted first, and it may hold the last
// good copy of a block whose rot elsewhere nobody has found. So it has the others read their copies from
// their disks, and the coordinator waits until the leader's is known to be whole.

const (
	// maxCopyChecks bounds the shards for which one node has that done at once.
	maxCopyChecks = 4
	// A check that fails is repeated after leastRecheck, and then ever more slowly. One that passes is
	// repeated after maxRecheck, or after recheckFactor times its own length if that is longer.
	leastRecheck  = 250 * time.Millisecond
	maxRecheck    = 30 * time.Second
	recheckFactor = 20
)

// wholeCopies are the nodes whose copies were read whole after damage, a value of replica.unreadable, was found.
type wholeCopies struct {
	damage *string
	nodes  []string
}

// describeDamage adds to a report what is known of damage in or beside the replica. Only the reconciler calls it.
func (r *replica) describeDamage(report *pb.ReplicaReport) {
	report.AwaitsNeighbours = r.awaitsNeighbours.Load()
	damage := r.unreadable.Load()
	if damage == nil {
		return
	}
	report.Unreadable = *damage
	if whole := r.whole.Load(); whole != nil && whole.damage == damage {
		report.WholeCopies = whole.nodes
	} else {
		r.whole.Store(&wholeCopies{damage: damage})
		r.n.tasks.Go(func() { r.watchCopies(damage) })
	}
}

// watchCopies keeps r.whole up to date for as long as r has that damage and is on this node.
func (r *replica) watchCopies(damage *string) {
	n := r.n
	for retry, rest := leastRecheck, time.Duration(0); parallel.Sleep(n.ctx, rest); {
		select {
		case n.scales.copies <- struct{}{}:
		case <-n.ctx.Done():
			return
		}
		n.mu.RLock()
		wanted := slices.Contains(n.replicas[r.shard], r)
		n.mu.RUnlock()
		last := r.whole.Load()
		if !wanted || last.damage != damage || r.unreadable.Load() != damage {
			<-n.scales.copies
			return
		}
		began, leader := time.Now(), r.status().Leader.Node
		nodes := r.checkCopies(n.ctx, leader)
		<-n.scales.copies
		r.whole.CompareAndSwap(last, &wholeCopies{damage, nodes})
		n.work.kick(r.shard)
		if rest, retry = retry, min(2*retry, maxRecheck); slices.Contains(nodes, leader) {
			rest, retry = max(maxRecheck, recheckFactor*time.Since(began)), leastRecheck
		}
	}
}

// checkCopies returns the nodes whose copies of r's shard can be read whole. Any that cannot report that themselves.
func (r *replica) checkCopies(ctx context.Context, leader string) (nodes []string) {
	state, address := r.state.Load(), r.n.address(leader)
	if state == nil || address == "" {
		return nil
	}
	ctx, cancel := r.n.pool.Watch(ctx, address)
	defer cancel()
	request := &pb.ChecksumRequest{Shard: r.shard, Start: state.Span.Start, End: state.Span.End}
	response, err := pb.NewReplicasClient(r.n.pool.Conn(address)).Checksum(ctx, request)
	if err != nil {
		r.n.log.Debug("cannot check the other copies of a damaged replica", "shard", r.shard, "error", err)
	}
	for _, sums := range response.GetReplicas() {
		if sums.Error == "" {
			nodes = append(nodes, sums.Node)
		}
	}
	return nodes
}
