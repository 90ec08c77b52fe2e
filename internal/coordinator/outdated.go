package coordinator

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/longshore-db/longshore/internal/base/units"
	"github.com/longshore-db/longshore/internal/coordinator/catalog"
	"github.com/longshore-db/longshore/internal/coordinator/keptlog"
	"github.com/longshore-db/longshore/internal/keeper/keeperpb"
	"github.com/longshore-db/longshore/internal/pb"
)

// One node that knows of a later history outweighs any quorum. The leader resigns at its hello, and none is elected
// until the coordinators have fetched that history, or an operator has given it up by a forced recovery.

// searchInterval spaces the searches for later copies, each of which calls every process.
const searchInterval = time.Second

// showsLater reports whether a hello proves that a catalog, which is at head in its log, is not its cluster's latest.
func showsLater(h *pb.Hello, c *catalog.Catalog, head *keeperpb.Head) bool {
	switch {
	case head == nil || h.GetLineage() == 0:
		return false
	case h.Lineage == head.Lineage:
		return h.KeptIndex > head.Index || !includesActs(c, h, math.MaxUint64)
	case c.Lineage() != head.Lineage: // a forced recovery is under way
		return false
	}
	return h.Cluster == c.Cluster() && !slices.Contains(head.Ancestors, h.Lineage) && !leftBehind(h, c)
}

func (c *coordinator) outdatedBy(h *pb.Hello) bool {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return showsLater(h, c.catalog, c.kept.State.Head())
}

// laterNodes names the nodes whose last hellos have shown that a catalog is out of date, whether or not they still run.
func (c *coordinator) laterNodes(than *catalog.Catalog, head *keeperpb.Head) (names []string) {
	for _, h := range c.contacts.byAddress() {
		if showsLater(h, than, head) {
			names = append(names, h.Name)
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// checkNotOutdated implements keptlog.Log.Outdated.
func (c *coordinator) checkNotOutdated() error {
	c.mu.RLock()
	defer c.mu.RUnlock()
	if names := c.laterNodes(c.catalog, c.kept.State.Head()); len(names) > 0 {
		return wait{fmt.Errorf("some nodes have followed a later catalog than these coordinators have (%s); start the nodes that are down, "+
			"and leave the nodes' data as it is; if that does not help, %s", units.Some(names), recoverAdvice)}
	}
	return nil
}

// lookFurther follows an election that has failed. If that needs an operator, it first asks every known
// process for a later copy of the catalog. It returns the error to report.
func (c *coordinator) lookFurther(ctx context.Context, failure error) error {
	advice := advise(failure)
	if _, waits := errors.AsType[wait](advice); waits && time.Since(c.searched) > searchInterval {
		limited, cancel := context.WithTimeout(ctx, keeperLate)
		defer cancel()
		if err := c.kept.CatchUp(ctx, c.findHolders(limited)); err != nil {
			c.Log.Debug("cannot fetch a later copy of the catalog", "error", err)
		}
		c.searched = time.Now()
	}
	// The keepers that an outdated catalog misses may have left long ago, and giving them up would not help.
	if _, lacking := errors.AsType[*keptlog.Shortfall](failure); lacking {
		if err := c.checkNotOutdated(); err != nil {
			return err
		}
	}
	return advice
}
