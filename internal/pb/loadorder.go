package pb

import (
	"cmp"
	"math"
)

// secondPass is added to the priority of a late replica, which puts it after all others.
const secondPass = 3

// LoadOrder is the one sort key for loading a job's shards. Each node works through its replicas in
// this order, and the coordinator moves work and predicts times by it. Keys are comparable, and no
// two shards have the same.
type LoadOrder struct {
	// Rank is the operator's priority. Higher ranks come first, and zero is none.
	Rank uint32
	// Priority puts small tables and groups before large ones; see Content.priority.
	Priority uint32
	// Table is the shard's first table. The planner gives ids by size, and to a group's tables in a row.
	// A shard that is rebuilt under a new id therefore keeps its place.
	Table uint64
	Shard uint64
}

// LoadOrder returns the shard's place among those of its job. It changes only when the operator
// gives or takes back a priority.
func (s *Shard) LoadOrder() LoadOrder {
	table, _ := s.Span().Tables()
	return LoadOrder{Rank: s.Content.GetRank(), Priority: s.Content.GetPriority(), Table: table, Shard: s.Id}
}

// LoadOrderOf returns the place of one of the shard's replicas. onePass is as in its report.
func (s *Shard) LoadOrderOf(r *Replica, onePass bool) LoadOrder {
	order := s.LoadOrder()
	switch {
	case !r.GetLate() || onePass && s.State == Shard_LOADING:
	case r.Urgency == Urgency_URGENCY_NOW:
		order.Rank, order.Priority = math.MaxInt32+order.Rank, 0
	case r.Urgency == Urgency_URGENCY_SOON:
		order.Rank, order.Priority, order.Table = 0, 1, 0
	default:
		order.Rank, order.Priority = 0, secondPass+order.Priority
	}
	return order
}

// SecondPass reports whether the place is after those of all replicas that tables wait for.
func (a LoadOrder) SecondPass() bool { return a.Priority >= secondPass }

// Compare returns a negative number if a loads before b, a positive one if after, and otherwise zero.
func (a LoadOrder) Compare(b LoadOrder) int {
	switch {
	case a.Rank != b.Rank || a.Priority != b.Priority:
		return a.CompareUrgency(b)
	case a.Table != b.Table:
		return cmp.Compare(a.Table, b.Table)
	}
	return cmp.Compare(a.Shard, b.Shard)
}

// CompareUrgency is Compare without the order of tables.
func (a LoadOrder) CompareUrgency(b LoadOrder) int {
	return cmp.Or(cmp.Compare(b.Rank, a.Rank), cmp.Compare(a.Priority, b.Priority))
}

// MayPass reports whether a node may load s before a shard that comes earlier, if that is faster. It may
// not pass a more urgent one, or a part of another group, whose tables have been promised a time.
func (s *Shard) MayPass(earlier *Shard) bool {
	otherGroup := earlier.Content.GetGroup() != nil && earlier.UnitID() != s.UnitID()
	return !otherGroup && s.LoadOrder().CompareUrgency(earlier.LoadOrder()) == 0
}

// Wanted reports whether the operator has asked for the shard before the others, at any rank.
func (a LoadOrder) Wanted() bool { return a.Priority == 0 }
