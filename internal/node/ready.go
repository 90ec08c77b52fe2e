package node

import (
	"maps"
	"slices"
	"sync/atomic"

	"github.com/longshore-db/longshore/internal/replication"
)

// readiness returns a function that reports whether this run has joined the cluster. It stays true from
// then on, since a node serves without coordinators, and trouble elsewhere must not take it out of service.
func (n *node) readiness() func() bool {
	var joined atomic.Bool
	return func() bool {
		if !joined.Load() && n.hasJoined() {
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
