package catalog

import (
	"bytes"
	"iter"
	"slices"

	"github.com/google/btree"

	"github.com/longshore-db/longshore/internal/pb"
)

// A cancelled restore may leave a part of a backup open that could pass for the whole. So the catalog remembers the names that
// the job never opened, under the job that opened the part: itself, or an earlier one of the same backup and prefix. It forgets
// a name when a table opens under it, and all of them when each table of that part has been dropped, renamed or replaced.

// remembersUnopened is the cluster version from which it does.
const remembersUnopened = 7

// unopenedNames holds those names. Its records never change.
type unopenedNames struct {
	byName *btree.BTreeG[*pb.UnopenedName]
	// firstTables has, for each job that opened such a part, an id below which it has no table left.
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
		if job.Request == nil || Verifies(job) || job.Following != nil || job.Standby != 0 {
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

// openedPart returns the latest job that has opened tables of a job's backup under its prefix, or nil.
func (c *Catalog) openedPart(job *pb.JobRecord) *pb.JobRecord {
	restores := func(j *pb.JobRecord) bool {
		return j.Request != nil && !Verifies(j) && j.Following == nil && j.Standby == 0
	}
	if c.Version() < remembersUnopened || !restores(job) {
		return nil
	}
	for _, other := range slices.Backward(c.Jobs()) {
		if restores(other) && other.TablesDone > 0 && other.Request.Prefix == job.Request.Prefix && bytes.Equal(other.Digest, job.Digest) {
			return other
		}
	}
	return nil
}

// noteUnopened remembers the name of a table that a cancel has just deleted. part is from openedPart.
func (c *Catalog) noteUnopened(part *pb.JobRecord, t *pb.TableRecord) {
	if part != nil && c.Named(t.Name) == nil {
		c.unopened.add(&pb.UnopenedName{Name: t.Name, Job: part.Number, FirstTable: part.FirstTable})
	}
}

// reviewUnopened forgets the names of the parts that are gone.
func (c *Catalog) reviewUnopened() {
	for job, first := range c.unopened.firstTables {
		if t := c.firstAsRestored(job, first); t != nil {
			c.unopened.firstTables[job] = t.Id
			continue
		}
		delete(c.unopened.firstTables, job)
		for n := range c.unopened.clone().all {
			if n.Job == job {
				c.unopened.remove(n.Name)
				c.nameChanged(n.Name)
			}
		}
	}
}

// firstAsRestored returns a job's first table, from an id on, that has not been renamed or replaced; or nil.
func (c *Catalog) firstAsRestored(job, from uint64) *pb.TableRecord {
	for t := range c.tables.from(from) {
		if t.Job == job && t.Version == 0 {
			return t
		}
	}
	return nil
}
