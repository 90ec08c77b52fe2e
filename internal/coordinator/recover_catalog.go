package coordinator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/base/units"
	"github.com/longshore-db/longshore/internal/coordinator/catalog"
	"github.com/longshore-db/longshore/internal/coordinator/keptlog"
	"github.com/longshore-db/longshore/internal/pb"
)

// A recovery is an operator's request, which the next call of openLog carries out.
type recovery struct {
	prepare func(context.Context) error // gives the coordinators the catalog to go on from
	done    chan error
}

// PlanCatalogRecovery implements api.AdminServer. The leader of the coordinators answers, or any one if they cannot have a leader.
func (c *coordinator) PlanCatalogRecovery(ctx context.Context, _ *api.PlanCatalogRecoveryRequest) (*api.CatalogRecovery, error) {
	if _, err := c.confirmedOrMigrating(ctx); err == nil {
		if names := c.strangers(ctx); len(names) > 0 {
			return &api.CatalogRecovery{Obstacle: otherCatalog(names)}, nil
		}
		return &api.CatalogRecovery{Serving: true, Keepers: keptlog.Names(c.kept.State.Head().GetKeepers())}, nil
	}
	plan := &api.CatalogRecovery{}
	switch {
	case c.quorum.Stuck(ctx):
		if err := c.quorum.PreserveAll(ctx); err != nil {
			return &api.CatalogRecovery{Obstacle: err.Error()}, nil
		}
		plan.Disband = c.quorum.Group()
	case !c.quorum.Leading():
		return nil, c.notLeader()
	case c.kept.State.Head() == nil:
		if err := errors.Join(c.Preserve(ctx, nil), c.quorum.PreserveOutsiders(ctx)); err != nil {
			return nil, refusal(err)
		}
	}
	found, err := c.findCopy(ctx)
	if _, waits := errors.AsType[wait](err); waits {
		return &api.CatalogRecovery{Obstacle: err.Error()}, nil
	} else if err != nil {
		return nil, api.Errorf(api.Reason_REASON_UNAVAILABLE, "unavailable: cannot read the latest copy of the catalog: %v", err)
	} else if found == nil {
		return c.planWithoutCopy(ctx), nil
	}
	last := found.Copy.Last
	plan.Lineage, plan.Index, plan.Keepers = last.Lineage, last.Index, keptlog.Names(last.Keepers)
	plan.Revision, plan.Tables = found.catalog.Revision(), int64(found.catalog.TableCount())
	if found.obstacle != "" {
		plan.Obstacle, plan.Risks = found.obstacle, c.forcingRisks(found.catalog, found.holders)
	}
	return plan, nil
}

// planWithoutCopy offers an empty catalog if two nodes run, and none has followed a catalog.
func (c *coordinator) planWithoutCopy(ctx context.Context) *api.CatalogRecovery {
	plan := &api.CatalogRecovery{Obstacle: "no running process has a copy of the catalog; start the nodes, and leave their data as it is"}
	l, err := c.confirmedOrBlank(ctx)
	if err != nil || l.founded.Load() {
		return plan
	}
	if err := checkNothingSetAside(c.findHolders(ctx)); err != nil {
		plan.Obstacle += "; " + err.Error()
	} else if _, err := l.foundingKeepers(ctx); err == nil {
		plan.Empty, plan.Risks = true, []string{
			"If the cluster had tables or jobs, the new catalog has none of them.",
			"A node that returns with data is refused, and keeps it. To go back to its catalog then, every process of the new one must be emptied.",
			"If such nodes still run, they go on serving their clients until they reach a coordinator. Make sure that they are stopped.",
		}
	}
	return plan
}

// strangers names the running nodes that belong to another cluster.
func (c *coordinator) strangers(ctx context.Context) []string {
	holders := c.findHolders(ctx)
	c.mu.RLock()
	defer c.mu.RUnlock()
	return c.strangersTo(c.catalog.Cluster(), holders)
}

// strangersTo names the running nodes that belong to another cluster than the given one.
// A node runs if it is among the holders, or if it has just called: it may be starting, or the path to it may be broken.
func (c *coordinator) strangersTo(own uint64, holders []keptlog.Holder) []string {
	names, hellos := c.contacts.foreignCallers(own), c.contacts.byAddress()
	for _, h := range holders {
		if cluster := hellos[h.Address].GetCluster(); !h.Coordinator && cluster != 0 && cluster != own {
			names = append(names, h.Name)
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// otherCatalog gives the steps that keep this catalog, and then those that go back to the named nodes'. Only an operator knows which is wanted.
func otherCatalog(names []string) string {
	return fmt.Sprintf("the coordinators hold another catalog than the one that these nodes belong to: %s. To keep the coordinators' catalog, stop those nodes. "+
		"Only if its tables can be deleted, go back to the other: keep that one's nodes and leave their data as it is, "+
		"start the coordinators and their present nodes with empty data folders, and %s",
		units.Some(names), recoverAdvice)
}

// ahead reports whether a node has acted on changes that a copy of the catalog lacks.
func ahead(h *pb.Hello, c *catalog.Catalog) bool {
	return h.GetCluster() != 0 && (missedMigration(h, c) || !includesActs(c, h, c.Revision()) || c.Overlooks(h.Copies) || joinedElsewhere(h, c))
}

// forcingRisks says what going on from a copy may lose.
func (c *coordinator) forcingRisks(copied *catalog.Catalog, holders []keptlog.Holder) []string {
	var refused, silent []string
	hellos, answered := c.contacts.byAddress(), map[uint64]bool{}
	for _, h := range holders {
		if answered[h.Disk] = true; !h.Coordinator && ahead(hellos[h.Address], copied) {
			refused = append(refused, h.Name)
		}
	}
	for _, n := range copied.Nodes() {
		if n.State != pb.NodeRecord_GONE && !answered[n.Disk] {
			silent = append(silent, n.Name)
		}
	}
	risks := []string{fmt.Sprintf("If tables, jobs or nodes were changed after revision %d, those changes are lost. This cannot be undone.", copied.Revision())}
	if len(refused) > 0 {
		risks = append(risks, fmt.Sprintf("These nodes have acted on later changes, and will be refused: %s. They keep their data, which `longshore export --from-disk` reads. "+
			"Shards that need them stay unavailable, and their latest writes may be only there.", units.Some(refused)))
	} else {
		risks = append(risks, "No node that answers has acted on a later change.")
	}
	if copied.Lineage() == 0 {
		risks = append(risks, "The copy is from an earlier release, whose nodes do not show a table that was created later within a known shard. "+
			"If there may be one, first stop the nodes and save their data with `longshore export --from-disk`.")
	}
	if len(silent) > 0 {
		risks = append(risks, fmt.Sprintf("These nodes do not answer, or have lost their disks: %s. One that returns is refused if it has acted on a later change, and keeps its data.", units.Some(silent)))
	}
	return append(risks, "If the keepers that are given up still run, together with other coordinators, two catalogs will accept changes. Make sure that they are stopped.")
}

// RecoverCatalog implements api.AdminServer. Each call takes the next step, and the caller repeats it until the catalog serves.
func (c *coordinator) RecoverCatalog(ctx context.Context, request *api.RecoverCatalogRequest) (*api.RecoverCatalogResponse, error) {
	if l, err := c.confirmedOrMigrating(ctx); err == nil {
		return &api.RecoverCatalogResponse{StoppedBackups: l.backups.Stopped(ctx)}, nil
	}
	err := errors.New("the catalog is being recovered")
	switch plan := request.GetPlan(); {
	case plan.GetEmpty() && request.Force:
		_, err := c.Bootstrap(ctx, &api.BootstrapRequest{})
		if errors.Is(err, errFewNodes) {
			err = refusal(errors.New("the nodes have stopped since the plan was made; start them"))
		}
		return &api.RecoverCatalogResponse{}, err
	case plan.GetLineage() == 0:
		return nil, invalid(errors.New("a recovery needs a plan that has found a copy"))
	case plan.Disband != 0 && plan.Disband == c.quorum.Group():
		if err := c.checkMayRecover(ctx, request); err != nil {
			return nil, err
		}
		err = errors.Join(err, c.quorum.Disband())
	case !c.quorum.Leading():
		return nil, c.notLeader()
	default:
		failure := c.recoverAsLeader(ctx, request)
		if api.ReasonOf(failure) == api.Reason_REASON_REFUSED {
			return nil, failure
		}
		err = errors.Join(err, failure)
	}
	return nil, api.Errorf(api.Reason_REASON_UNAVAILABLE, "unavailable: %v", err)
}

func (c *coordinator) recoverAsLeader(ctx context.Context, request *api.RecoverCatalogRequest) error {
	caller := c.operatorOf(ctx)
	if err := c.checkCaller(ctx, caller, nil); err != nil {
		return err
	}
	r := &recovery{done: make(chan error, 1), prepare: func(ctx context.Context) error { return c.adoptCopy(ctx, caller, request) }}
	if !c.recovery.CompareAndSwap(nil, r) {
		return nil
	}
	defer c.recovery.CompareAndSwap(r, nil)
	if resign := c.resignAttempt.Load(); resign != nil {
		(*resign)()
	}
	for {
		select {
		case err := <-r.done:
			return err
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(stallCheck):
			if !c.quorum.Leading() {
				return nil
			}
		}
	}
}

// adoptCopy gives the coordinators the latest copy, which must be the one that the operator has agreed to, or continue it.
func (c *coordinator) adoptCopy(ctx context.Context, caller operator, request *api.RecoverCatalogRequest) error {
	found, err := c.findCopy(ctx)
	if err != nil || found == nil {
		return cmp.Or(err, errCopyGone)
	}
	last, plan := found.Copy.Last, request.Plan
	agreed := last.Lineage == plan.Lineage && last.Index >= plan.Index
	switch {
	case found.obstacle == "" && found.Source == nil:
		return nil
	case found.obstacle == "" && (last.Lineage == plan.Lineage || slices.Contains(last.Ancestors, plan.Lineage)):
		return c.kept.Fetch(ctx, found.Source, last.Lineage)
	case !agreed:
		return errCopyGone
	case !request.Force:
		return errors.New(found.obstacle)
	}
	if err := c.checkCaller(ctx, caller, nodesOf(found.catalog)); err != nil {
		return err
	}
	c.Log.Warn("going on from a copy of the catalog without its keepers, on an operator's order", "revision", found.catalog.Revision())
	return c.kept.Force(ctx, found.Recovery, found.state, c.keepersAmong(found.holders, found.catalog))
}

var errCopyGone = errors.New("the process with the latest copy no longer answers")
