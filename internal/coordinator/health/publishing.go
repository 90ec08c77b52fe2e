package health

import (
	"maps"
	"slices"

	"github.com/longshore-db/longshore/internal/coordinator/catalog"
	"github.com/longshore-db/longshore/internal/pb"
)

// StoredPublishing reports whether most of a published shard's replicas have said that their disks know it to be published.
// One is enough if it is the only voter, as after `recover --shard`.
func (v *View) StoredPublishing(s *pb.Shard) bool {
	stored := 0
	for _, r := range s.Members() {
		report := v.lastReport(s, r)
		if report != nil && !report.Unpublished && (report.State == pb.ReplicaReport_RUNNING || report.State == pb.ReplicaReport_RECOVERING) {
			stored++
		}
	}
	return stored > catalog.Copies/2 || stored > 0 && v.ledAlone(s)
}

// touchUnits marks the unreported units that s is or was part of, for Reportable to look at.
func (v *View) touchUnits(s *pb.Shard) {
	if s.Published {
		for u := range v.UnreportedIn(s.Span()) {
			v.touchedUnits[u.FirstTable] = struct{}{}
		}
	}
}

// Reportable returns, in rising order, the first tables of the unreported units that wait for no shard.
// A unit that does wait is not looked at again until one of its shards has changed.
func (v *View) Reportable() []uint64 {
	ready := slices.DeleteFunc(slices.Sorted(maps.Keys(v.touchedUnits)), func(first uint64) bool { // in order, they share what the cache holds
		u := v.UnreportedWith(first)
		return u == nil || v.AwaitedBy(u) != nil
	})
	v.touchedUnits = make(map[uint64]struct{}, len(ready))
	for _, first := range ready {
		v.touchedUnits[first] = struct{}{}
	}
	return ready
}

// AwaitedBy returns a shard of the unit that is lost, or whose replicas have yet to store its publishing; or nil.
func (v *View) AwaitedBy(u *pb.Unreported) *pb.Shard {
	for s := range v.ShardsIn(catalog.UnreportedSpan(u)) {
		if (!v.StoredPublishing(s) || v.Lost(s)) && v.HoldsPart(s, u) {
			return s
		}
	}
	return nil
}

// HoldsPart reports whether s has any of a unit's tables, some of which may have been dropped.
func (v *View) HoldsPart(s *pb.Shard, u *pb.Unreported) bool {
	span := catalog.UnreportedSpan(u)
	return s.Published && s.Span().Overlaps(span) && v.HasTables(s.Span().Intersect(span))
}
