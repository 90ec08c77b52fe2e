package health

import (
	"slices"

	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/pb"
)

// Disks from before a merge, and before the moves that prepared it, have the merged shard's halves on different nodes.
// Such a shard is recovered in parts, each of which becomes a shard again.

// A Part is some of a lost shard's keys, and the copy from which they can be recovered.
type Part struct {
	Span keys.Span
	// From has no id if it is yet to be made, from a copy that its node has kept.
	From *pb.Replica
}

// Parts returns, in order, two or more copies that together have all the tables of a lost shard of which no node has a whole copy.
// Otherwise it returns nil. Their nodes may be away.
func (v *View) Parts(s *pb.Shard) (parts []Part) {
	if len(v.kept) == 0 || !v.CanRecoverKept() || !s.Published || s.Reshaping() || v.LastCopy(s) != nil || v.KeptCopy(s) != "" {
		return nil
	}
	rest := s.Span()
	if member, end := v.shortMember(s); member != nil {
		parts = append(parts, Part{keys.Span{Start: s.Start, End: end}, member})
		rest.Start = v.FirstTableKey(keys.Span{Start: end, End: s.End})
	}
	for rest.Start != nil {
		node, kept := v.latestKeptAt(rest.Start)
		if kept == nil {
			return nil
		}
		span := rest.Intersect(kept.Keys.Span())
		parts = append(parts, Part{span, &pb.Replica{Node: node}})
		rest.Start = v.FirstTableKey(keys.Span{Start: span.End, End: s.End})
	}
	if len(parts) < 2 {
		return nil
	}
	return parts
}

// shortMember returns the member with the latest copy of a shard's first keys, and the key from which its node lacks some.
// It returns nils if there is none, or if a node has kept a later copy.
func (v *View) shortMember(s *pb.Shard) (best *pb.Replica, end []byte) {
	leader, _ := v.missedOrder(s)
	var latest []uint64
	for _, r := range s.Members() {
		report := v.Report(s, r)
		if v.Unrecoverable(s, r) || r.Abandoned || r.Late || !report.GetCoversSpan() || report.State == pb.ReplicaReport_JOINING || len(report.Gaps) == 0 {
			continue
		}
		age := []uint64{0, report.Copy.GetLogTerm(), report.Copy.GetLogIndex()}
		if r == leader {
			age[0] = 1
		}
		if slices.Compare(age, latest) > 0 {
			best, end, latest = r, report.Gaps[0].Start, age
		}
	}
	if _, kept := v.latestKeptAt(s.Start); best == nil || kept != nil && supersedes(kept, v.Report(s, best)) {
		return nil, nil
	}
	return best, end
}

// latestKeptAt is latestKept for one key.
func (v *View) latestKeptAt(key []byte) (node string, latest *pb.KeptCopy) {
	return v.latestKept(keys.Around(key, key))
}

// NodesOf returns the nodes that have the parts, in order of name.
func NodesOf(parts []Part) (nodes []string) {
	for _, part := range parts {
		nodes = append(nodes, part.From.Node)
	}
	slices.Sort(nodes)
	return slices.Compact(nodes)
}
