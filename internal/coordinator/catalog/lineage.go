package catalog

import (
	"errors"
	"slices"

	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/pb"
)

// A lineage is a history of the catalog in which no change is ever taken back. A forced recovery goes on from a copy that
// may lack changes, so it begins a new lineage, and records a fork: the old lineage, and how much of it the copy had.

// Lineage returns the catalog's lineage, or zero if none has begun.
func (c *Catalog) Lineage() uint64 { return c.header.Lineage }

// Forks returns the forced recoveries that led to the lineage, oldest first. The list is never changed in place.
func (c *Catalog) Forks() []*pb.Fork { return c.header.Forks }

// Includes reports whether the catalog has every change of a lineage up to a revision. Lineage zero is what came before the first.
func (c *Catalog) Includes(lineage, revision uint64) bool {
	if c.skipped(revision) {
		return false
	}
	switch fork := pb.ForkFrom(c.header.Forks, lineage); lineage {
	case c.header.Lineage:
		return revision <= c.header.Revision
	case 0:
		return revision <= c.header.BeforeLineages
	default:
		return fork != nil && revision <= fork.Revision
	}
}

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
		lastTable := h.LastTable
		if c.SkipIDs(uint64(c.now), 0); h.Lineage == 0 {
			c.markUnknown(keys.TablesSpan(lastTable+1, h.IdFloor-lastTable)) // for Overlooks
		}
		c.leaveBackups()
		c.haltStandbys()
		h.FrozenBackup = nil // the lost changes may have ended the freeze
		c.haltRewinds()
	}
	if h.Lineage == 0 {
		h.BeforeLineages = cmd.CopyRevision
	}
	h.Lineage = cmd.Id
	return nil
}

// leaveBackups ends the backups that are at work, and leaves their objects. The lost changes may have committed any of them.
func (c *Catalog) leaveBackups() {
	for _, job := range c.Backups() {
		b := job.Backup
		b.Written, b.Left = false, "it may have finished, and if `longshore inspect` finds its root, the backup is whole"
		if job.State == pb.JobRecord_RUNNING {
			b.Failure = "a forced recovery of the catalog has lost track of it"
			c.dropCut(job)
			c.end(job, pb.JobRecord_FAILED)
		}
		c.indexBackup(job)
	}
}
