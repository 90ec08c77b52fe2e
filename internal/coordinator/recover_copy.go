package coordinator

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/base/units"
	"github.com/longshore-db/longshore/internal/coordinator/catalog"
	"github.com/longshore-db/longshore/internal/coordinator/keptlog"
	"github.com/longshore-db/longshore/internal/keeper/keeperpb"
	"github.com/longshore-db/longshore/internal/replication"
	"github.com/longshore-db/longshore/internal/version"
)

// This file stores the copies of the catalog that a recovery can go on from, and finds the right one.

// A foundCopy is the latest copy of the catalog that a running process has.
type foundCopy struct {
	*keptlog.Recovery
	holders  []keptlog.Holder
	state    *keptlog.State
	catalog  *catalog.Catalog
	obstacle string // why only a forced recovery may go on from it; empty if it is complete
}

// findCopy returns nil if there is no copy, and fails with a wait if no recovery may go on, forced or not.
func (c *coordinator) findCopy(ctx context.Context) (*foundCopy, error) {
	holders := c.findHolders(ctx)
	r, err := keptlog.PlanRecovery(c.kept.State.Head(), holders, c.contacts.excuse)
	if err != nil {
		return nil, chooseOne(err)
	} else if r == nil {
		return nil, nil
	}
	copied, err := c.readCopy(ctx, r)
	if err != nil {
		return nil, err
	}
	if err := c.checkOneCluster(copied.catalog, holders); err != nil {
		return nil, chooseOne(err)
	}
	found := &foundCopy{r, holders, copied.state, copied.catalog, c.obstacleTo(r, copied)}
	if found.obstacle != "" && !keptlog.HasNode(c.keepersAmong(holders, copied.catalog)) {
		return nil, wait{keptlog.ErrNoNode}
	}
	return found, nil
}

// chooseOne leaves it to the operator to pick between catalogs.
func chooseOne(rivals error) error {
	return wait{fmt.Errorf("%w; start all nodes of the one that you want, and leave their data as it is; stop the other nodes, "+
		"and if coordinators hold another, move their data folders away and start them with empty ones", rivals)}
}

// checkOneCluster fails if the coordinators or a running node belong to another cluster than a copy.
// Their lineages would have shown that, but the disks of a release without keepers have none.
func (c *coordinator) checkOneCluster(copied *catalog.Catalog, holders []keptlog.Holder) error {
	others := c.strangersTo(copied.Cluster(), holders)
	c.mu.RLock()
	defer c.mu.RUnlock()
	if own := c.catalog.Cluster(); own != 0 && own != copied.Cluster() {
		others = append(others, "the coordinators")
	}
	if len(others) > 0 {
		return fmt.Errorf("some processes belong to another catalog than the latest copy that was found (%s)", units.Some(others))
	}
	return nil
}

// obstacleTo says why a copy may lack changes, or returns "" if it has them all.
func (c *coordinator) obstacleTo(r *keptlog.Recovery, copied scratch) string {
	switch later := c.laterNodes(copied.catalog, copied.state.Head()); {
	case r.Replaced:
		return "a forced recovery has replaced the latest copy that was found, and no running process has the catalog that came of it; start the nodes that are down"
	case r.Unused:
		return "the latest copy is from a forced recovery that no running node has followed; start the nodes that are down"
	case r.Shortfall != nil && len(r.Shortfall.Keepers) == 0:
		return "the latest copy is from a release whose nodes did not keep the catalog's log, so nothing shows that it is complete; start the processes that are down"
	case r.Shortfall != nil:
		return r.Shortfall.Error() + "; start them with their disks"
	case len(later) > 0:
		return fmt.Sprintf("some nodes have followed changes that the latest copy lacks (%s); start the nodes that are down", units.Some(later))
	}
	c.mu.RLock()
	defer c.mu.RUnlock()
	if own := c.catalog; own.Lineage() != 0 && own.Lineage() == copied.catalog.Lineage() && !copied.catalog.IncludesTerm(own.Term(), own.Revision()) {
		return "the coordinators have changes that the latest copy lacks, made with keepers that have no say in it; start the nodes that are down"
	}
	return ""
}

// A scratch is a catalog, with its place in the log, that is neither replicated nor acted on.
type scratch struct {
	*coordinator
	state *keptlog.State
}

func newScratch() scratch {
	c := &coordinator{catalog: catalog.New(), applied: make(chan struct{}), versions: version.NewGate(noFolder{})}
	c.shutOut = func([]*api.Revocation) {}
	return scratch{c, keptlog.NewState(c)}
}

// noFolder is the data folder of a scratch.
type noFolder struct{}

func (noFolder) Format() uint32          { return 0 }
func (noFolder) MarkFormat(uint32) error { return nil }

// readCopy returns the catalog that a recovery would go on from.
func (c *coordinator) readCopy(ctx context.Context, r *keptlog.Recovery) (scratch, error) {
	copied := newScratch()
	if r.Source == nil {
		return copied, c.copyTo(copied)
	}
	return copied, keptlog.ReadCopy(ctx, copied.state, r, c.reach)
}

// copyTo gives a scratch this coordinator's catalog.
func (c *coordinator) copyTo(s scratch) error {
	var image bytes.Buffer
	return errors.Join(c.kept.State.Capture()(&image), s.state.Load(&image))
}

// Preserve implements raftgroup.Content. It stores the catalog among this disk's copies, where a recovery can find it.
// The unapplied commands count too, committed or not, since the keepers choose each record before Raft gets it.
func (c *coordinator) Preserve(ctx context.Context, unapplied []replication.Command) error {
	select {
	case <-c.opened:
	case <-ctx.Done():
		return ctx.Err()
	}
	if err := c.preserveApplied(ctx); err != nil || len(unapplied) == 0 {
		return err
	}
	whole := newScratch()
	if err := c.copyTo(whole); err != nil {
		return err
	}
	for _, command := range unapplied {
		if _, err := whole.state.Apply(command.Index, command.Data); err != nil {
			return err
		}
	}
	if whole.state.Head().GetIndex() <= 1 {
		return nil // a beginning is not chosen by keepers, and counts only once a record follows it
	}
	_, err := whole.state.CopyTo(ctx, c.copies, c.quorum.Disk().DiskID())
	return err
}

func (c *coordinator) preserveApplied(ctx context.Context) (err error) {
	disk := c.quorum.Disk().DiskID()
	if c.kept.State.Head() != nil {
		_, err = c.kept.State.CopyTo(ctx, c.copies, disk)
		return err
	}
	// A catalog from a release without keepers becomes a log that has none, from which only a forced recovery goes on.
	var cluster uint64
	var revision uint64
	var write func(io.Writer) error
	var head *keeperpb.Head
	var unfinished bool
	parallel.Locked(&c.mu, func() {
		cluster, revision, write = c.catalog.Cluster(), c.catalog.Revision(), c.catalog.Capture()
		head = &keeperpb.Head{Lineage: cluster, Id: cluster, Index: revision, LastEntry: revision - c.catalog.IDFloor()}
		unfinished = c.catalog.AwaitsSurvey(c.quorum.LastRebuild())
	})
	if unfinished {
		return errUnfinishedRebuild
	}
	if cluster != 0 {
		_, err = keptlog.Install(ctx, c.copies, disk, head, write)
	}
	return err
}
