package catalog

import (
	"iter"
	"slices"

	"github.com/google/btree"

	"github.com/longshore-db/longshore/internal/pb"
)

// A restore that is cancelled after it has opened some tables leaves a part that could pass for the whole. So the catalog
// remembers the names that the job never opened. It forgets one when a table takes it, and all when the job's last table is dropped.

// remembersUnopened is the cluster version from which it does.
const remembersUnopened = 7

// unopenedNames holds those names. Its records never change.
type unopenedNames struct {
	byName *btree.BTreeG[*pb.UnopenedName]
	// firstTables has the lowest table id of each job that has left some.
	firstTables map[uint64]uint64
}

func newUnopenedNames() unopenedNames {
	return unopenedNames{btree.NewG(treeDegree, func(a, b *pb.UnopenedName) bool { return a.Name < b.Name }), map[uint64]uint64{}}
}

// clone returns a copy that can only be read.
func (u unopenedNames) clone() unopenedNames { return unopenedNames{byName: u.byName.Clone()} }

func (u unopenedNames) add(n *pb.UnopenedName) {
	u.byName.ReplaceOrInsert(n)
	u.firstTables[n.Job] = n.FirstTable
}

func (u unopenedNames) remove(text string) {
	if u.byName.Len() > 0 {
		u.byName.Delete(&pb.UnopenedName{Name: text})
	}
}

func (u unopenedNames) all(yield func(*pb.UnopenedName) bool) { u.byName.Ascend(yield) }

// Unopened reports whether a cancelled restore never opened a table of this name, and none has taken the name since.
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

// noteUnopened remembers the name of a table that a cancel has just deleted.
func (c *Catalog) noteUnopened(job *pb.JobRecord, t *pb.TableRecord) {
	if c.Version() >= remembersUnopened && job.TablesDone > 0 && !t.VerifyOnly && t.Standby == 0 && c.Named(t.Name) == nil {
		c.unopened.add(&pb.UnopenedName{Name: t.Name, Job: job.Number, FirstTable: job.FirstTable})
	}
}

// reviewUnopened forgets the names that a job has left, if it has no table any more.
func (c *Catalog) reviewUnopened(job uint64) {
	first, leftNames := c.unopened.firstTables[job]
	if !leftNames {
		return
	}
	for t := range c.tables.from(first) {
		if t.Job == job {
			return
		}
	}
	delete(c.unopened.firstTables, job)
	for n := range c.unopened.clone().all {
		if n.Job == job {
			c.unopened.remove(n.Name)
			c.nameChanged(n.Name)
		}
	}
}
