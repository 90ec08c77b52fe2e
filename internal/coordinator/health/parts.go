package health

import (
	"bytes"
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

	kept *pb.KeptCopy // that copy, or nil
}

// Parts returns, in order, the latest copies that together have all the tables of a lost shard, unless one node has
// a whole copy that is as late. Otherwise it returns nil. Their nodes may be away.
func (v *View) Parts(s *pb.Shard) (parts []Part) {
	survivor := s.Member(s.Survivor.GetReplica())
	if len(v.kept) == 0 || !s.Published || s.Reshaping() || survivor != nil && !v.Unrecoverable(s, survivor) {
		return nil
	}
	rest := s.Span()
	if member, end := v.shortMember(s); member != nil {
		parts = append(parts, Part{Span: keys.Span{Start: s.Start, End: end}, From: member})
		if rest.Start = v.FirstTableKey(keys.Span{Start: end, End: s.End}); rest.Start == nil {
			return nil
		}
	}
	for rest.Start != nil {
		node, kept := v.latestKeptAt(rest.Start)
		if kept == nil {
			return nil
		}
		span := rest.Intersect(kept.Keys.Span())
		parts = append(parts, Part{span, &pb.Replica{Node: node}, kept})
		rest.Start = v.FirstTableKey(keys.Span{Start: span.End, End: s.End})
	}
	if !v.beatsWholeCopy(s, parts) {
		return nil
	}
	return parts
}

// beatsWholeCopy reports whether a shard has no whole copy, or some of parts is later than that, and none is earlier.
func (v *View) beatsWholeCopy(s *pb.Shard, parts []Part) (later bool) {
	node, report := v.KeptCopy(s), (*pb.ReplicaReport)(nil)
	if last := v.LastCopy(s); node == "" && last != nil {
		if node, report = last.Node, v.Report(s, last); report == nil || report.Dataless || report.Parent != 0 {
			return false
		}
	}
	if node == "" {
		return true
	}
	for _, part := range parts {
		switch own := v.keptIn(v.Node(node).Disk, keys.Around(part.Span.Start, part.Span.Start)); {
		case part.kept == nil:
		case len(own) > 0:
			later = later || compareParts([]*pb.KeptCopy{part.kept}, own) > 0
		case bytes.Equal(part.Span.Start, s.Start) && supersedes(part.kept, report):
			later = true
		default:
			return false
		}
	}
	return later
}

// shortMember returns the member with the latest copy of a shard's first keys, and the key at which that copy ends.
// It returns nils if there is none, or if a node has kept a later copy.
func (v *View) shortMember(s *pb.Shard) (best *pb.Replica, end []byte) {
	leader, _ := v.missedOrder(s)
	var latest []uint64
	for _, r := range s.Members() {
		report := v.Report(s, r)
		if v.Unrecoverable(s, r) || r.Abandoned || r.Late || !report.GetCoversSpan() || report.State == pb.ReplicaReport_JOINING {
			continue
		}
		age := []uint64{0, report.Copy.GetLogTerm(), report.Copy.GetLogIndex()}
		if r == leader {
			age[0] = 1
		}
		if slices.Compare(age, latest) > 0 {
			best, latest = r, age
		}
	}
	if _, kept := v.latestKeptAt(s.Start); best == nil || kept != nil && supersedes(kept, v.Report(s, best)) {
		return nil, nil
	}
	end = s.End
	if gaps := v.Report(s, best).Gaps; len(gaps) > 0 {
		end = gaps[0].Start
	}
	if kept := v.keptIn(best.Disk, keys.Span{Start: s.Start, End: end}); len(kept) > 0 && bytes.Compare(kept[0].Keys.Start, s.Start) > 0 {
		end = kept[0].Keys.Start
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
