package catalog

import (
	"errors"
	"slices"

	"github.com/longshore-db/longshore/internal/pb"
)

// A lineage is a history of the catalog in which no change is ever taken back. A forced recovery goes on from a copy that
// may lack changes, so it begins a new lineage, and records a fork: the old lineage, and how much of it the copy had.

// Lineage returns the catalog's lineage, or zero if none has begun.
func (c *Catalog) Lineage() uint64 { return c.header.Lineage }

// Forks returns the forced recoveries that led to the lineage, oldest first. The list is never changed in place.
func (c *Catalog) Forks() []*pb.Fork { return c.header.Forks }

func (c *Catalog) beginLineage(cmd *pb.BeginLineage) error {
	h := c.header
	if cmd.Id == 0 || cmd.Forced && cmd.CopyRevision == 0 {
		return errors.New("a lineage needs an id, and a forced one the revision of its copy")
	}
	repeated := cmd.Id == h.Lineage || slices.ContainsFunc(h.Forks, func(f *pb.Fork) bool { return f.Parent == cmd.Id })
	if repeated || !cmd.Forced && h.Lineage != 0 {
		return nil
	}
	if cmd.Forced {
		h.Forks = append(slices.Clip(h.Forks), &pb.Fork{Parent: h.Lineage, Revision: cmd.CopyRevision})
		c.SkipIDs(uint64(c.now), 0)
	}
	h.Lineage = cmd.Id
	return nil
}
