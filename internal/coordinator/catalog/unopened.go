package catalog

import (
	"bytes"
	"cmp"
	"iter"
	"maps"
	"slices"

	"github.com/google/btree"

	"github.com/longshore-db/longshore/internal/pb"
)

// A cancelled restore may leave a part of a backup open that could pass for the whole. So the catalog remembers the names that
// the job never opened, under the job that opened the part: itself, or an earlier one of the same backup and prefix. It forgets
// a name when a table opens under it, and all of them when no table of that backup is left under its name.

// remembersUnopened is the cluster version from which it does.
const remembersUnopened = 7

// unopenedNames holds those names. Its records never change.
type unopenedNames struct {
	byName *btree.BTreeG[*pb.UnopenedName]
	// firstTables has, for each job that opened such a part, the id at which to look for one of its tables first.
	firstTables map[uint64]uint64
}

func newUnopenedNames() unopenedNames {
	return unopenedNames{btree.NewG(treeDegree, func(a, b *pb.UnopenedName) bool { return a.Name < b.Name }), map[uint64]uint64{}}
}

// clone returns a copy that can only be read.
func (u unopenedNames) clone() unopenedNames { return unopenedNames{byName: u.byName.Clone()} }

func (u unopenedNames) add(n *pb.UnopenedName) {
	u.byName.ReplaceOrInsert(n)
	u.firstTables[n.Job] = max(u.firstTables[n.Job], n.FirstTable)
}

func (u unopenedNames) remove(text string) {
	if u.byName.Len() > 0 {
		u.byName.Delete(&pb.UnopenedName{Name: text})
	}
}

func (u unopenedNames) all(yield func(*pb.UnopenedName) bool) { u.byName.Ascend(yield) }

// Unopened reports whether a cancelled restore never opened a table of this name, and none has opened under it since.
func (c *Catalog) Unopened(text string) bool {
	return c.unopened.byName.Has(&pb.UnopenedName{Name: text})
}

// UnopenedNames yields those names in order.
func (c *Catalog) UnopenedNames() iter.Seq[string] {
	return func(yield func(string) bool) {
		c.unopened.all(func(n *pb.UnopenedName) bool { return yield(n.Name) })
	}
}

// UnopenedPrefixes returns the prefix of each such restore that was cancelled before it had even written all its names.
// A later restore under the same prefix takes its place.
func (c *Catalog) UnopenedPrefixes() (prefixes []string) {
	if len(c.unopened.firstTables) == 0 {
		return nil
	}
	for _, job := range c.Jobs() {
		if !opensOwnTables(job) {
			continue
		}
		_, leftNames := c.unopened.firstTables[job.Number]
		if !claiming(job) {
			prefixes = slices.DeleteFunc(prefixes, func(prefix string) bool { return prefix == job.Request.Prefix })
		} else if leftNames {
			prefixes = append(prefixes, job.Request.Prefix)
		}
	}
	return prefixes
}

// opensOwnTables reports whether a job is a restore that opens tables by itself. job may be nil.
func opensOwnTables(job *pb.JobRecord) bool {
	return job.GetRequest() != nil && !Verifies(job) && job.Following == nil && job.Standby == 0
}

// ofSameBackup returns, from the latest, the jobs that have opened tables of a job's backup under its prefix. job may be nil.
func (c *Catalog) ofSameBackup(job *pb.JobRecord) (jobs []*pb.JobRecord) {
	if c.Version() < remembersUnopened || !opensOwnTables(job) {
		return nil
	}
	for _, other := range slices.Backward(c.Jobs()) {
		opened := other.TablesDone+other.Rewind.GetTablesDone() > 0
		if opened && opensOwnTables(other) && other.Request.Prefix == job.Request.Prefix && bytes.Equal(other.Digest, job.Digest) {
			jobs = append(jobs, other)
		}
	}
	return jobs
}

// openedPart returns the latest of those, or nil.
func (c *Catalog) openedPart(job *pb.JobRecord) *pb.JobRecord {
	if jobs := c.ofSameBackup(job); len(jobs) > 0 {
		return jobs[0]
	}
	return nil
}

// noteUnopened remembers the name of a table that a cancel has just deleted. part is from openedPart.
func (c *Catalog) noteUnopened(part *pb.JobRecord, t *pb.TableRecord) {
	if part != nil && c.Named(t.Name) == nil {
		c.unopened.add(&pb.UnopenedName{Name: t.Name, Job: part.Number, FirstTable: part.FirstTable})
	}
}

// reviewUnopened passes on the names of each job that has no table left, to another of its backup that has. With none, it forgets them.
func (c *Catalog) reviewUnopened() {
	if len(c.unopened.firstTables) == 0 {
		return
	}
	for _, job := range slices.Sorted(maps.Keys(c.unopened.firstTables)) {
		t := c.firstAsRestored(job, c.unopened.firstTables[job])
		if t == nil {
			t = c.firstAsRestored(job, 0) // a rollback's tables have any ids
		}
		if t != nil {
			c.unopened.firstTables[job] = t.Id
			continue
		}
		delete(c.unopened.firstTables, job)
		others := c.ofSameBackup(c.jobs[job])
		heir := slices.IndexFunc(others, func(other *pb.JobRecord) bool { return c.firstAsRestored(other.Number, 0) != nil })
		for n := range c.unopened.clone().all {
			if n.Job == job && heir >= 0 {
				c.unopened.add(&pb.UnopenedName{Name: n.Name, Job: others[heir].Number})
			} else if n.Job == job {
				c.unopened.remove(n.Name)
				c.nameChanged(n.Name)
			}
		}
	}
}

// firstAsRestored returns a job's first table, from an id on, that still has the name which the job gave it; or nil.
func (c *Catalog) firstAsRestored(job, from uint64) *pb.TableRecord {
	for t := range c.tables.from(from) {
		if t.Job == job && t.Name == cmp.Or(t.RestoredName, t.Name) {
			return t
		}
	}
	return nil
}
