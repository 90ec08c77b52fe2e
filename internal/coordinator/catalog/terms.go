package catalog

import (
	"slices"

	"github.com/longshore-db/longshore/internal/pb"
)

// If more disks are rolled back than the keepers allow for, a lineage can go on a second time from an earlier revision, and
// use the same numbers again. So each leader marks its changes with a random id, its term. The catalog lists its terms,
// and a node remembers the last that it heard of. A term and a revision together name one history.

// Term returns the term of the last change, or zero if no change has had one.
func (c *Catalog) Term() uint64 {
	if terms := c.header.Terms; len(terms) > 0 {
		return terms[len(terms)-1].Id
	}
	return 0
}

// Terms returns all the terms, in order. The caller must not change them.
func (c *Catalog) Terms() []*pb.Term { return c.header.Terms }

// noteTerm is called before a batch raises the revision.
func (c *Catalog) noteTerm(id, revision uint64) {
	if id != 0 && id != c.Term() {
		c.header.Terms = append(c.header.Terms, &pb.Term{Id: id, Previous: c.header.Revision, First: revision})
	}
}

// IncludesTerm reports whether the catalog has a term's changes up to a revision. Term zero is what came before the first.
func (c *Catalog) IncludesTerm(id, revision uint64) bool {
	return pb.IncludesTerm(c.header.Terms, c.header.Revision, id, revision)
}

// skipped reports whether a revision lies between two terms, so that only another history can have used it.
func (c *Catalog) skipped(revision uint64) bool {
	return slices.ContainsFunc(c.header.Terms, func(t *pb.Term) bool { return t.Previous < revision && revision < t.First })
}
