package backupjob

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/coordinator/catalog"
	"github.com/longshore-db/longshore/internal/pb"
)

// A standing backup cuts only the shards that may have changed since its last point. It leaves one out on this evidence:
//
//  1. Only moves have changed its record since that point was planned, and it holds no table that is new or renamed.
//  2. Each node that has been a member since answered before that point's cut, and the same run of that node says now, after
//     every hold has been answered, that it has written none of the shard's keys in between. Such a node is said to vouch.
//  3. No other node has become a member during the cut.
//
// A client learns of a write only from a member that has applied it, or has a snapshot from one that had.
// So none has learnt of one that the last point lacks.
// The Promela model is internal/replication/model/changed_cut.pml.

// TableChanges is how a plan's tables differ from those of the last point.
type TableChanges struct {
	// Gone has the old records of the tables that have been dropped or renamed, and New the records of the
	// tables that are new or renamed. Both are by name.
	Gone, New []*pb.TableRecord
}

// Next plans the point after p's, given the tables whose records have changed since p's layout. The plan has
// only the shards of new and renamed tables. The caller adds all others that may have changed.
func (p *Plan) Next(layout *catalog.Catalog, b *pb.BackupRecord, changed map[uint64]struct{}) (*Plan, error) {
	next, _, err := emptyPlan(layout, b.Request)
	if err != nil {
		return nil, err
	}
	next.census, next.Changes = p.census, &TableChanges{}
	if len(changed) > 0 {
		next.notRestored, next.excluded = maps.Clone(p.notRestored), maps.Clone(p.excluded)
	}
	for id := range changed {
		was, now := p.layout.Table(id), layout.Table(id)
		if err := next.checkNamed(now); err != nil {
			return nil, err
		}
		next.count(was, -1)
		next.count(now, 1)
		had, has := next.selects(was), next.selects(now)
		if had && has && was.Name == now.Name {
			continue
		}
		if had {
			next.Changes.Gone = append(next.Changes.Gone, was)
		}
		if has {
			next.Changes.New = append(next.Changes.New, now)
		}
	}
	byName := func(a, b *pb.TableRecord) int { return cmp.Compare(a.Name, b.Name) }
	slices.SortFunc(next.Changes.Gone, byName)
	slices.SortFunc(next.Changes.New, byName)
	if len(changed) > 0 {
		next.listLeftOut()
	}
	if err := next.checkSelection(b); err != nil {
		return nil, err
	}
	for _, t := range next.Changes.New {
		if err := next.addTable(t); err != nil {
			return nil, err
		}
	}
	return next, nil
}

// AddWritten adds the shards that have keys of the spans that a node has listed.
func (p *Plan) AddWritten(written *pb.WrittenSpans) {
	for bounds := range slices.Chunk(written.Bounds, 2) {
		p.AddSpan(keys.Span{Start: bounds[0], End: bounds[len(bounds)-1]})
	}
}

// AddSpan adds the shards that have keys of a span.
func (p *Plan) AddSpan(span keys.Span) {
	for s := range p.layout.ShardsIn(span) {
		p.AddShard(s)
	}
}

// OnlyWritten says for each piece whether nothing but writes can have changed it, given the catalog's changes since
// the last point. A replica that has pinned the piece has applied all of those, so it knows which files to read.
func (p *Plan) OnlyWritten(changed *catalog.Changes) []bool {
	only := make([]bool, len(p.Pieces))
	for i, piece := range p.Pieces {
		_, reshaped := changed.Shards[piece.Shard]
		only[i] = !reshaped && !slices.ContainsFunc(piece.Tables, func(t *pb.PieceTable) bool {
			_, found := changed.Tables[t.Id]
			return found
		})
	}
	return only
}

// StandsAfter is [Plan.Stands], given the changes between the two layouts. It also fails if a shard that
// the plan leaves out has since had a member that does not vouch.
func (p *Plan) StandsAfter(layout *catalog.Catalog, changed *catalog.Changes, vouches func(node string) bool) error {
	for id := range changed.Tables {
		if err := p.tableStands(p.layout.Table(id), layout.Table(id)); err != nil {
			return err
		}
	}
	for id, change := range changed.Shards {
		i := slices.IndexFunc(change.Nodes, func(node string) bool { return !vouches(node) })
		if i < 0 || p.Changes == nil {
			continue
		}
		for s := range p.layout.ShardsIn(change.Span) {
			if !p.added[s.Id] && p.selectsAny(s) {
				return fmt.Errorf("shard %d is moving to %s", id, change.Nodes[i])
			}
		}
	}
	return nil
}

func (p *Plan) selectsAny(s *pb.Shard) bool {
	for t := range p.layout.TablesIn(s.Span()) {
		if p.selects(t) {
			return true
		}
	}
	return false
}

// Covered is the keys of a cut's pieces, as spans in order that do not touch.
type Covered []keys.Span

// Cover returns the keys of pieces.
func Cover(held []*Held) (covered Covered) {
	for _, h := range slices.SortedFunc(slices.Values(held), func(a, b *Held) int { return bytes.Compare(a.Start, b.Start) }) {
		if last := len(covered) - 1; last >= 0 && bytes.Equal(covered[last].End, h.Start) {
			covered[last].End = h.End
		} else {
			covered = append(covered, keys.Span{Start: h.Start, End: h.End})
		}
	}
	return covered
}

// Has reports whether the pieces have all the keys from first to last.
func (c Covered) Has(first, last []byte) bool {
	i, found := slices.BinarySearchFunc(c, last, func(s keys.Span, key []byte) int { return bytes.Compare(s.End, key) })
	if found {
		i++
	}
	return i < len(c) && c[i].Contains(first)
}
