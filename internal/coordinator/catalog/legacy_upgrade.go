package catalog

import (
	"slices"

	"github.com/longshore-db/longshore/internal/pb"
)

// AwaitsSurvey reports whether an earlier release has yet to begin its survey for the given rebuild, which may be zero, or to finish one.
func (c *Catalog) AwaitsSurvey(rebuild uint64) bool {
	for s := range c.ShardsFrom(nil) {
		if s.Unconfirmed != nil {
			return true
		}
	}
	return rebuild != 0 && rebuild != c.header.LastRebuild
}

// Overlooks reports whether any of a node's copies may hold tables that were made by changes which the catalog has lost.
// Disks of earlier releases do not record the revisions that they acted on, so only their copies can show that.
func (c *Catalog) Overlooks(copies []*pb.Copy) bool {
	return slices.ContainsFunc(copies, func(held *pb.Copy) bool {
		first, _ := held.Span().Tables()
		return c.lacks(held) || held.Published && first > c.header.LastTable
	})
}
