package pb

import (
	"math"
	"slices"
	"time"

	"github.com/longshore-db/longshore/internal/base/keys"
)

// Tombstone is the fence version of a dropped table.
const Tombstone = math.MaxUint64

// Span returns the keys that the record gives the shard.
func (s *Shard) Span() keys.Span { return keys.Span{Start: s.Start, End: s.End} }

// Members returns the shard's replicas, then the leaving ones. The caller must not change it.
func (s *Shard) Members() []*Replica {
	if len(s.GetLeaving()) == 0 {
		return s.GetReplicas()
	}
	return slices.Concat(s.Replicas, s.Leaving)
}

// SameMembers reports whether two records, either of which may be nil, are of one shard and name the same replicas in the same places.
func (s *Shard) SameMembers(other *Shard) bool {
	same := func(a, b *Replica) bool { return a.Id == b.Id && a.Node == b.Node && a.Disk == b.Disk }
	return s != nil && other != nil && s.Id == other.Id &&
		slices.EqualFunc(s.Replicas, other.Replicas, same) && slices.EqualFunc(s.Leaving, other.Leaving, same)
}

// Member returns the replica with the given id, leaving or not, or nil.
func (s *Shard) Member(id uint64) *Replica {
	for _, r := range s.Members() {
		if r.Id == id {
			return r
		}
	}
	return nil
}

// ReplicaOn returns the replica that a node's disk should host, or nil. A
// new replica displaces a leaving one for good, even if it then leaves too.
func (s *Shard) ReplicaOn(node string, disk uint64) (newest *Replica) {
	for _, r := range s.Members() {
		if r.Node == node && r.Disk == disk && (newest == nil || r.Id > newest.Id) {
			newest = r
		}
	}
	return newest
}

// Reshaping reports whether a split or merge is under way.
func (s *Shard) Reshaping() bool { return s.Split != nil || s.Freeze != nil || s.Absorb != nil }

// Merging reports whether a merge is under way.
func (s *Shard) Merging() bool { return s.Freeze != nil || s.Absorb != nil }

// Span returns the keys.
func (k *KeySpan) Span() keys.Span { return keys.Span{Start: k.Start, End: k.End} }

// SpanOf returns span as a message.
func SpanOf(span keys.Span) *KeySpan { return &KeySpan{Start: span.Start, End: span.End} }

// Set returns the keys. k may be nil.
func (k *SpareKeys) Set() (set keys.Set) {
	for _, span := range k.GetSpans() {
		set = append(set, span.Span())
	}
	return set
}

// Span returns the keys of the tables that f fences.
func (f *Fence) Span() keys.Span { return keys.TablesSpan(f.Table, f.More+1) }

// Refuses reports whether f refuses requests for a table at a version.
func (f *Fence) Refuses(table, version uint64) bool {
	return f.Table <= table && table <= f.Table+f.More && version < f.Version
}

// Span returns the keys that the copy holds.
func (c *Copy) Span() keys.Span { return keys.Span{Start: c.Start, End: c.End} }

// WantsSplit reports whether the shard should be split if it holds so many stored bytes.
func (s *Shard) WantsSplit(stored int64) bool {
	return s.Halve || s.SplitSize > 0 && stored > s.SplitSize
}

// SoughtMiddle reports whether the measurement looked for a key to split at.
func (s *Sizes) SoughtMiddle() bool { return s.GetMiddle() != nil || s.GetIndivisible() }

// HasLate reports whether some member, leaving or not, is late.
func (s *Shard) HasLate() bool { return s.CountLate() > 0 }

// CountLate returns how many members are late.
func (s *Shard) CountLate() (count int) {
	for _, r := range s.Members() {
		if r.Late {
			count++
		}
	}
	return count
}

// Loads reports whether a member is to load the shard's content from the backup. A late one that is
// leaving does so only if the shard cannot serve without it.
func (s *Shard) Loads(r *Replica) bool {
	return s.State == Shard_LOADING || s.State == Shard_SEALED && r.Late && (r.Urgency == Urgency_URGENCY_NOW || !slices.Contains(s.Leaving, r))
}

// Limit returns how long a merge may keep its right shard frozen. f may be nil.
func (f *Freeze) Limit() time.Duration {
	const least = 3 * time.Second
	return max(least, time.Duration(f.GetLimitMs())*time.Millisecond)
}
