package coordinator

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/longshore-db/longshore/internal/base/units"
	"github.com/longshore-db/longshore/internal/coordinator/catalog"
	"github.com/longshore-db/longshore/internal/coordinator/keptlog"
	"github.com/longshore-db/longshore/internal/keeper/keeperpb"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/version"
)

// Leading the coordinators is not enough to speak for the cluster, since their disks may be empty, old or cloned.
// A catalog is in one of three states:
//
//   - Kept. Its keepers approve each leader, store each change and confirm each read: see package keptlog.
//   - Blank. It has no keepers and no cluster id, and only lists its processes until an operator founds it: see founding.go.
//     Coordinators whose disks were all lost start with one, so it stops while a node runs that has followed a founded catalog.
//   - From a release without keepers. It gets them as the first step of its migration: see migration_keepers.go.

const recoverAdvice = "run `longshore recover --catalog`"

// openLog makes this coordinator, which leads the others, the leader of the catalog. Its errors are for operators.
func (c *coordinator) openLog(ctx context.Context) (_ *keptlog.Writer, err error) {
	r := c.recovery.Swap(nil)
	if r != nil {
		defer func() { r.done <- err }()
	}
	// Until an upgrade can begin, nothing is stored that would keep the earlier release from starting again.
	if r == nil && c.kept.State.Head() == nil && !c.blank() {
		if _, err := c.firstKeepers(c.findHolders(ctx)); err != nil {
			return nil, err
		}
	}
	if err := c.versions.Require(version.Keepers); err != nil {
		return nil, wait{err}
	}
	if err := c.kept.Settle(ctx); err != nil {
		return nil, err
	}
	if r != nil {
		if err = r.prepare(ctx); err == nil {
			err = c.quorum.RenewCharter(ctx)
		}
	} else if c.kept.State.Head() == nil {
		err = c.checkUnkept(ctx)
	}
	if err != nil {
		return nil, err
	}
	writer, err := c.kept.Open(ctx, r != nil)
	if err != nil {
		return nil, c.lookFurther(ctx, err)
	}
	if c.justForced() {
		c.kept.CloseAncestors(ctx, c.findHolders(ctx))
	}
	return writer, c.announceUpgrade(ctx)
}

// justForced reports whether a forced recovery has begun a lineage that no leader has recorded yet.
func (c *coordinator) justForced() bool {
	c.mu.RLock()
	defer c.mu.RUnlock()
	head := c.kept.State.Head()
	return len(head.GetAncestors()) > 0 && head.Lineage != c.catalog.Lineage()
}

// A wait is a reason why the catalog does not serve that an operator may have to remove.
type wait struct{ error }

// advise adds the next step to an error of package keptlog.
func advise(err error) error {
	if lacking, ok := errors.AsType[*keptlog.Shortfall](err); ok && lacking.OnlyNodes {
		return wait{fmt.Errorf("%w; start them; if their disks are lost, %s; for one that will never return, run `longshore recover --gone NAME`", err, recoverAdvice)}
	} else if ok {
		return wait{fmt.Errorf("%w; start them, or if their disks are lost, %s", err, recoverAdvice)}
	}
	if errors.Is(err, keptlog.ErrRival) {
		return wait{fmt.Errorf("%w; after a restart, that passes in a moment; if it lasts, the coordinators have been cloned, so stop one copy of them", err)}
	}
	if errors.Is(err, keptlog.ErrOtherGroup) || errors.Is(err, keptlog.ErrClosed) {
		return wait{fmt.Errorf("%w; to go on with these coordinators, %s", err, recoverAdvice)}
	}
	return err
}

// heardFrom takes in a node's hello, whether or not this coordinator leads.
func (c *coordinator) heardFrom(h *pb.Hello) {
	c.quorum.Relocate(h.GetName(), h.GetAddress())
	if c.contacts.note(h); c.awaitsKeepersPlace(h) {
		c.contacts.noteFresh(h.Disk)
	}
	if l := c.leader.Load(); l != nil && h.GetCluster() != 0 && c.kept.State.Head() == nil {
		l.resign()
	}
	if l := c.leader.Load(); l != nil && c.outdatedBy(h) {
		l.resign()
	}
}

// awaitsKeepersPlace reports whether the catalog has admitted the caller's disk, and still lists the node's former disk as a keeper.
// The run that saw the new disk call while it was empty may have ended.
func (c *coordinator) awaitsKeepersPlace(h *pb.Hello) bool {
	former := func(k *keeperpb.Keeper) bool { return !k.Coordinator && k.Name == h.GetName() && k.Disk != h.GetDisk() }
	if !slices.ContainsFunc(c.kept.State.Head().GetKeepers(), former) {
		return false
	}
	c.mu.RLock()
	defer c.mu.RUnlock()
	return h.Cluster == c.catalog.Cluster() && c.catalog.Node(h.Name).GetDisk() == h.Disk
}

func (c *coordinator) blank() bool {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return c.catalog.Cluster() == 0
}

// checkUnkept fails unless a catalog without keepers may lead, and appoints them if it is not blank.
func (c *coordinator) checkUnkept(ctx context.Context) error {
	if c.blank() {
		return c.checkNew(ctx)
	}
	keepers, err := c.firstKeepers(c.findHolders(ctx))
	if err != nil {
		return err
	}
	return c.kept.Begin(ctx, keepers)
}

// lacksCatalog says that the named processes know of a catalog which the coordinators do not have.
func lacksCatalog(names []string) error {
	slices.Sort(names)
	return wait{fmt.Errorf("the coordinators' disks do not hold the catalog that nodes have followed (%s); leave the nodes' data as it is, and %s",
		units.Some(slices.Compact(names)), recoverAdvice)}
}

// keepersAmong chooses a catalog's first keepers among those of the holders that belong to it, or that have followed no catalog.
func (c *coordinator) keepersAmong(holders []keptlog.Holder, of *catalog.Catalog) []*keeperpb.Keeper {
	candidates, hellos := []keptlog.Candidate{{Keeper: coordinatorKeeper(c.quorum.Self())}}, c.contacts.byAddress()
	for _, h := range holders {
		n, hello := of.Node(h.Name), hellos[h.Address]
		belongs := n.GetDisk() == h.Disk && n.State != pb.NodeRecord_GONE && !ahead(hello, of)
		if h.Coordinator || belongs || hello.GetCluster() == 0 {
			candidates = append(candidates, keptlog.Candidate{Keeper: h.Keeper})
		}
	}
	return keptlog.Choose(nil, candidates)
}
