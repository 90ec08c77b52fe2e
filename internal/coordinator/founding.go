package coordinator

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"google.golang.org/grpc/status"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/base/units"
	"github.com/longshore-db/longshore/internal/coordinator/keptlog"
	"github.com/longshore-db/longshore/internal/keeper/keeperpb"
	"github.com/longshore-db/longshore/internal/pb"
)

// A blank catalog is a new cluster's, or stands in for one that its coordinators have lost, and no server can tell which.
// So only an operator's order founds it. The timers here decide how long that order waits, and nothing is founded without it.

const (
	// foundingNodes is how many nodes a new catalog needs among its keepers, so that the coordinators are never a quorum.
	foundingNodes = 2
	// tableNodes is how many nodes a table needs. A founding waits for stragglerWait if it has fewer.
	tableNodes    = 3
	stragglerWait = 3 * time.Second
	// startWait is how long an order waits for a cluster that has had a catalog to serve, since it may have just been started.
	startWait = 15 * time.Second
	// bindWait is how long it waits for the nodes to store the cluster's id.
	bindWait = 30 * time.Second
)

var errFewNodes = api.Errorf(api.Reason_REASON_UNAVAILABLE, "unavailable: a new cluster needs two nodes, and three for a table; start the nodes")

// Bootstrap implements api.AdminServer.
func (c *coordinator) Bootstrap(ctx context.Context, _ *api.BootstrapRequest) (*api.BootstrapResponse, error) {
	l, err := c.leaderToFound(ctx)
	if err != nil {
		return nil, err
	}
	founded, err := l.found(ctx)
	if err != nil {
		return nil, err
	}
	unbound, err := l.awaitBindings(ctx, founded)
	return &api.BootstrapResponse{Founded: founded, WaitingFor: unbound}, err
}

// leaderToFound is confirmedOrBlank, but refuses for good if the cluster has had a catalog and does not come to serve.
func (c *coordinator) leaderToFound(ctx context.Context) (*leader, error) {
	l, err := c.confirmedOrBlank(ctx)
	if err == nil || c.anotherLeads() {
		return l, err
	}
	notNew := c.checkNew(ctx)
	if notNew == nil && c.blank() {
		return nil, err
	}
	for began := time.Now(); time.Since(began) < startWait && parallel.Sleep(ctx, keeperReview); {
		if l, err = c.confirmed(ctx); err == nil || c.anotherLeads() {
			return l, err
		}
	}
	if !c.blank() || notNew == nil {
		notNew = fmt.Errorf("the cluster has a catalog already, which does not serve (%s)", status.Convert(err).Message())
	}
	return nil, refusal(notNew)
}

func (c *coordinator) anotherLeads() bool { return c.quorum.Leader() != "" && !c.quorum.Leading() }

// checkNew fails if a running process has followed a catalog, or holds a copy of one.
// A node runs if it answers, or if it has just called: the path to it may be broken.
func (c *coordinator) checkNew(ctx context.Context) error {
	names := c.contacts.foreignCallers(0)
	if len(names) == 0 {
		holders := c.findHolders(ctx)
		hellos := c.contacts.byAddress()
		names = c.contacts.foreignCallers(0)
		for _, h := range holders {
			if len(h.Copies) > 0 || !h.Coordinator && hellos[h.Address].GetCluster() != 0 {
				names = append(names, h.Name)
			}
		}
	}
	if len(names) > 0 {
		return lacksCatalog(names)
	}
	return ctx.Err() // a search that was cut short shows nothing
}

// checkNothingSetAside fails if a running process is empty only because it has set a cluster's data aside.
func checkNothingSetAside(holders []keptlog.Holder) error {
	var names []string
	for _, h := range holders {
		if h.SetAside {
			names = append(names, h.Name)
		}
	}
	if slices.Sort(names); len(names) > 0 {
		return fmt.Errorf("this cluster is not new: some processes found their data damaged, and set it aside in `damaged-` folders (%s); "+
			"save the nodes' tables with `longshore export --from-disk`; then, to start an empty cluster, stop those processes and move the folders away", units.Some(names))
	}
	return nil
}

// foundingKeepers returns the keepers with which a blank catalog can be founded now.
func (l *leader) foundingKeepers(ctx context.Context) ([]*keeperpb.Keeper, error) {
	if err := l.informed(ctx); err != nil {
		return nil, err
	}
	if err := l.checkNew(ctx); err != nil {
		return nil, l.explain(ctx, err)
	}
	holders := l.findHolders(ctx)
	if err := checkNothingSetAside(holders); err != nil {
		return nil, refusal(err)
	}
	candidates := slices.DeleteFunc(l.keeperCandidates(nil), func(c keptlog.Candidate) bool {
		answered := slices.ContainsFunc(holders, func(h keptlog.Holder) bool { return h.Disk == c.Disk })
		return !c.Coordinator && (c.Fitness == keptlog.Absent || !answered)
	})
	keepers := keptlog.Choose(nil, append(candidates, keptlog.Candidate{Keeper: coordinatorKeeper(l.quorum.Self())}))
	if nodes := slices.DeleteFunc(slices.Clone(keepers), (*keeperpb.Keeper).GetCoordinator); len(nodes) < foundingNodes {
		return nil, errFewNodes
	}
	return keepers, nil
}

// found gives a blank catalog its keepers and its identity. It reports false if the catalog has them already.
func (l *leader) found(ctx context.Context) (bool, error) {
	l.founding.Lock()
	defer l.founding.Unlock()
	if l.kept.State.Head() != nil {
		return false, nil
	}
	if _, err := l.foundingKeepers(ctx); err != nil {
		return false, err
	}
	stragglers, cancel := context.WithTimeout(ctx, stragglerWait)
	defer cancel()
	_ = l.await(stragglers, func() bool { return len(l.sessions) >= tableNodes }) // fewer may do
	keepers, err := l.foundingKeepers(ctx)
	if err != nil {
		return false, err
	}
	l.Log.Info("founding a new cluster, on an operator's order")
	if l.writer.Begin(keepers) != nil {
		return false, l.notLeader()
	}
	if err := l.recordLineage(); err != nil {
		return false, err
	}
	l.founded.Store(true)
	l.raiseNewCluster()
	l.wakeSessions()
	return true, nil
}

// wakeSessions sends every node its orders now, rather than at the next beat.
func (l *leader) wakeSessions() {
	defer l.rlock()()
	for _, s := range l.sessions {
		s.wake.Send()
	}
}

// awaitBindings waits until the nodes have stored the cluster's id, and names those that have not after bindWait.
// It passes over nodes without a session, unless absentToo is set.
func (l *leader) awaitBindings(ctx context.Context, absentToo bool) (unbound []string, _ error) {
	bound, began := map[uint64]bool{}, time.Now() // by disk
	err := l.await(ctx, func() bool {
		unbound = nil
		for _, n := range l.view.Nodes() {
			s := l.sessions[n.Name]
			if s != nil && s.cluster == l.view.Cluster() {
				bound[s.disk] = true
			}
			if !bound[n.Disk] && n.State != pb.NodeRecord_GONE && (s != nil || absentToo) {
				unbound = append(unbound, n.Name)
			}
		}
		return l.ctx.Err() == nil && (len(unbound) == 0 || time.Since(began) > bindWait)
	})
	return unbound, err
}

// recordLineage tells the catalog, and through it the nodes, which lineage its log has.
// It is the first command of a new lineage, so the revision is still that of the copy which a forced recovery began from.
func (l *leader) recordLineage() error {
	head := l.kept.State.Head()
	var recorded, revision uint64
	l.read(func() { recorded, revision = l.catalog.Lineage(), l.catalog.Revision() })
	if head == nil || head.Lineage == recorded {
		return nil
	}
	begin := &pb.BeginLineage{Id: head.Lineage, Forced: len(head.Ancestors) > 0, CopyRevision: revision}
	// A catalog that has an id keeps it.
	return l.propose(&pb.Command{Kind: &pb.Command_Found{Found: rand.Uint64() | 1}}, &pb.Command{Kind: &pb.Command_BeginLineage{BeginLineage: begin}})
}
