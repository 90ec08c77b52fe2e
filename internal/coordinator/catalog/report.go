package catalog

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/pb"
)

// Nodes hear of a publishing only after the catalog has stored it, and a forced recovery of the catalog can learn of it only
// from their disks. So a unit's tables are reported by a second command, once its replicas have stored the publishing too.
// In between, they are ready as far as shards and cancels go, but no client is told: see TableRecord.Shown.

// UnreportedNote explains a table that is published and not yet reported.
const UnreportedNote = "its nodes have yet to store that it is restored"

// Unreported returns the units that are published and not yet reported. The caller must not keep the slice.
func (c *Catalog) Unreported() []*pb.Unreported { return c.unreported }

// UnreportedSpan returns the keys of a unit's tables.
func UnreportedSpan(u *pb.Unreported) keys.Span {
	return keys.TablesSpan(u.FirstTable, u.LastTable+1-u.FirstTable)
}

// Reporting reports whether a job has tables that are published and not yet reported.
func (c *Catalog) Reporting(job *pb.JobRecord) bool {
	return slices.ContainsFunc(c.unreported, func(u *pb.Unreported) bool { return u.Job == job.Number })
}

// report opens units to clients: from this record on, their tables are readable.
func (c *Catalog) report(cmd *pb.ReportTables) {
	named := slices.Sorted(slices.Values(cmd.FirstTables))
	var rest []*pb.Unreported
	for _, u := range c.unreported {
		if _, found := slices.BinarySearch(named, u.FirstTable); found {
			c.editUnreported(u, func(t *pb.TableRecord) { t.Unreported, t.JobCancelled, t.OpenedMs = false, false, c.now })
		} else {
			rest = append(rest, u)
		}
	}
	c.unreported = rest
}

// keepUnreported is for a job that is being cancelled. Its unreported tables will still open, so they can no longer be
// called "being restored", which after a cancel would mean that they never will.
func (c *Catalog) keepUnreported(job *pb.JobRecord) {
	for _, u := range c.unreported {
		if u.Job == job.Number {
			c.editUnreported(u, func(t *pb.TableRecord) { t.JobCancelled = true })
		}
	}
}

// uncount takes a table that is being dropped out of its job's counts, if it was never reported.
// The rest of its unit can still open, but no longer counts as whole groups.
func (c *Catalog) uncount(t *pb.TableRecord) {
	job := c.jobs[t.Job]
	if !t.Unreported || job == nil {
		return
	}
	for i, u := range c.unreported {
		if u.FirstTable <= t.Id && t.Id <= u.LastTable {
			job.TablesDone, job.GroupsDone = job.TablesDone-1, job.GroupsDone-u.Groups
			job.Verified.Subtract(t.Totals())
			u = proto.CloneOf(u) // a checkpoint may be reading it
			u.Tables, u.Groups = u.Tables-1, 0
			u.Verified.Subtract(t.Totals())
			c.unreported[i] = u
		}
	}
}

func (c *Catalog) editUnreported(u *pb.Unreported, change func(*pb.TableRecord)) {
	for _, t := range slices.Collect(c.TablesIn(UnreportedSpan(u))) {
		if t.Unreported {
			c.editTable(t, change)
		}
	}
}
