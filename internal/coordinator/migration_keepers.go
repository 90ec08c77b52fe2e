package coordinator

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/longshore-db/longshore/internal/base/units"
	"github.com/longshore-db/longshore/internal/coordinator/catalog"
	"github.com/longshore-db/longshore/internal/coordinator/keptlog"
	"github.com/longshore-db/longshore/internal/coordinator/raftgroup"
	"github.com/longshore-db/longshore/internal/keeper/keeperpb"
	"github.com/longshore-db/longshore/internal/pb"
)

// A catalog of the first three releases has no keepers. It appoints them once most of its nodes have shown that they know of nothing
// later. Most must then store the news before it accepts a change, so that a copy of the same disks cannot do likewise afterwards.
//
// Those releases rebuilt a lost catalog from one coordinator, and then corrected it from what the nodes held. This release
// cannot finish that, and orders from a catalog that is still wrong would delete data. So such a catalog is not upgraded.
// It is refused before any folder is marked with a format that the third release lacks.

var errUnfinishedRebuild = errors.New("an earlier release has not finished its `recover --catalog`; " + raftgroup.FinishRebuildAdvice)

// checkRebuilt fails if a catalog has yet to learn from the nodes. rebuild is the last that the coordinators know of, or zero.
func checkRebuilt(c *catalog.Catalog, rebuild uint64, hellos map[string]*pb.Hello) error {
	if c.AwaitsSurvey(rebuild) {
		return errUnfinishedRebuild
	}
	overlooked := slices.DeleteFunc(slices.Sorted(maps.Keys(hellos)), func(name string) bool {
		return hellos[name].Cluster != c.Cluster() || !c.Overlooks(hellos[name].Copies)
	})
	if len(overlooked) > 0 {
		return fmt.Errorf("the catalog lacks tables that nodes hold (%s); %s; if it still lacks them, first run that release's `recover --catalog`", units.Some(overlooked), raftgroup.FinishRebuildAdvice)
	}
	return nil
}

// firstKeepers chooses keepers for a catalog that has none. It fails if any process knows of a later catalog.
func (c *coordinator) firstKeepers(holders []keptlog.Holder) ([]*keeperpb.Keeper, error) {
	c.mu.RLock()
	defer c.mu.RUnlock()
	var later []string
	for _, h := range c.contacts.byAddress() {
		if outdates(h, c.catalog) {
			later = append(later, h.Name)
		}
	}
	for _, h := range holders {
		for _, held := range h.Copies {
			if held.Promised > 0 {
				later = append(later, h.Name)
			}
		}
	}
	if len(later) > 0 {
		return nil, lacksCatalog(later)
	}
	if err := checkRebuilt(c.catalog, c.quorum.LastRebuild(), c.contacts.all()); err != nil {
		return nil, wait{err}
	}
	return c.keepersAmong(holders, c.catalog), needMostNodes(c.catalog, holders)
}

// needMostNodes fails unless most of a catalog's nodes are among the holders.
func needMostNodes(of *catalog.Catalog, holders []keptlog.Holder) error {
	nodes := map[uint64]bool{} // by disk
	for _, n := range of.Nodes() {
		if n.State != pb.NodeRecord_GONE {
			nodes[n.Disk] = true
		}
	}
	present := len(slices.DeleteFunc(slices.Clone(holders), func(h keptlog.Holder) bool { return !nodes[h.Disk] }))
	if len(nodes) > 0 && 2*present <= len(nodes) {
		return wait{fmt.Errorf("the first start after an upgrade needs most of the nodes, and has %d of %d; start them, or if their disks are lost, %s", present, len(nodes), recoverAdvice)}
	}
	return nil
}

// announceUpgrade has most nodes store a promise for the first lineage of an earlier release's catalog, before that has any entry.
func (c *coordinator) announceUpgrade(ctx context.Context) error {
	head := c.kept.State.Head()
	var due bool
	c.read(func() { due = c.catalog.Cluster() != 0 && c.catalog.Lineage() == 0 && len(head.GetAncestors()) == 0 })
	if !due {
		return nil
	}
	informed := c.kept.Announce(ctx, c.findHolders(ctx))
	c.mu.RLock()
	defer c.mu.RUnlock()
	return needMostNodes(c.catalog, informed)
}

// outdates reports whether a node has followed a later catalog than one that has no keepers.
func outdates(h *pb.Hello, c *catalog.Catalog) bool {
	return h.Cluster != 0 && (c.Cluster() == 0 || h.Cluster == c.Cluster() && (h.Lineage != 0 || h.SeenGen > c.Revision()))
}
