package node

import (
	"bytes"
	"slices"

	"github.com/longshore-db/longshore/internal/base/keys"
)

// holders lists the replicas that hold a lease, by their first key. Leases never
// overlap and a shard's first key is fixed, so splits and merges keep the order.
type holders []*replica

func (h holders) search(key []byte) (int, bool) {
	return slices.BinarySearchFunc(h, key, func(r *replica, key []byte) int {
		return bytes.Compare(r.state.Load().Span.Start, key)
	})
}

func (h *holders) insert(r *replica) {
	i, _ := h.search(r.state.Load().Span.Start)
	*h = slices.Insert(*h, i, r)
}

func (h *holders) remove(r *replica) {
	i, _ := h.search(r.state.Load().Span.Start)
	*h = slices.Delete(*h, i, i+1)
}

// of returns the replica whose span contains key, or nil.
func (h holders) of(key []byte) *replica {
	i, exact := h.search(key)
	if !exact {
		i--
	}
	if i < 0 || !h[i].state.Load().Span.Contains(key) {
		return nil
	}
	return h[i]
}

// overlapping returns the replicas that hold a key of span.
func (n *node) overlapping(span keys.Span) []*replica {
	n.mu.RLock()
	defer n.mu.RUnlock()
	from, _ := n.holders.search(span.Start)
	to, _ := n.holders.search(span.End)
	return slices.DeleteFunc(slices.Clone(n.holders[max(from-1, 0):to]), func(r *replica) bool {
		return !r.state.Load().Span.Overlaps(span)
	})
}

func (n *node) add(r *replica) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.replicas[r.shard] = append(n.replicas[r.shard], r)
}

func (n *node) remove(r *replica) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.replicas[r.shard] = slices.DeleteFunc(n.replicas[r.shard], func(o *replica) bool { return o == r })
	if len(n.replicas[r.shard]) == 0 {
		delete(n.replicas, r.shard)
	}
}

// displace forgets the empty replica, if there was one, whose place a split has given to child.
func (n *node) displace(child *replica) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.replicas[child.shard] = slices.DeleteFunc(n.replicas[child.shard], func(o *replica) bool { return o != child && o.id == child.id })
}

// named returns the local replica that a shard's record names, or nil. n.mu is held.
func (n *node) named(shard uint64) *replica {
	for _, r := range n.replicas[shard] {
		if n.recordOf(r) != nil {
			return r
		}
	}
	return nil
}

// holderOf returns the local replica of a shard that holds its keys, or nil.
func (n *node) holderOf(shard uint64) *replica {
	n.mu.RLock()
	defer n.mu.RUnlock()
	for _, r := range n.replicas[shard] {
		if state := r.state.Load(); state != nil && n.holders.of(state.Span.Start) == r {
			return r
		}
	}
	return nil
}
