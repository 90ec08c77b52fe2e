package shard

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/pb"
)

// A Change is what an order does to a replica, in the order of its fields.
type Change struct {
	// Absorbed says that the shard takes over its right neighbour and any gap before it.
	Absorbed bool
	// Drop lists the tables whose pairs go, in runs.
	Drop []keys.Span
	// Right is the state of the half that is split off, or nil.
	Right *State
	// State is the shard's own state afterwards.
	State *State
}

// Reshapes reports whether the change alters which pairs the shard holds.
func (c *Change) Reshapes() bool { return c.Absorbed || len(c.Drop) > 0 || c.Right != nil }

// Due returns the order that the leader has yet to commit for record, or nil.
// A seal needs none, which spares every restored shard a sync.
func (s *State) Due(record *pb.Shard) *pb.ShardOrder {
	idle := len(record.Fences) == 0 && !record.Reshaping() && s.FrozenFor == 0
	if s.Gen >= record.Gen || idle && (record.Settled || !record.Published) {
		return nil
	}
	return &pb.ShardOrder{Gen: record.Gen, Fences: record.Fences, Split: record.Split, Freeze: record.Freeze, Absorb: record.Absorb}
}

// LacksReshaping reports whether the shard's end shows that it has yet to apply a split or merge which record counts as done.
// record may be nil, or that of the shard which this one is being split off. A recovery fits its survivor by itself.
func (s *State) LacksReshaping(record *pb.Shard) bool {
	if !record.GetPublished() || record.Survivor != nil || s.Gen >= record.Gen || !bytes.Equal(s.Span.Start, record.Start) {
		return false
	}
	end := s.Span.End // it may have applied the record's own split or merge at an earlier gen
	return !bytes.Equal(end, record.End) && !bytes.Equal(end, record.Split.GetKey()) && !bytes.Equal(end, record.Absorb.GetEnd())
}

// Absorbs reports whether Apply needs the right neighbour's state for order.
func (s *State) Absorbs(order *pb.ShardOrder) bool {
	return order.Gen > s.Gen && s.Lacks(order.Absorb) && !s.Refuses(order.Absorb.FrozenGen)
}

// Lacks reports whether the shard does not have the keys that absorb, which may be nil, would give it.
func (s *State) Lacks(absorb *pb.Absorb) bool { return bytes.Compare(absorb.GetEnd(), s.Span.End) > 0 }

// Refuses reports whether the shard will never absorb a neighbour that is frozen at the given gen.
func (s *State) Refuses(frozenGen uint64) bool { return s.RefusedGen > 0 && frozenGen <= s.RefusedGen }

// RefusedInTime reports whether the shard Refuses frozenGen, and is known not to have absorbed that neighbour first.
func (s *State) RefusedInTime(frozenGen uint64) bool {
	return s.Refuses(frozenGen) && s.UnmergedSince(frozenGen)
}

// UnmergedSince reports whether the shard is known not to have absorbed a neighbour that was frozen at the given gen.
// An order to absorb has a later gen than its freeze. The span cannot tell, since a split may have followed.
func (s *State) UnmergedSince(frozenGen uint64) bool { return s.Gen-s.UnmergedGens <= frozenGen }

// Refusing returns the state of a shard that Refuses frozenGen.
func (s *State) Refusing(frozenGen uint64) *State {
	next := *s
	next.RefusedGen = max(s.RefusedGen, frozenGen)
	return &next
}

// Thawed returns the state once the freeze at frozenGen has been refused. A later freeze stays.
func (s *State) Thawed(frozenGen uint64) *State {
	next := *s
	if s.Gen == frozenGen {
		next.FrozenFor = 0
	}
	return &next
}

// Apply returns what order does to the shard with the given id, or nil if the
// order is stale. A split or merge that a later gen repeats is not done twice.
// right is the local replica's state of the shard to absorb, if there is one;
// the only error is that it is not the frozen one.
func (s *State) Apply(id uint64, order *pb.ShardOrder, right *State) (*Change, error) {
	if order.Gen <= s.Gen {
		return nil, nil
	}
	next := *s
	next.Gen, next.FrozenFor = order.Gen, order.Freeze.GetLeft()
	next.UnmergedGens += order.Gen - s.Gen
	change := &Change{State: &next, Absorbed: s.Absorbs(order)}

	var raised, switching []run
	var dead []run // tables that may be dropped and still have pairs
	if change.Absorbed {
		if !s.canAbsorb(id, order.Absorb, right) {
			return nil, fmt.Errorf("shard %d is to be absorbed, but this node has no replica of it frozen at gen %d", order.Absorb.Right, order.Absorb.FrozenGen)
		}
		next.Span.End, next.UnmergedGens, next.patched = right.Span.End, 0, max(s.patched, right.patched)
		raised, switching = slices.Clone(right.fences), slices.Clone(right.switching)
		// The tables in a gap are gone, and a node with a stale name must not find them empty.
		_, last := s.Span.Tables()
		first, _ := right.Span.Tables()
		if last+1 < first {
			raised = append(raised, run{last + 1, first, pb.Tombstone})
		}
		dead = []run{{last, last + 1, pb.Tombstone}, {first, first + 1, pb.Tombstone}}
	}
	for _, f := range order.Fences {
		r := runFor(f)
		if f.Switching {
			switching = append(switching, r)
		}
		if raised = append(raised, r); f.Version == pb.Tombstone && (change.Absorbed || !s.fences.allTombstoned(r)) {
			dead = append(dead, r)
		}
	}
	next.fences = s.fences.raise(raised)
	next.switching = s.switching.raise(switching).unpassed(next.fences)
	dead = slices.DeleteFunc(dead, func(r run) bool { return !next.fences.allTombstoned(r) })
	for _, r := range (fences{}).raise(dead).within(next.Span) {
		change.Drop = append(change.Drop, keys.TablesSpan(r.first, r.end-r.first))
	}

	if key := order.Split.GetKey(); next.Span.Contains(key) && !bytes.Equal(key, next.Span.Start) {
		span := keys.Span{Start: key, End: next.Span.End}
		change.Right = &State{Span: span, Gen: order.Gen, fences: next.fences.within(span), switching: next.switching.within(span), patched: next.patched}
		next.Span.End = key
		next.fences, next.switching = next.fences.within(next.Span), next.switching.within(next.Span)
	}
	return change, nil
}

func (s *State) canAbsorb(id uint64, order *pb.Absorb, right *State) bool {
	return right != nil && right.FrozenFor == id && right.Gen >= order.FrozenGen &&
		bytes.Equal(right.Span.End, order.End) && bytes.Compare(s.Span.End, right.Span.Start) <= 0
}
