package catalog

import (
	"iter"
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

// UnreportedIn yields, in table order, the units in span that are published and not yet reported.
func (c *Catalog) UnreportedIn(span keys.Span) iter.Seq[*pb.Unreported] {
	return func(yield func(*pb.Unreported) bool) {
		first, last := span.Tables()
		c.unreported.from(first)(func(u *pb.Unreported) bool { return u.FirstTable <= last && yield(u) })
	}
}

// Unreported yields, in table order, all units that are published and not yet reported.
func (c *Catalog) Unreported() iter.Seq[*pb.Unreported] { return c.unreported.from(0) }

// UnreportedWith returns the unreported unit that has a table, or nil.
func (c *Catalog) UnreportedWith(table uint64) *pb.Unreported {
	for u := range c.UnreportedIn(keys.TableSpan(table)) {
		return u
	}
	return nil
}

// UnreportedSum adds up the unreported units of one job.
type UnreportedSum struct {
	Units, Tables, Groups int64
	Keys, Checksum        uint64
}

// UnreportedOf returns the sum of a job's unreported units.
func (c *Catalog) UnreportedOf(job *pb.JobRecord) UnreportedSum { return c.unreportedSums[job.Number] }

func (c *Catalog) addUnreported(u *pb.Unreported) {
	c.unreported.put(u.LastTable, u)
	c.sumUnreported(u, 1)
}

func (c *Catalog) deleteUnreported(u *pb.Unreported) {
	c.unreported.delete(u.LastTable)
	c.sumUnreported(u, -1)
}

func (c *Catalog) sumUnreported(u *pb.Unreported, sign int64) {
	sum := c.unreportedSums[u.Job]
	sum.Units += sign
	sum.Tables += sign * u.Tables
	sum.Groups += sign * u.Groups
	sum.Keys += uint64(sign) * u.Verified.GetKeys()
	sum.Checksum += uint64(sign) * u.Verified.GetChecksum()
	if c.unreportedSums[u.Job] = sum; sum.Units == 0 {
		delete(c.unreportedSums, u.Job)
	}
}

// UnreportedSpan returns the keys of a unit's tables.
func UnreportedSpan(u *pb.Unreported) keys.Span {
	return keys.TablesSpan(u.FirstTable, u.LastTable+1-u.FirstTable)
}

// Reporting reports whether a job has tables that are published and not yet reported.
func (c *Catalog) Reporting(job *pb.JobRecord) bool { return c.UnreportedOf(job).Units > 0 }

// report opens units to clients: from this record on, their tables are readable.
func (c *Catalog) report(cmd *pb.ReportTables) {
	for _, first := range cmd.FirstTables {
		if u := c.UnreportedWith(first); u != nil && u.FirstTable == first {
			c.editUnreported(u, func(t *pb.TableRecord) { t.Unreported, t.JobCancelled, t.OpenedMs = false, false, c.now })
			c.deleteUnreported(u)
		}
	}
}

// keepUnreported is for a job that is being cancelled. Its unreported tables will still open, so they can no longer be
// called "being restored", which after a cancel would mean that they never will.
func (c *Catalog) keepUnreported(job *pb.JobRecord) {
	for u := range c.Unreported() {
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
	if u := c.UnreportedWith(t.Id); u != nil {
		job.TablesDone, job.GroupsDone = job.TablesDone-1, job.GroupsDone-u.Groups
		job.Verified.Subtract(t.Totals())
		c.deleteUnreported(u)
		u = proto.CloneOf(u) // a checkpoint may be reading it
		u.Tables, u.Groups = u.Tables-1, 0
		u.Verified.Subtract(t.Totals())
		c.addUnreported(u)
	}
}

func (c *Catalog) editUnreported(u *pb.Unreported, change func(*pb.TableRecord)) {
	for _, t := range slices.Collect(c.TablesIn(UnreportedSpan(u))) {
		if t.Unreported {
			c.editTable(t, change)
		}
	}
}
