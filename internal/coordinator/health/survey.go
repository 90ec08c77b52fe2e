package health

import (
	"fmt"
	"iter"
	"slices"
	"sync"

	"google.golang.org/protobuf/proto"

	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/base/units"
	"github.com/longshore-db/longshore/internal/pb"
)

// This file has what the nodes say that they hold from before the catalog's last rebuild.

// Surveyed reports whether every node that is live has sent its inventory of all the unknown keys, and the others have had time to.
func (v *View) Surveyed() bool {
	for _, n := range v.nodes {
		if n.Live && (n.inventory == nil || n.inventory.UnknownGrowths != v.UnknownGrowths()) {
			return false
		}
	}
	return v.Informed()
}

// Unsurveyed returns the nodes that may hold copies and have not said which.
func (v *View) Unsurveyed() (nodes []string) {
	for _, n := range v.Nodes() {
		if status := v.nodes[n.Name]; n.State != pb.NodeRecord_GONE && (!status.Live || status.inventory == nil) {
			nodes = append(nodes, n.Name)
		}
	}
	return nodes
}

// Copies yields every copy in the inventories of the live nodes, as far as it can have a record: see Straddled.
func (v *View) Copies() iter.Seq[*pb.Copy] {
	return func(yield func(*pb.Copy) bool) {
		for _, n := range v.Nodes() {
			status := v.nodes[n.Name]
			for _, found := range status.inventory.GetCopies() {
				if status.Live && !yield(v.recordable(found)) {
					return
				}
			}
		}
	}
}

// recordable returns a copy, or the part of it before the first table that it has Straddled. That part cannot be confirmed.
func (v *View) recordable(found *pb.Copy) *pb.Copy {
	straddled := v.Straddled(found)
	if len(straddled) == 0 {
		return found
	}
	part := proto.CloneOf(found)
	part.End, part.Leading = straddled[0].Start, false
	part.Tables = slices.DeleteFunc(part.Tables, func(id uint64) bool { return !part.Span().Overlaps(keys.TableSpan(id)) })
	return part
}

// LeadingCopy returns what the leader of a shard says that it holds, or nil.
func (v *View) LeadingCopy(s *pb.Shard) (latest *pb.Copy) {
	for _, n := range v.Nodes() {
		if found := v.copyOn(n.Name, s); found.GetLeading() && (latest == nil || found.Gen > latest.Gen) {
			latest = found
		}
	}
	return latest
}

// CopiesOn counts the members whose nodes are live, and have listed a copy of a shard.
func (v *View) CopiesOn(members []*pb.Replica, s *pb.Shard) (count int) {
	for _, r := range members {
		if v.nodes[r.Node] != nil && v.copyOn(r.Node, s) != nil {
			count++
		}
	}
	return count
}

// copyOn returns a live node's copy of a shard, or nil.
func (v *View) copyOn(node string, s *pb.Shard) *pb.Copy {
	for _, found := range v.nodes[node].inventory.GetCopies() {
		if found.Shard == s.Id && v.nodes[node].Live {
			return found
		}
	}
	return nil
}

// Unneeded returns the gens of a node's copies that the catalog has nothing left to learn from, by shard.
// Their keys are in confirmed shards, or belong to no table.
func (v *View) Unneeded(node string) map[uint64]uint64 {
	copies := v.nodes[node].inventory.GetCopies()
	if len(copies) == 0 || !v.Surveyed() {
		return nil
	}
	// A shard that has yet to get a record may show that a copy which seems unpublished is part of its table.
	learning := sync.OnceValue(func() bool {
		for found := range v.Copies() {
			if v.Lacks(found) {
				return true
			}
		}
		return false
	})
	gens := map[uint64]uint64{}
	away := len(v.Unsurveyed()) > 0
	for _, found := range copies {
		if away && found.AwaitsGroup && v.UnknownIn(found.Span()) {
			continue // a node that is away may know that its group was published
		}
		if !v.UnconfirmedIn(found.Span()) && (!v.UnknownIn(found.Span()) || !learning()) {
			gens[found.Shard] = found.Gen
		}
	}
	return gens
}

// MayHideTables reports whether a node that is away may hold tables in span of which the catalog knows nothing.
func (v *View) MayHideTables(span keys.Span) bool {
	return v.UnknownIn(span) && len(v.Unsurveyed()) > 0
}

// AwaitsRecord reports whether a copy that the catalog Lacks has keys of span.
func (v *View) AwaitsRecord(span keys.Span) bool {
	if v.UnknownIn(span) {
		for found := range v.Copies() {
			if found.Span().Overlaps(span) && v.Lacks(found) {
				return true
			}
		}
	}
	return false
}

// MayOverwrite reports whether a snapshot of span could replace a node's copy of tables that the catalog does not know.
func (v *View) MayOverwrite(node string, span keys.Span) bool {
	inventory := v.nodes[node].inventory
	return v.UnknownIn(span) && (inventory == nil || slices.ContainsFunc(inventory.Copies, func(c *pb.Copy) bool { return c.Span().Overlaps(span) }))
}

// AwaitsSurvey reports whether a shard of a table may yet show that the table was dropped.
func (v *View) AwaitsSurvey(table uint64) bool {
	span := keys.TableSpan(table)
	return v.UnconfirmedIn(span) && slices.ContainsFunc(slices.Collect(v.ShardsIn(span)), func(s *pb.Shard) bool {
		return s.Unconfirmed != nil && !v.Lost(s)
	})
}

// SeemsDropped reports whether a lost shard's last copy may be one that missed the drop of its tables:
// the lost catalog has had a replica deleted from a disk that is still there. A move does that too, so it is only a hint.
func (v *View) SeemsDropped(s *pb.Shard) bool {
	if s.Unconfirmed == nil || s.Survivor != nil || !v.Lost(s) || v.LastCopy(s) == nil {
		return false
	}
	// A disk that came after the last copy's list of members never had a replica on it.
	membersGen := v.copyOn(v.LastCopy(s).Node, s).GetMembersGen()
	return slices.ContainsFunc(s.Members(), func(r *pb.Replica) bool {
		newDisk := v.DiskGone(r) || membersGen > 0 && v.nodes[r.Node].firstRevision > membersGen
		return !newDisk && !r.Abandoned && v.Report(s, r).GetNote() == pb.NoteAbsent
	})
}

// disagreement says why a shard's record cannot be relied on, or returns "". report is its leader's, or nil.
func (v *View) disagreement(s *pb.Shard, report *pb.ReplicaReport) string {
	switch {
	case s.Unconfirmed != nil:
		return "has not been heard from since the catalog was rebuilt"
	case report.GetAheadGen() > s.Gen:
		return "has carried out orders that the catalog has lost; stop every process, and run `longshore recover --catalog` on one coordinator"
	case s.Survivor != nil && !s.Reshaping() && report.GetEnd() != nil,
		s.Survivor != nil && !s.Merging() && string(report.GetEnd()) > string(s.End):
		return "its last copy has missed a split, and waits for the shards that came of it to serve or be recovered"
	}
	return ""
}

// surveyNote names the nodes that an unconfirmed shard may be waiting for.
func (v *View) surveyNote(s *pb.Shard) string {
	if s.Unconfirmed == nil {
		return ""
	}
	if nodes := v.Unsurveyed(); len(nodes) > 0 {
		return fmt.Sprintf("its copies may be on %s (start each, or run `longshore recover --gone NAME`)", units.Some(nodes))
	}
	return ""
}
