package balance

import (
	"bytes"
	"math"
	"slices"

	"github.com/longshore-db/longshore/internal/coordinator/catalog"
	"github.com/longshore-db/longshore/internal/coordinator/health"
	"github.com/longshore-db/longshore/internal/pb"
)

// pair is a small shard and the neighbour that it is to merge with.
type pair struct{ small, partner *entry }

// pairSmall finds a partner for each small shard, and returns too the shards whose merges are under way or still to come.
func (c *census) pairSmall() (pairs []pair, pending []*entry) {
	paired := map[*entry]bool{}
	due := slices.AppendSeq(slices.Collect(c.in(health.IsMergeDue)), c.in(health.HasOtherEnd))
	if c.surplus != nil {
		due = append(due, c.surplus)
	}
	slices.SortFunc(due, func(a, b *entry) int { return bytes.Compare(a.Start, b.Start) })
	for _, e := range slices.Compact(due) {
		c.step()
		if end := c.View.OtherEnd(e.Shard); end != nil && e.healthy && c.View.MayEndAt(e.Shard, end) {
			c.Add(&pb.Command{Kind: &pb.Command_SetEnd{SetEnd: &pb.SetEnd{At: catalog.At(e.Shard), End: end}}}, e.Shard)
			pending = append(pending, e)
		}
		if !e.small && !e.surplus || e.KeepSmall {
			continue
		}
		var partner *entry
		for _, side := range []int{-1, 1} {
			o := c.partner(e, side)
			if o == nil {
				continue
			}
			pending = append(pending, e)
			if !paired[o] && (partner == nil || c.better(e, o, partner)) {
				partner = o
			}
		}
		if partner != nil && !paired[e] {
			paired[e], paired[partner], e.merging = true, true, true
			pairs = append(pairs, pair{e, partner})
		}
	}
	return pairs, slices.Compact(pending)
}

// partner is neighbour, but nil too if the two cannot merge now.
func (c *census) partner(e *entry, side int) *entry {
	if o := c.neighbour(e, side); o != nil && c.viable(e) && c.viable(o) && c.canMeet(e, o) {
		return o
	}
	return nil
}

// awaitsMerge reports whether e is small, or lies beside a small shard that has no viable neighbour.
func (c *census) awaitsMerge(e *entry) bool {
	return slices.ContainsFunc([]int{-1, 1}, func(side int) bool {
		next := c.neighbour(e, side)
		if next == nil {
			return false
		}
		beyond := c.neighbour(next, side)
		return e.small || next.small && (beyond == nil || !c.viable(beyond))
	})
}

// viable reports whether a shard is healthy, or busy with an order that it can finish. One that ends
// elsewhere than its record says is not: a merge would break it, or have it serve the keys between as missing.
// Nor is one with a member that lags, since a merge pauses the shard until every member has applied its freeze.
// A full disk could leave it paused for good.
func (c *census) viable(e *entry) bool {
	unfit := func(r *pb.Replica) bool {
		return c.byName[r.Node] == nil || !c.View.NodeVerdict(r.Node).Fit(health.ToStorePuts)
	}
	return e.keepsUp && c.View.OtherEnd(e.Shard) == nil && !slices.ContainsFunc(e.Replicas, unfit)
}

// better reports whether a is a better partner than b for e. One that is not doubled up in a zone
// comes first. Next comes one that is not small, or a row of tiny shards that keeps growing would merge only
// with each other, and stay small. Shared nodes count next, so a pair that has begun to move together stays a pair.
func (c *census) better(e, a, b *entry) bool {
	if a.doubledUp != b.doubledUp {
		return b.doubledUp
	}
	if e.small && a.small != b.small {
		return b.small
	}
	sharedA, sharedB := catalog.SharedNodes(e.Shard, a.Shard), catalog.SharedNodes(e.Shard, b.Shard)
	return sharedA > sharedB || sharedA == sharedB && a.stored < b.stored
}

// canMeet reports whether two shards are on the same nodes, or have room to come closer to that.
func (c *census) canMeet(small, partner *entry) bool {
	if !small.healthy || !partner.healthy || catalog.SharedNodes(small.Shard, partner.Shard) == catalog.Copies {
		return true
	}
	mover, _, _ := c.approach(small, partner)
	return mover != nil
}

// approach returns the next move that brings two shards onto the same nodes, or nils. A replica of the
// small shard goes to its partner's node in the same zone, so it is not doubled up on the way unless
// the partner is. If the partner's other nodes have no room, the partner leaves one of them instead.
func (c *census) approach(small, partner *entry) (mover *entry, from *pb.Replica, to *Target) {
	harm := 1
	if partner.doubledUp {
		harm = catalog.Copies
	}
	for _, r := range apart(small, partner) {
		for _, o := range apart(partner, small) {
			if t := c.byName[o.Node].Target; c.Fits(small.Shard, r, t) && c.Harm(small.Shard, r, t) < harm {
				mover, from, to, harm = small, r, t, c.Harm(small.Shard, r, t)
			}
		}
	}
	for _, r := range apart(partner, small) {
		if mover != nil || c.hasRoom(small.Shard, c.byName[r.Node].Target) {
			continue
		}
		stored := small.stored + partner.stored
		to = c.Best(partner.Shard, r, func(t *Target) float64 {
			if t.Room < stored || c.Harm(partner.Shard, r, t) > 0 {
				return math.Inf(1)
			}
			return float64(t.Replicas)
		})
		if to != nil {
			mover, from = partner, r
		}
	}
	return mover, from, to
}

// apart returns the replicas of s on nodes that have none of other.
func apart(s, other *entry) []*pb.Replica {
	return slices.DeleteFunc(slices.Clone(s.Replicas), func(r *pb.Replica) bool { return other.ReplicaOn(r.Node, r.Disk) != nil })
}

// join takes the next step of each pair's merge: a move, or the merge itself once both are on the same nodes.
func (b *Balancer) join(c *census, pairs []pair) {
	for _, p := range pairs {
		left, right := p.small, p.partner
		if bytes.Compare(left.Start, right.Start) > 0 {
			left, right = right, left
		}
		if _, rests := b.resting[right.Id]; rests || c.Full() || !left.healthy || !right.healthy || c.Busy(left.Shard) || c.Busy(right.Shard) {
			continue
		}
		if catalog.SharedNodes(left.Shard, right.Shard) == catalog.Copies {
			if b.Holding(c.View) {
				continue
			}
			if slices.ContainsFunc(right.Replicas, func(r *pb.Replica) bool { return c.View.NodeVerdict(r.Node).Is(health.NodeOverdue) }) {
				continue // it would pause the shard until it is called off
			}
			merge := &pb.BeginMerge{Left: catalog.At(left.Shard), Right: catalog.At(right.Shard), LimitMs: b.freezeLimit.Milliseconds()}
			if p.small.surplus {
				merge.SplitSize = 2 * (left.stored + right.stored) // or it might be split again at once
			}
			c.Add(&pb.Command{Kind: &pb.Command_BeginMerge{BeginMerge: merge}}, left.Shard, right.Shard)
		} else if mover, from, to := c.approach(p.small, p.partner); mover != nil && c.mayCopyTo(to, maxFilling) {
			c.Move(mover.Shard, from, to, pb.Move_BALANCE)
		}
	}
}
