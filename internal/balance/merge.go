package balance

import (
	"slices"
	"time"

	"github.com/longshore-db/longshore/internal/catalog"
	"github.com/longshore-db/longshore/internal/pb"
)

// merge pairs each small shard with a neighbour, brings the two onto the same
// nodes, and then merges them. It reports whether any merge is under way.
func (c *census) merge(resting map[uint64]time.Time) (pending bool) {
	paired := map[*entry]bool{}
	for i, e := range c.entries {
		if end := c.View.OtherEnd(e.Shard); end != nil && e.healthy && c.View.MayEndAt(e.Shard, end) {
			c.Add(&pb.Command{Kind: &pb.Command_SetEnd{SetEnd: &pb.SetEnd{At: catalog.At(e.Shard), End: end}}}, e.Shard)
			pending = true
		}
		if !e.small || e.KeepSmall || !c.viable(e) {
			continue
		}
		var partner *entry
		for _, j := range []int{i - 1, i + 1} {
			if j < 0 || j == len(c.entries) {
				continue
			}
			o := c.entries[j]
			if o.KeepSmall || !c.viable(o) || !c.View.Adjacent(c.entries[min(i, j)].Shard, c.entries[max(i, j)].Shard) {
				continue
			}
			pending = true
			if !paired[o] && (partner == nil || better(e, o, partner)) {
				partner = o
			}
		}
		if partner == nil || paired[e] {
			continue
		}
		paired[e], paired[partner] = true, true
		left, right := e, partner
		if i > 0 && partner == c.entries[i-1] {
			left, right = partner, e
		}
		if _, rests := resting[right.Id]; !rests && !c.Full() {
			c.join(left, right, e, partner)
		}
	}
	return pending
}

// viable reports whether a shard is healthy, or busy with an order that it can finish. One that ends
// elsewhere than its record says is not: a merge would break it, or have it serve the keys between as missing.
func (c *census) viable(e *entry) bool {
	return c.View.Serves(e.Shard) && c.View.OtherEnd(e.Shard) == nil &&
		!slices.ContainsFunc(e.Replicas, func(r *pb.Replica) bool { return c.byName[r.Node] == nil })
}

// better reports whether a is a better partner than b for e. Shared nodes
// count first, so a pair that has begun to move together stays a pair.
func better(e, a, b *entry) bool {
	sharedA, sharedB := catalog.SharedNodes(e.Shard, a.Shard), catalog.SharedNodes(e.Shard, b.Shard)
	return sharedA > sharedB || sharedA == sharedB && a.stored < b.stored
}

// join takes the next step of a merge. The small shard is the one that moves.
func (c *census) join(left, right, small, partner *entry) {
	if !left.healthy || !right.healthy || c.Busy(left.Shard) || c.Busy(right.Shard) {
		return
	}
	apart := func(s, from *entry) int {
		return slices.IndexFunc(s.Replicas, func(r *pb.Replica) bool { return from.ReplicaOn(r.Node, r.Disk) == nil })
	}
	i := apart(small, partner)
	if i < 0 {
		merge := &pb.BeginMerge{Left: catalog.At(left.Shard), Right: catalog.At(right.Shard)}
		c.Add(&pb.Command{Kind: &pb.Command_BeginMerge{BeginMerge: merge}}, left.Shard, right.Shard)
		return
	}
	if to := c.byName[partner.Replicas[apart(partner, small)].Node]; to.Filling < maxFilling {
		c.Move(small.Shard, small.Replicas[i], to.Target)
	}
}
