package coordinator

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/longshore-db/longshore/internal/coordinator/catalog"
	"github.com/longshore-db/longshore/internal/pb"
)

const keepDataAdvice = "its data folder may hold the only copy of some writes, so keep it: stop that process, and read the folder with `longshore export --from-disk`"

// errAhead is part of the refusal of a disk that can never join.
var errAhead = errors.New("recovery of the catalog has lost")

// checkLineage refuses a node that has acted on anything that the catalog lacks, since its orders would delete or overrule that.
func checkLineage(h *pb.Hello, c *catalog.Catalog) error {
	advice := keepDataAdvice + "; the node can then join again with a new folder"
	if n := c.Node(h.Name); n != nil && n.State != pb.NodeRecord_GONE && n.Disk != h.Disk && n.Address != h.Address {
		advice = fmt.Sprintf("%s; leave the present %s, at %s, as it is", keepDataAdvice, n.Name, n.Address)
	}
	switch {
	case h.Cluster == 0:
		return nil
	case h.Cluster != c.Cluster():
		return replacedf("the data of %s, at %s, belongs to another catalog, so while it runs, tables that this one lacks are unavailable; "+
			"start it with that one's coordinators; if they are lost, or this cluster was founded by mistake, `longshore recover --catalog` says how to bring it back; %s", h.Name, h.Address, advice)
	case missedMigration(h, c):
		return replacedf("%s, at %s, has a data folder from before cluster version 5, which missed the cluster's upgrade; %s", h.Name, h.Address, advice)
	case c.Overlooks(h.Copies):
		return replacedf("%s, at %s, holds tables that a %w; %s", h.Name, h.Address, errAhead, advice)
	case includesActs(c, h, math.MaxUint64):
		if joinedElsewhere(h, c) {
			return replacedf("%s, at %s, has a disk that this catalog does not list: its node was removed, or joined by a change that a %w; %s", h.Name, h.Address, errAhead, advice)
		}
		return nil
	case leftBehind(h, c):
		return replacedf("%s, at %s, has acted on changes that a forced %w; %s", h.Name, h.Address, errAhead, advice)
	}
	return fmt.Errorf("%s, at %s, has followed a later catalog than these coordinators have; if other coordinators have that one, stop these; otherwise %s",
		h.Name, h.Address, advice)
}

// missedMigration reports whether a node's folder is older than any that the catalog can judge. The catalog of that time marked
// neither its histories nor its recoveries, so nothing shows whether the folder has tables or writes that the cluster lacks.
func missedMigration(h *pb.Hello, c *catalog.Catalog) bool {
	return h.OldFolder && !c.AwaitsMigration()
}

// replacedf refuses a node whose catalog an operator has replaced by this one. The node then stops serving, and keeps its data.
func replacedf(format string, args ...any) error {
	return &dismissal{fmt.Errorf(format, args...), &pb.Dismissal{Forked: true}}
}

// includesActs reports whether a catalog has all that a node has acted on, and is of the history that the node has heard of.
// What the node has only heard after a fork does not count. forkAt is the revision at which the catalog's own lineage is about to be left.
func includesActs(c *catalog.Catalog, h *pb.Hello, forkAt uint64) bool {
	if fork := pb.ForkFrom(c.Forks(), h.Lineage); fork != nil {
		forkAt = fork.Revision
	}
	term, revision := h.HeardTerm, h.HeardRevision
	if revision > forkAt {
		term, revision = h.ActedTerm, h.SeenGen
	}
	return c.Includes(h.Lineage, h.SeenGen) && c.IncludesTerm(term, revision)
}

// joinedElsewhere reports whether a node has acted on orders, although the catalog lacks the change that let it join.
// That shows another history even where changes have no terms. Without one, a node that took a removed name in another
// history looks like an earlier disk of the removed node, so that counts too.
func joinedElsewhere(h *pb.Hello, c *catalog.Catalog) bool {
	named := c.Node(h.Name)
	unlisted := named == nil || named.State == pb.NodeRecord_GONE && h.HeardTerm == 0
	return h.Lineage != 0 && h.SeenGen > 0 && unlisted && !c.RemovedDisk(h.Disk) &&
		!slices.ContainsFunc(c.Nodes(), func(n *pb.NodeRecord) bool { return n.Disk == h.Disk })
}

// leftBehind reports whether a forced recovery began the catalog's lineage later than a node's.
func leftBehind(h *pb.Hello, c *catalog.Catalog) bool {
	return h.Lineage != c.Lineage() && len(c.Forks()) > 0 && h.SeenGen < c.IDFloor()
}
