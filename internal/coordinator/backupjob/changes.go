package backupjob

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/longshore-db/longshore/backup"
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
// only the shards of new and renamed tables. The caller adds all others that may have changed. With readmit, the
// tables that p leaves out for being late count as new. It may add to changed.
func (p *Plan) Next(layout *catalog.Catalog, b *pb.BackupRecord, changed map[uint64]struct{}, readmit bool) (*Plan, error) {
	next, _, err := emptyPlan(layout, b.Request)
	if err != nil {
		return nil, err
	}
	next.census, next.Changes, next.isNew = p.census, &TableChanges{}, map[uint64]bool{}
	if readmit {
		for id := range p.late {
			changed[id] = struct{}{}
		}
	}
	if len(changed) > 0 {
		next.notRestored, next.excluded = maps.Clone(p.notRestored), maps.Clone(p.excluded)
	}
	for id := range changed {
		next.count(p.layout.Table(id), -1)
	}
	if readmit {
		next.late = nil
	}
	for id := range changed {
		was, now := p.layout.Table(id), layout.Table(id)
		if err := next.checkNamed(now); err != nil {
			return nil, err
		}
		next.count(now, 1)
		had, has := p.selects(was), next.selects(now)
		if had && has && was.Name == now.Name {
			continue
		}
		if had {
			next.Changes.Gone = append(next.Changes.Gone, was)
		}
		if has {
			next.Changes.New, next.isNew[id] = append(next.Changes.New, now), true
		}
	}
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

// AddWritten adds the shards that have keys of the spans that some nodes have listed. It takes them in key
// order, in which this and every later pass over the pieces is far quicker.
func (p *Plan) AddWritten(lists ...*pb.WrittenSpans) {
	var spans []keys.Span
	listed := map[string]int{} // by start, a position in spans, from 1
	for _, written := range lists {
		for bounds := range slices.Chunk(written.Bounds, 2) {
			span := keys.Span{Start: bounds[0], End: bounds[len(bounds)-1]}
			if n := listed[string(span.Start)]; n == 0 || !bytes.Equal(spans[n-1].End, span.End) { // each of a shard's replicas lists it
				spans = append(spans, span)
				listed[string(span.Start)] = len(spans)
			}
		}
	}
	slices.SortFunc(spans, func(a, b keys.Span) int { return bytes.Compare(a.Start, b.Start) })
	for len(spans) > 0 {
		run := spans[0] // of neighbours, which take one search
		for spans = spans[1:]; len(spans) > 0 && bytes.Equal(spans[0].Start, run.End); spans = spans[1:] {
			run.End = spans[0].End
		}
		p.AddSpan(run)
	}
}

// AddSpan adds the shards that have keys of a span.
func (p *Plan) AddSpan(span keys.Span) {
	for s := range p.layout.ShardsIn(span) {
		p.AddShard(s)
	}
}

// Unbased has a plan of all shards count as changes to the last point, of which nothing else is known. Call [Plan.Rebase] once that has been read.
func (p *Plan) Unbased() { p.Changes, p.unbased = &TableChanges{}, true }

// Rebase fills in the changes of a plan that is [Plan.Unbased], from the tables of the last point. Those of another cluster are all gone, and have no id.
func (p *Plan) Rebase(parent func() []backup.Table, sameCluster bool) {
	if !p.unbased {
		return
	}
	now := map[uint64]string{}
	for _, piece := range p.Pieces {
		for _, t := range piece.Tables {
			now[t.Id] = t.Name
		}
	}
	for _, t := range parent() {
		if !sameCluster {
			t.SourceID = 0
		}
		if now[t.SourceID] == t.Name {
			delete(now, t.SourceID)
		} else {
			p.Changes.Gone = append(p.Changes.Gone, &pb.TableRecord{Id: t.SourceID, Name: t.Name})
		}
	}
	for id := range now {
		p.Changes.New = append(p.Changes.New, p.layout.Table(id))
	}
	slices.SortFunc(p.Changes.New, byName)
	p.unbased = false
}

func byName(a, b *pb.TableRecord) int { return cmp.Compare(a.Name, b.Name) }

// ShardGaps returns the plan's shards as in [pb.Tracking].
func (p *Plan) ShardGaps() []uint64 {
	gaps := slices.Sorted(maps.Keys(p.added))
	for i := len(gaps) - 1; i > 0; i-- {
		gaps[i] -= gaps[i-1]
	}
	return gaps
}

// Keyed returns, in key order, the pieces that may be stored from their written keys. bases has, for each new table, what
// its keys must be known since, or 0 if nothing will do. For any other table that is parent, which is 0 likewise.
// It sets the Knowing of each piece that has another base, and returns those bases by piece.
func Keyed(held []*Held, parent uint64, bases map[uint64]uint64) (pieces []*Held, others map[int64]uint64) {
	baseOf := func(t *pb.PieceTable) uint64 {
		if base, isNew := bases[t.Id]; isNew {
			return base
		}
		return parent
	}
	others = map[int64]uint64{}
	for _, h := range held {
		base := baseOf(h.Tables[0])
		if base == 0 || slices.ContainsFunc(h.Tables, func(t *pb.PieceTable) bool { return baseOf(t) != base }) {
			continue
		}
		if base != parent {
			h.Knowing, others[h.Number] = h.Since[base], base
		}
		if len(h.Knowing) > 0 {
			pieces = append(pieces, h)
		}
	}
	return InKeyOrder(pieces), others
}

// InKeyOrder returns pieces in the order of their keys.
func InKeyOrder(held []*Held) []*Held {
	return slices.SortedFunc(slices.Values(held), func(a, b *Held) int { return bytes.Compare(a.Start, b.Start) })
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
