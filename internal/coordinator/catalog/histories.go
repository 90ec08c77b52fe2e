package catalog

import (
	"slices"
	"strings"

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

// LastHistoryTerm is [Catalog.HistoryTerm] for the last recorded term whose id has an ending.
func (c *Catalog) LastHistoryTerm(ending string) *pb.HistoryPosition {
	for _, p := range slices.Backward(c.header.Histories) {
		if strings.HasSuffix(p.Term, ending) {
			return p
		}
	}
	return nil
}

// HasHistories reports whether the cluster has begun a term in any repository.
func (c *Catalog) HasHistories() bool { return len(c.header.Histories) > 0 }

// OriginalLocks returns the last lock at which each coordinator has been seen. The caller must not change them.
func (c *Catalog) OriginalLocks() []*pb.CoordinatorLock { return c.header.OriginalLocks }

// BeganAnew reports whether the cluster has ever gone on although it could not be told from a copy of its disks.
func (c *Catalog) BeganAnew() bool { return c.header.BeganAnew }

func (c *Catalog) noteLocks(cmd *pb.NoteLocks) {
	if cmd.Anew {
		c.header.OriginalLocks, c.header.BeganAnew = nil, true
		c.forgetPromotions(func(*pb.JobRecord) bool { return true })
		for i, p := range c.header.Histories {
			c.header.Histories[i] = &pb.HistoryPosition{Term: p.Term, Entries: p.Entries, Surrendered: p.Entries}
		}
	}
	others := slices.DeleteFunc(slices.Clone(c.header.OriginalLocks), func(old *pb.CoordinatorLock) bool {
		return slices.ContainsFunc(cmd.Locks, func(l *pb.CoordinatorLock) bool { return l.Name == old.Name })
	})
	c.header.OriginalLocks = append(others, cmd.Locks...)
}

func (c *Catalog) recordHistory(p *pb.HistoryPosition) {
	known := c.HistoryTerm(p.Term)
	latest := &pb.HistoryPosition{Term: p.Term, Entries: max(p.Entries, known.GetEntries()), Surrendered: max(p.Surrendered, known.GetSurrendered())}
	all := slices.DeleteFunc(c.header.Histories, func(other *pb.HistoryPosition) bool { return other.Term == p.Term })
	all = append(all, latest)
	c.header.Histories = all[max(len(all)-keptHistoryTerms, 0):]
}
