package catalog

import (
	"slices"

	"github.com/longshore-db/longshore/internal/pb"
)

// keptHistoryTerms bounds the record of what the cluster has added to repositories' histories.
// Each leader begins a term in each repository to which it adds.
const keptHistoryTerms = 4096

// HistoryTerm returns the record of a term that the cluster has begun, or nil. The record never changes.
func (c *Catalog) HistoryTerm(term string) *pb.HistoryPosition {
	for _, p := range slices.Backward(c.header.Histories) {
		if p.Term == term {
			return p
		}
	}
	return nil
}

// HistoryTerms returns all those records. The caller must not change them.
func (c *Catalog) HistoryTerms() []*pb.HistoryPosition { return c.header.Histories }

func (c *Catalog) recordHistory(p *pb.HistoryPosition) {
	known := c.HistoryTerm(p.Term)
	latest := &pb.HistoryPosition{Term: p.Term, Entries: max(p.Entries, known.GetEntries()), Surrendered: max(p.Surrendered, known.GetSurrendered())}
	all := slices.DeleteFunc(c.header.Histories, func(other *pb.HistoryPosition) bool { return other.Term == p.Term })
	all = append(all, latest)
	c.header.Histories = all[max(len(all)-keptHistoryTerms, 0):]
}
