package balance

import (
	"slices"

	"github.com/longshore-db/longshore/internal/coordinator/catalog"
	"github.com/longshore-db/longshore/internal/pb"
)

// MaxPartners is how many nodes one should share shards with. Each costs it a connection and heartbeats for good, and is one
// more whose loss, together with its own, would stop some shard. A move goes past it only if no other will do as well.
const MaxPartners = 48

// excessPartners counts the new pairs of partners that a move of a replica to t would make, and of which a node has enough.
func (r *Round) excessPartners(s *pb.Shard, from *pb.Replica, t *Target) (count int) {
	for _, o := range s.Replicas {
		if o != from && o.Node != t.Name && (r.hasEnoughPartners(t.Name) || r.hasEnoughPartners(o.Node)) && !r.partners(o.Node, t.Name) {
			count++
		}
	}
	return count
}

func (r *Round) hasEnoughPartners(node string) bool { return r.partnerCount(node) >= MaxPartners }

func (r *Round) partnerCount(node string) int { return r.View.PartnerCount(node) + len(r.gained[node]) }

// outOfReach reports whether a node has enough partners, and too few of them are a giver's for any of that one's shards to bring no more.
func (r *Round) outOfReach(giver, node string) bool {
	if !r.hasEnoughPartners(node) {
		return false
	}
	shared := 0
	for partner := range r.View.Status(giver).Partners() {
		if r.partners(partner, node) {
			shared++
		}
	}
	return shared < catalog.Copies-1
}

// Stretched reports whether a node has so many partners that no gain in speed is worth another.
func (r *Round) Stretched(node string) bool { return r.partnerCount(node) >= 2*MaxPartners }

// Overstretches reports whether a move of a replica to t would give a partner to a node that is Stretched.
func (r *Round) Overstretches(s *pb.Shard, from *pb.Replica, t *Target) bool {
	return slices.ContainsFunc(s.Replicas, func(o *pb.Replica) bool {
		return o != from && (r.Stretched(t.Name) || r.Stretched(o.Node)) && !r.partners(o.Node, t.Name)
	})
}

// partners reports whether two nodes share a shard, or will after the round's moves.
func (r *Round) partners(a, b string) bool {
	return r.View.Partners(a, b) || slices.Contains(r.gained[a], b)
}

// notePartners records the pairs that a move makes.
func (r *Round) notePartners(s *pb.Shard, from *pb.Replica, t *Target) {
	for _, o := range s.Replicas {
		if o != from && !r.partners(o.Node, t.Name) {
			r.gained[o.Node], r.gained[t.Name] = append(r.gained[o.Node], t.Name), append(r.gained[t.Name], o.Node)
		}
	}
}
