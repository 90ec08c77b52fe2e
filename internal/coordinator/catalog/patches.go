package catalog

import (
	"fmt"
	"math"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/pb"
)

// A patch is the writes that take a standby's tables to a later point. It goes through these steps:
//
//  1. It is begun, and is known by that revision. Nodes then stage it in files. Nothing has been written, so it can be given up.
//  2. It is committed, by the command that applies its point. From then on it needs no store, and must be written.
//  3. It is closed, once all of it has been written and read back. Nodes then delete its files.
//
// No step visits a shard. A patch's writes have its revision as their version, and the tables open at a later one. Each write raises
// its shard's fence to its version. So a repeated write is either refused, or comes before all later ones and changes nothing.

// Patches returns the patches that are open.
func (c *Catalog) Patches() (open []uint64) {
	for _, job := range c.standbys {
		if job.Following.Patch != 0 {
			open = append(open, job.Following.Patch)
		}
	}
	for _, job := range c.restores.unplanned {
		if job.Rewind.GetPatch() != 0 {
			open = append(open, job.Rewind.Patch)
		}
	}
	return open
}

// Patching reports whether a standby has a patch that is committed and not closed. Its tables are then at no point.
func Patching(standby *pb.JobRecord) bool { return len(standby.Following.Files) > 0 }

// PatchesEnded returns the version up to which all of a table's patches have ended.
func (c *Catalog) PatchesEnded(t *pb.TableRecord) uint64 {
	switch {
	case t.Standby != 0 && c.Job(t.Standby).Following.Patch != 0:
		return c.Job(t.Standby).Following.Patch - 1
	case t.Standby != 0:
		return c.Revision()
	case t.Rewinding != 0 || t.Version == 0:
		return 0
	}
	return t.Version - 1
}

// atRest reports whether a standby follows, and nothing is changing its tables.
func (c *Catalog) atRest(standby *pb.JobRecord) bool {
	return follows(standby) && !standby.Following.Adopting && !Patching(standby) && c.UnfinishedLoad(standby) == nil
}

// patchedTable returns a table's record as of the point that a patch leads to.
func patchedTable(t *pb.TableRecord, p *pb.PatchedTable) *pb.TableRecord {
	t = proto.CloneOf(t)
	t.Keys, t.Bytes, t.Checksum = p.Totals.GetKeys(), p.Totals.GetBytes(), p.Totals.GetChecksum()
	t.StoredBytes, t.SourceId, t.Doubt = p.StoredBytes, p.SourceId, pb.Doubt_DOUBT_NONE
	return t
}

// commitPatch is called while the job still has its earlier point.
func commitPatch(standby *pb.JobRecord, cmd *pb.ApplyPoint) {
	f := standby.Following
	if f.Files, f.Before, f.Doubt = cmd.Files, standby.Point, ""; len(cmd.Files) == 0 {
		f.Patch = 0
	}
	if sum := f.ReadBack.GetSum(); sum != nil {
		sum.Add(cmd.ReadBack)
	}
}

// losePatch gives up a committed patch, which has lost a file or holds up a forced promotion.
func (c *Catalog) losePatch(standby *pb.JobRecord) {
	standby.Following.Files = nil
	for _, t := range slices.Collect(c.TablesOf(standby)) {
		c.doubt(t, pb.Doubt_DOUBT_COMPARE, fmt.Sprintf("the writing of point %s was given up before it had ended", standby.Point))
	}
}

// doubt notes that a table may not be at its point, if a standby that has not begun to open has it.
func (c *Catalog) doubt(t *pb.TableRecord, doubt pb.Doubt, why string) {
	standby := c.standbys[t.GetStandby()]
	if standby == nil || standby.Following.Stage > pb.Following_CATCHING_UP {
		return
	}
	c.editTable(t, func(t *pb.TableRecord) { t.Doubt = max(t.Doubt, doubt) })
	f := standby.Following
	if f.Doubt, f.Now = why, false; !Patching(standby) {
		f.Patch = 0 // it was staged for what the tables were taken to hold
	}
	if table := readBackTable(f); table == t.Id {
		f.ReadBack.Next, f.ReadBack.Sum = keys.TableSpan(table).Start, nil
	}
}

// doubtIn doubts the standbys' tables in a span. It is too late to mend those of a promotion that has begun to open them, but that says so when it ends.
func (c *Catalog) doubtIn(span keys.Span, why string) {
	if len(c.standbys) > 0 {
		for _, t := range slices.Collect(c.TablesIn(span)) {
			if standby := c.standbys[t.HiddenBy()]; standby != nil && Promoted(standby) {
				standby.Following.Doubt = why
			}
			c.doubt(t, pb.Doubt_DOUBT_COMPARE, why)
		}
	}
}

// haltStandbys follows a forced recovery of the catalog. The lost changes may have committed any patch, or opened the tables to writers.
func (c *Catalog) haltStandbys() {
	for _, standby := range c.Standbys() {
		if f := standby.Following; f.Stage <= pb.Following_CATCHING_UP {
			standby.Held, f.Patch, f.Files = standby.State == pb.JobRecord_RUNNING, 0, nil
		} else {
			f.MaybeWritten = true
		}
	}
	c.doubtIn(keys.TablesSpan(0, math.MaxInt64), "a forced recovery of the catalog may have lost track of later points, or of a promotion")
}

// readBackTable returns the table at which a standby's rolling read-back is, or zero.
func readBackTable(f *pb.Following) (table uint64) {
	if next := f.ReadBack.GetNext(); len(next) > 0 {
		table, _ = keys.Decode(next)
	}
	return table
}

// ReadBackSpan returns the keys whose sum a standby's rolling read-back has.
func ReadBackSpan(f *pb.Following) *pb.KeySpan {
	if f.ReadBack.GetSum() == nil {
		return nil
	}
	return &pb.KeySpan{Start: keys.TableSpan(readBackTable(f)).Start, End: f.ReadBack.Next}
}

func (c *Catalog) noteReadBack(standby *pb.JobRecord, cmd *pb.NoteReadBack) {
	f := standby.Following
	f.ReadBack, f.Patch = cmd.State, 0
	for id, doubt := range cmd.Wrong {
		c.doubt(c.Table(id), doubt, "the rolling read-back has found a table that differs from the point")
	}
}
