package balance

import (
	"bytes"
	"cmp"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/coordinator/catalog"
	"github.com/longshore-db/longshore/internal/coordinator/health"
	"github.com/longshore-db/longshore/internal/pb"
)

// maxAdoptions bounds the commands of one round of the survey.
const maxAdoptions = 8192

// Survey returns the commands that bring a rebuilt catalog closer to the copies that the nodes hold.
func Survey(v *health.View) (commands []*pb.Command) {
	if v.Searched = false; !v.Rebuilt() || !v.Surveyed() {
		return nil
	}
	newest := map[uint64]*pb.Copy{}
	for found := range v.Copies() {
		newest[found.Shard] = newer(found, newest[found.Shard])
	}
	// The newest go first, as they may show that the others' shards are no more.
	copies := slices.SortedFunc(maps.Values(newest), func(a, b *pb.Copy) int {
		return cmp.Or(cmp.Compare(b.Gen, a.Gen), cmp.Compare(b.Shard, a.Shard))
	})
	unsurveyed := v.Unsurveyed()
	for _, found := range copies {
		if v.Outdated(found) && !olderMembersHold(v, found, unsurveyed) {
			found = v.WithRecordedMembers(found)
		}
		// Confirming a frozen shard thaws it, so its left neighbour must first show that it has not absorbed it.
		if left := v.Shard(found.FrozenFor); newest[found.FrozenFor] != nil && (left == nil || left.Unconfirmed != nil) {
			found = proto.CloneOf(found)
			found.Leading = false
		}
		if len(commands) < maxAdoptions && v.Learns(found) {
			commands = append(commands, &pb.Command{Kind: &pb.Command_Adopt{Adopt: found}})
		}
	}
	if len(commands) == 0 {
		commands = splitStraddling(v, copies)
	}
	v.Searched = len(commands) == 0 && len(unsurveyed) == 0
	if len(commands) == 0 {
		commands = uncover(v, copies)
	}
	if !v.Searched || !v.Surveying() {
		return commands
	}
	for _, s := range v.Unhealthy() {
		// A last copy may have unknown tables that are only in its log.
		if s.Unconfirmed != nil && v.Lost(s) && !v.HasTables(s.Span()) && (v.LastCopy(s) == nil || !v.UnknownIn(s.Span())) {
			commands = append(commands, &pb.Command{Kind: &pb.Command_Waive{Waive: catalog.At(s)}}) // which deletes it
		}
	}
	return commands
}

// olderMembersHold reports whether a record should go back to the members of an Outdated copy.
func olderMembersHold(v *health.View, found *pb.Copy, unsurveyed []string) bool {
	s := v.Shard(found.Shard)
	if found.Leading { // the record's last order never reached the group, if none of its nodes has a later copy
		return !slices.ContainsFunc(s.Members(), func(r *pb.Replica) bool { return slices.Contains(unsurveyed, r.Node) })
	}
	// Or all later copies are lost, and this one cannot serve until an operator recovers the shard from it.
	allLost := !slices.ContainsFunc(s.Members(), func(r *pb.Replica) bool { return !v.Unrecoverable(s, r) }) && v.LastCopy(s) == nil
	return allLost && len(unsurveyed) == 0 && v.CopiesOn(found.Members, s) == 1 && len(found.Members) > 1
}

// splitStraddling orders each shard that has merged across confirmed tables to split at the last of their edges.
func splitStraddling(v *health.View, copies []*pb.Copy) (commands []*pb.Command) {
	for _, part := range copies {
		s := v.Shard(part.Shard)
		if len(part.Unknown) == 0 || s.GetUnconfirmed() == nil {
			continue
		}
		whole := v.LeadingCopy(s)
		if whole == nil {
			continue
		}
		var key []byte
		for _, span := range v.Straddled(whole) {
			if key = span.End; bytes.Compare(key, whole.End) >= 0 {
				key = span.Start
			}
		}
		if bytes.Compare(key, s.End) >= 0 && !bytes.Equal(key, s.Unconfirmed.Split.GetKey()) {
			split := &pb.BeginSplit{At: catalog.At(s), Key: key}
			commands = append(commands, &pb.Command{Kind: &pb.Command_SplitUnconfirmed{SplitUnconfirmed: split}})
		}
	}
	return commands
}

// uncover takes the next step in freeing the keys of a copy that came after shards had merged across it.
// The shards split at the edges of those keys, and the parts between, which hold no table, are deleted.
func uncover(v *health.View, copies []*pb.Copy) []*pb.Command {
	for _, found := range copies {
		if !v.Lacks(found) {
			continue
		}
		shards, span := v.Covering(found)
		if len(shards) == 0 || slices.ContainsFunc(shards, func(s *pb.Shard) bool { return !s.Settled }) {
			continue
		}
		var deletions []*pb.Command
		for _, s := range shards {
			for _, edge := range [][]byte{span.Start, span.End} {
				if s.Span().Contains(edge) && !bytes.Equal(edge, s.Start) {
					split := &pb.BeginSplit{At: catalog.At(s), Key: edge}
					split.StoredBytes, split.LogicalBytes = v.Sizes(s)
					return []*pb.Command{{Kind: &pb.Command_BeginSplit{BeginSplit: split}}}
				}
			}
			deletions = append(deletions, &pb.Command{Kind: &pb.Command_Waive{Waive: catalog.At(s)}})
		}
		return deletions
	}
	return nil
}

// newer returns the copy that has got further, with what either knows of tables. b may be nil.
func newer(a, b *pb.Copy) *pb.Copy {
	if b == nil {
		return a
	}
	if compareCopies(a, b) <= 0 {
		a, b = b, a
	}
	if b.Published && !a.Published || len(b.Tables) > 0 || b.PublishedWith != nil {
		a = proto.CloneOf(a)
		a.Published, a.PublishedWith = a.Published || b.Published, cmp.Or(a.PublishedWith, b.PublishedWith)
		a.Tables = slices.Compact(slices.Sorted(slices.Values(append(a.Tables, b.Tables...))))
	}
	return a
}

// compareCopies orders the copies of one shard by how far they have got.
func compareCopies(a, b *pb.Copy) int {
	rank := map[bool]int{true: 1}
	return cmp.Or(cmp.Compare(a.Gen, b.Gen), cmp.Compare(a.MembersGen, b.MembersGen),
		cmp.Compare(rank[a.Leading], rank[b.Leading]), cmp.Compare(a.Applied, b.Applied))
}

// fitSurvivor deals with a salvaged shard whose survivor has missed splits, and so holds keys up to end.
// The shard takes back the neighbours that have no other copy. It waits while giving up the rest could lose a last copy.
func fitSurvivor(v *health.View, s *pb.Shard, end []byte) *pb.Command {
	fit := &pb.FitSurvivor{At: catalog.At(s)}
	beyond := keys.Span{Start: s.End, End: end}
	taking := true
	for next := range v.ShardsIn(beyond) {
		last := v.LastCopy(next)
		copyless := (v.Lost(next) || next.Survivor != nil) && (last == nil || v.Report(next, last).GetParent() == s.Id)
		// One that has since merged reaches past the survivor, whose node must have the rest of its tables too.
		grown := string(next.End) > string(end)
		taking = taking && copyless && next.Freeze == nil && next.Absorb == nil && (!grown || last != nil)
		if taking {
			fit.Neighbours, fit.Gather = append(fit.Neighbours, catalog.At(next)), grown
		} else if !v.Serves(next) {
			v.Touch(s.Id) // to look again
			return nil
		}
	}
	return &pb.Command{Kind: &pb.Command_FitSurvivor{FitSurvivor: fit}}
}
