package catalog

import (
	"slices"

	"github.com/longshore-db/longshore/internal/pb"
)

// keptHistoryTerms bounds the record of what the cluster has added to repositories' histories.
// Each leader begins a term in each repository to which it adds.
const keptHistoryTerms = 4096

// HistoryEntries returns how many entries of a term the cluster has stored, or was about to store.
func (c *Catalog) HistoryEntries(term string) uint64 {
	for _, p := range slices.Backward(c.header.Histories) {
		if p.Term == term {
			return p.Entries
		}
	}
	return 0
}

func (c *Catalog) recordHistory(p *pb.HistoryPosition) {
	latest := &pb.HistoryPosition{Term: p.Term, Entries: max(p.Entries, c.HistoryEntries(p.Term))}
	all := slices.DeleteFunc(c.header.Histories, func(other *pb.HistoryPosition) bool { return other.Term == p.Term })
	all = append(all, latest)
	c.header.Histories = all[max(len(all)-keptHistoryTerms, 0):]
}
