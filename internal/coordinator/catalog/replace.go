package catalog

import (
	"fmt"
	"iter"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/pb"
)

// A restore that replaces live tables loads each beside the old table of its name. Such a table is staged: it
// reserves the name but does not hold it. Where another restore would report a unit, this one swaps in each of
// the unit's groups, in two steps:
//
//  1. beginSwaps fences the group's old tables at a version that no client is told.
//  2. Once every shard has committed those fences, finishSwaps moves all the group's names in one record.
//
// So the old tables have stopped serving before any new one starts, and hold every write that they acknowledged.
// Until the second step nothing is given up: a cancel opens the old tables again, at their new version.

// The cluster versions from which these hold. Entries from before them must replay as they did.
const (
	passesNamesOn     = 5 // see passNameOn
	cancelOpensAtOnce = 5 // a cancel waits for no fence
)

// Replaces reports whether a job swaps its tables in, and does not just report them.
func Replaces(job *pb.JobRecord) bool { return job.GetRequest().GetReplace() }

// Replaced returns the table whose name a staged table is to take, or nil.
func (c *Catalog) Replaced(t *pb.TableRecord) *pb.TableRecord {
	if !t.Staged {
		return nil
	}
	return c.Named(t.Name)
}

// passNameOn gives a name that a drop or rename has freed to the staged table that waits for it, if any. From then on
// that table shows as being restored, like one that never had an old table.
func (c *Catalog) passNameOn(text string) {
	t := c.Table(c.reserved[text])
	if t.GetName() != text || t.Swap != nil || c.Named(text) != nil || c.Version() < passesNamesOn {
		return
	}
	c.releaseNames(t)
	t = proto.CloneOf(t)
	t.Staged, t.KeepOldAs = false, ""
	c.addTable(t)
}

// AwaitingSwap yields the tables of each group of a unit that has yet to be swapped in.
func (c *Catalog) AwaitingSwap(u *pb.Unreported) iter.Seq[[]*pb.TableRecord] {
	return func(yield func([]*pb.TableRecord) bool) {
		job := c.jobs[u.Job]
		var group []*pb.TableRecord
		for t := range c.TablesIn(UnreportedSpan(u)) {
			if !t.Unreported {
				continue
			}
			if len(group) > 0 && GroupOf(job, t) != GroupOf(job, group[0]) {
				if !yield(group) {
					return
				}
				group = nil
			}
			group = append(group, t)
		}
		if len(group) > 0 {
			yield(group)
		}
	}
}

// Swapping reports whether any swap has begun and not finished.
func (c *Catalog) Swapping() bool {
	for u := range c.Unreported() {
		if !Replaces(c.jobs[u.Job]) {
			continue
		}
		for group := range c.AwaitingSwap(u) {
			if group[0].Swap != nil {
				return true
			}
		}
	}
	return false
}

func (c *Catalog) groupTables(group *pb.GroupSpan) []*pb.TableRecord {
	return slices.Collect(c.TablesIn(keys.TablesSpan(group.FirstTable, group.Tables)))
}

// CheckSwap says why the swap of a group's tables cannot begin now, or is nil.
func (c *Catalog) CheckSwap(tables []*pb.TableRecord) error {
	for _, t := range tables {
		if !t.Unreported || t.Swap != nil {
			return fmt.Errorf("swapping in table %q: %w", t.Name, ErrStale)
		}
		if old := c.Replaced(t); old != nil {
			if err := c.checkChangeable(old, false); err != nil {
				return err
			}
		}
	}
	return nil
}

// beginSwaps fences the old tables of each group. It passes over a group that is not ready for that.
func (c *Catalog) beginSwaps(cmd *pb.BeginSwaps) {
	var fenced []*pb.TableRecord
	var unopposed []*pb.GroupSpan
	for _, group := range cmd.Groups {
		tables := c.groupTables(group)
		if len(tables) == 0 || c.CheckSwap(tables) != nil {
			continue
		}
		before := len(fenced)
		for _, t := range tables {
			c.editTable(t, func(t *pb.TableRecord) { t.Swap = group })
			if old := proto.CloneOf(c.Replaced(t)); old != nil {
				old.State, old.Swap = pb.TableRecord_RENAMING, group
				raiseVersion(old, old.Version+1)
				fenced = append(fenced, old)
			}
		}
		c.editTable(c.Table(group.FirstTable), func(t *pb.TableRecord) { t.Unfenced = int64(len(fenced) - before) })
		if len(fenced) == before {
			unopposed = append(unopposed, group)
		}
	}
	c.beginChanges(fenced)
	c.finishSwaps(unopposed)
}

// noteFenced records that an old table has stopped serving, and reports whether it was the last of its group to do so.
func (c *Catalog) noteFenced(old *pb.TableRecord) (last bool) {
	c.editTable(old, func(t *pb.TableRecord) { t.Fences = 0 })
	first := c.Table(old.Swap.FirstTable)
	c.editTable(first, func(t *pb.TableRecord) { t.Unfenced-- })
	return first.Unfenced == 1
}

// finishSwaps opens groups whose old tables are all fenced, and renames or discards those.
func (c *Catalog) finishSwaps(groups []*pb.GroupSpan) {
	var discarded []*pb.TableRecord
	for _, group := range groups {
		tables := c.groupTables(group)
		job := c.jobs[tables[0].Job]
		for _, t := range tables {
			if old := proto.CloneOf(c.Replaced(t)); old != nil {
				job.TablesReplaced++
				if old.NewName = t.KeepOldAs; old.NewName != "" {
					c.finishChange(old)
				} else {
					old.State = pb.TableRecord_DROPPING
					c.deleteTable(old)
					discarded = append(discarded, old)
				}
			}
			c.releaseNames(t)
			t = proto.CloneOf(t)
			t.Staged, t.KeepOldAs, t.Swap, t.Unreported, t.OpenedMs = false, "", nil, false, c.now
			c.addTable(t)
		}
		c.reportPart(job, tables)
	}
	c.freeTables(discarded)
}

// reportPart takes whole groups out of their unreported unit.
func (c *Catalog) reportPart(job *pb.JobRecord, tables []*pb.TableRecord) {
	u := c.UnreportedWith(tables[0].Id)
	c.deleteUnreported(u)
	u = proto.CloneOf(u) // a checkpoint may be reading it
	u.Tables, u.Groups = u.Tables-int64(len(tables)), u.Groups-countGroups(job, tables)
	if u.Verified.Subtract(totalsOf(tables...)); u.Tables > 0 {
		c.addUnreported(u)
	}
}

// cancelSwaps discards a job's tables that are published and not yet swapped in, and lets their old tables serve again.
func (c *Catalog) cancelSwaps(job *pb.JobRecord) {
	var discarded []*pb.TableRecord
	part := c.openedPart(job)
	for _, u := range slices.Collect(c.Unreported()) {
		if u.Job != job.Number {
			continue
		}
		job.TablesDone, job.GroupsDone = job.TablesDone-u.Tables, job.GroupsDone-u.Groups
		job.Verified.Subtract(u.Verified)
		c.deleteUnreported(u)
		for _, t := range slices.Collect(c.TablesIn(UnreportedSpan(u))) {
			if !t.Unreported {
				continue
			}
			switch old := c.Replaced(t); {
			case old.GetSwap() == nil:
			case old.Fences == 0:
				c.finishChange(old)
			case c.Version() >= cancelOpensAtOnce:
				c.stopAwaitingFences(old)
				c.finishChange(old)
			default:
				c.editTable(old, func(t *pb.TableRecord) { t.Swap = nil }) // its last fence opens it
			}
			c.deleteTable(t)
			c.noteUnopened(part, t)
			discarded = append(discarded, t)
		}
	}
	c.freeTables(discarded)
}

// stopAwaitingFences waives the fences of a table that keeps its name after all, so that any shard may go on serving it.
func (c *Catalog) stopAwaitingFences(t *pb.TableRecord) {
	for s := range c.byShard([]*pb.TableRecord{t}) {
		s = s.Clone()
		for _, f := range s.Fences {
			f.Waived = f.Waived || f.Table == t.Id
		}
		c.putShard(s)
	}
}

// freeTables frees the data of deleted tables that no client can reach, so nothing need wait for their tombstones.
func (c *Catalog) freeTables(tables []*pb.TableRecord) {
	for s, held := range c.byShard(tables) {
		fences := make([]*pb.Fence, len(held))
		for i, t := range held {
			fences[i] = &pb.Fence{Table: t.Id, Version: pb.Tombstone, Waived: true}
		}
		if c.fence(s, fences...); s.Lost {
			c.deleteIfUnused(s)
		}
	}
}
