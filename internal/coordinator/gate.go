package coordinator

import (
	"context"

	"github.com/longshore-db/longshore/api"
)

// Every call that answers from the catalog or changes it begins with confirmed. A catalog that is blank, or that
// its keepers do not confirm, serves only these:
//
//   - Status and ListNodes, which describe the processes and say what the catalog lacks: see observing.
//   - ListServers, which gives addresses to try, and Manifest, whose answers never change.
//   - Bootstrap, Recover, PlanCatalogRecovery and RecoverCatalog, which end that state.
//   - ListTables, ListShards and ListJobs, if it is not blank, for a request that sets accept_unconfirmed.
//   - Session, if it is blank, for nodes that have followed no catalog.
//
// A catalog that awaits its migration serves only Recover, PlanCatalogRecovery and RecoverCatalog: see migration.go.

var errBlank = api.Errorf(api.Reason_REASON_UNAVAILABLE, "unavailable: the coordinators have no catalog; if the cluster is new, run `longshore bootstrap`; "+
	"if it ever had tables, start the nodes, leave the nodes' data as it is, and %s", recoverAdvice)

// leading returns the present leader, without proof that it still leads.
func (c *coordinator) leading() (*leader, error) {
	l := c.leader.Load()
	if l == nil {
		return nil, c.notLeader()
	}
	return l, nil
}

// confirmed returns the leader of a founded catalog, once that has every change made before the call.
func (c *coordinator) confirmed(ctx context.Context) (*leader, error) {
	l, err := c.confirmedOrBlank(ctx)
	if err == nil && !l.founded.Load() {
		return nil, errBlank
	}
	return l, err
}

// confirmedOrBlank is confirmed, but also returns the leader of a blank catalog, which has no keepers to ask.
func (c *coordinator) confirmedOrBlank(ctx context.Context) (*leader, error) {
	l, err := c.confirmedInAnyState(ctx)
	if err == nil && l.migration != nil {
		return nil, l.migrationError()
	}
	return l, err
}

// confirmedOrMigrating is confirmed, but also returns the leader of a catalog that awaits its migration.
func (c *coordinator) confirmedOrMigrating(ctx context.Context) (*leader, error) {
	l, err := c.confirmedInAnyState(ctx)
	if err == nil && !l.founded.Load() {
		return nil, errBlank
	}
	return l, err
}

func (c *coordinator) confirmedInAnyState(ctx context.Context) (*leader, error) {
	l, err := c.leading()
	if err != nil {
		return nil, err
	}
	if c.unlessStalled(ctx, c.quorum.Read) != nil || c.unlessStalled(ctx, l.writer.Confirm) != nil || l.ctx.Err() != nil {
		return nil, c.notLeader()
	}
	return l, nil
}

// confirmedUnless is confirmed. But for a caller that accepts an answer which may be out of date, it goes on working
// when too few keepers answer. An operator must then see what is affected.
func (c *coordinator) confirmedUnless(ctx context.Context, acceptsUnconfirmed bool) (*leader, error) {
	l, err := c.confirmed(ctx)
	if err != nil && acceptsUnconfirmed {
		if l := c.leaderWithFewKeepers(ctx); l != nil && l.migration == nil {
			return l, nil
		}
	}
	return l, err
}

// confirmedByFewNodes is confirmedOrMigrating without the rule that most of the nodes among the keepers agree.
// Clones of these coordinators may have changed the catalog since, with the other nodes.
func (c *coordinator) confirmedByFewNodes(ctx context.Context) (*leader, error) {
	l, err := c.confirmedOrMigrating(ctx)
	if err != nil {
		if l := c.leaderWithFewKeepers(ctx); l != nil && c.unlessStalled(ctx, l.writer.ConfirmWithFewNodes) == nil {
			return l, nil
		}
	}
	return l, err
}

// leaderWithFewKeepers returns the leader of a founded catalog that too few keepers answer, or else nil.
func (c *coordinator) leaderWithFewKeepers(ctx context.Context) *leader {
	l := c.leader.Load()
	if l == nil || !l.founded.Load() || l.keepersNote() == nil || c.unlessStalled(ctx, c.quorum.Read) != nil {
		return nil
	}
	return l
}

// observing is confirmedOrBlank for a call that describes the cluster's processes. It also returns a leader that too few
// keepers answer, since an operator needs the description most then. The status says so.
func (c *coordinator) observing(ctx context.Context) (*leader, error) {
	l, err := c.confirmedOrBlank(ctx)
	if err == nil {
		return l, nil
	}
	if l = c.leader.Load(); l == nil || l.migration != nil || l.keepersNote() == nil || c.unlessStalled(ctx, c.quorum.Read) != nil {
		return nil, err
	}
	return l, nil
}
