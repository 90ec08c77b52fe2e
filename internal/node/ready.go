package node

import (
	"maps"
	"slices"
	"sync/atomic"

	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/replication"
)

// readiness returns a function that reports whether this run has joined the cluster with its data. It stays true from
// then on, since a node serves without coordinators, and trouble elsewhere must not take it out of service.
func (n *node) readiness() func() bool {
	var joined atomic.Bool
	return func() bool {
		if !joined.Load() && n.hasJoined() && n.hasItsCopies() {
			joined.Store(true)
		}
		return joined.Load()
	}
}

// hasJoined reports whether the node has a coordinator's orders or borrowed records, and none of its replicas is still recovering from the restart.
func (n *node) hasJoined() bool {
	n.mu.RLock()
	admitted, replicas := n.orders.revision > 0 || len(n.orders.borrowed) > 0, slices.Concat(slices.Collect(maps.Values(n.replicas))...)
	n.mu.RUnlock()
	return admitted && !slices.ContainsFunc(replicas, func(r *replica) bool {
		group := r.group.Load()
		return group != nil && group.Status().Phase == replication.Recovering
	})
}

// hasItsCopies reports whether every replica that the node has lost, or found broken, has been replaced.
// It leaves out late replicas and those that are moving here, since this node's restart has not cost their shards a copy.
func (n *node) hasItsCopies() bool {
	n.mu.RLock()
	defer n.mu.RUnlock()
	for id, record := range n.orders.records {
		own := n.mine(record)
		movesHere := own.GetJoiner() && len(record.Leaving) > 0 && !slices.ContainsFunc(record.Leaving, func(r *pb.Replica) bool { return r.Node == own.Node })
		if own == nil || record.State != pb.Shard_SEALED || own.Late || movesHere {
			continue
		}
		if !slices.ContainsFunc(n.replicas[id], func(r *replica) bool {
			phase := r.status().Phase
			return r.id == own.Id && r.state.Load() != nil && phase != replication.Joining && phase != replication.Broken
		}) {
			return false
		}
	}
	return !n.orders.lacksReplicas
}
