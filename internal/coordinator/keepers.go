package coordinator

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/coordinator/catalog"
	"github.com/longshore-db/longshore/internal/coordinator/health"
	"github.com/longshore-db/longshore/internal/coordinator/keptlog"
	"github.com/longshore-db/longshore/internal/coordinator/problems"
	"github.com/longshore-db/longshore/internal/coordinator/raftgroup/quorumpb"
	"github.com/longshore-db/longshore/internal/keeper/keeperpb"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/replication"
)

// This file decides who keeps the catalog's log. Its timers affect only when that changes.

const (
	// keeperTimeout is how long a keeper may owe an answer before another takes its place.
	keeperTimeout = 5 * time.Second
	// keeperLate is how long it may before it is named as a reason why the catalog waits.
	keeperLate = 2 * time.Second
	// keeperRetry is how long a run that could not be filled is passed over.
	keeperRetry  = time.Minute
	keeperReview = 250 * time.Millisecond
)

// tendKeepers keeps the best candidates appointed, for as long as the leader leads.
func (l *leader) tendKeepers() {
	unfilled := map[uint64]time.Time{} // by disk
	for parallel.Sleep(l.ctx, keeperReview) {
		maps.DeleteFunc(unfilled, func(_ uint64, at time.Time) bool { return time.Since(at) > keeperRetry })
		timeout := keeperTimeout + l.slack()
		late, lacking := l.writer.Overdue(timeout)
		if lacking != nil {
			continue
		}
		wanted := l.nextKeepers(late, unfilled)
		if wanted == nil {
			continue
		}
		failed, err := l.writer.Appoint(wanted, timeout)
		l.appointing.Store(nil)
		for _, k := range failed {
			unfilled[k.Disk] = time.Now()
		}
		if err == nil && len(failed) == 0 {
			l.Log.Info("the catalog has new keepers", "keepers", keptlog.Names(wanted))
		}
	}
}

// nextKeepers returns the keepers to appoint and notes them in l.appointing, or returns nil if the present ones are the best.
func (l *leader) nextKeepers(late []*keeperpb.Keeper, unfilled map[uint64]time.Time) []*keeperpb.Keeper {
	defer l.rlock()() // so that no node is called safe to stop between the choice and the note
	current, candidates := l.kept.State.Head().GetKeepers(), l.keeperCandidatesLocked(late)
	for i, c := range candidates {
		if c.Fitness == keptlog.Absent {
			delete(unfilled, c.Disk) // it gets another try as soon as it is back
		} else if _, failed := unfilled[c.Disk]; failed {
			candidates[i].Fitness = keptlog.Absent
		}
	}
	wanted := keptlog.Choose(current, candidates)
	if len(current) == 0 || !keptlog.HasNode(wanted) || keptlog.Same(current, wanted) {
		return nil
	}
	l.appointing.Store(&wanted)
	return wanted
}

// catalogNeeds reports whether a node that is leaving is a keeper, or about to be one, and those that stay and run are no quorum.
// The caller holds the lock.
func (l *leader) catalogNeeds(name string) bool {
	var lists [][]*keeperpb.Keeper
	if next := l.appointing.Load(); next != nil { // first, since it is cleared only after the head has changed
		lists = append(lists, *next)
	}
	for _, keepers := range append(lists, l.kept.State.Head().GetKeepers()) {
		if keptlog.Has(keepers, l.view.Node(name).GetDisk()) && keptlog.Unreliable(keepers, l.runningCandidates()) != nil {
			return true
		}
	}
	return false
}

// runningCandidates returns the processes that show no sign of having stopped. The caller holds the lock.
func (l *leader) runningCandidates() []keptlog.Candidate {
	late, _ := l.writer.Overdue(keeperLate)
	greetings := l.quorum.LastGreetings()
	return slices.DeleteFunc(l.keeperCandidatesLocked(late), func(c keptlog.Candidate) bool {
		if c.Coordinator {
			return greetings[c.Name] == nil
		}
		return !l.view.NodeVerdict(c.Name).Fit(health.ToStandIn)
	})
}

// catalogHolds reports whether a drained node must go on keeping the catalog, which either needs it or has yet to fill a successor.
func (l *leader) catalogHolds(name string) bool {
	defer l.rlock()()
	late, _ := l.writer.Overdue(keeperTimeout)
	best := keptlog.Choose(l.kept.State.Head().GetKeepers(), l.keeperCandidatesLocked(late))
	replaceable := l.keeps(name, false) && !keptlog.Has(best, l.view.Node(name).GetDisk())
	return !l.hasStopped(name) && (replaceable || l.catalogNeeds(name))
}

// checkCatalogCanSpare refuses to remove a running coordinator without which the other keepers are no quorum.
func (l *leader) checkCatalogCanSpare(name string) error {
	defer l.rlock()()
	all := l.runningCandidates()
	others := slices.DeleteFunc(slices.Clone(all), func(c keptlog.Candidate) bool { return c.Coordinator && c.Name == name })
	if lacking := keptlog.Unreliable(l.kept.State.Head().GetKeepers(), others); lacking != nil && len(others) < len(all) && l.keeps(name, true) {
		return fmt.Errorf("without %s, %w; first start the others, or end their maintenance", name, lacking)
	}
	return nil
}

// keeperCandidates returns the cluster's processes, or none until the leader has heard from the nodes.
// A keeper is absent if it is among those that are late, and any other process if it has no session or seat.
func (l *leader) keeperCandidates(late []*keeperpb.Keeper) []keptlog.Candidate {
	defer l.rlock()()
	return l.keeperCandidatesLocked(late)
}

func (l *leader) keeperCandidatesLocked(late []*keeperpb.Keeper) (candidates []keptlog.Candidate) {
	current, greetings := l.kept.State.Head().GetKeepers(), l.quorum.LastGreetings()
	add := func(k *keeperpb.Keeper, fitness keptlog.Fitness, live, ailing bool) {
		if keptlog.Has(current, k.Disk) {
			live = !keptlog.Has(late, k.Disk)
		}
		if !live {
			fitness = keptlog.Absent
		} else if ailing {
			fitness = max(fitness, keptlog.Ailing)
		}
		candidates = append(candidates, keptlog.Candidate{Keeper: k, Fitness: fitness})
	}
	if !l.view.Informed() {
		return nil
	}
	for _, n := range l.view.Nodes() {
		if n.State != pb.NodeRecord_GONE {
			add(nodeKeeper(n), l.plannedFitness(n), l.view.Status(n.Name).Live, !l.view.NodeVerdict(n.Name).Fit(health.ToStorePuts))
		}
	}
	for _, seat := range l.quorum.Seated() {
		g := greetings[seat.Name]
		add(l.seatedKeeper(seat), keptlog.Fit, g.GetRunning() && g.Self.GetDisk() == seat.Disk, g.GetDiskTrouble() != "")
	}
	return candidates
}

// plannedFitness says how near a node is to being stopped by an operator. The caller holds the lock.
func (l *leader) plannedFitness(n *pb.NodeRecord) keptlog.Fitness {
	switch verdict := l.view.NodeVerdict(n.Name); {
	case verdict.Is(health.NodeRetired | health.NodeMayStop):
		return keptlog.Leaving
	case verdict.Is(health.NodeDraining | health.NodeMaintained):
		return keptlog.Waiting
	}
	return keptlog.Fit
}

// seatedKeeper describes a coordinator with the zone that it last gave. Its seat has the one that it was admitted with.
func (c *coordinator) seatedKeeper(seat *quorumpb.Seat) *keeperpb.Keeper {
	described := coordinatorKeeper(seat)
	for _, k := range c.kept.State.Head().GetKeepers() {
		if k.Disk == seat.Disk {
			described.Zone = k.Zone
		}
	}
	if met := c.quorum.LastMet(seat.Name); met.GetDisk() == seat.Disk {
		described.Zone = met.Zone
	}
	return described
}

// isLarge reports whether a cluster has enough nodes for witnesses, so that no one absent node may stop it.
func isLarge(c *catalog.Catalog) bool {
	count := 0
	return slices.ContainsFunc(c.Nodes(), func(n *pb.NodeRecord) bool {
		if n.State != pb.NodeRecord_GONE {
			count++
		}
		return count == replication.FewestWitnessed
	})
}

// isStranger implements keptlog.Log.Stranger.
func (c *coordinator) isStranger(other *keeperpb.Leader) bool {
	return other.Run != c.quorum.Self().Incarnation && other.Run != c.quorum.LastMet(other.Name).GetIncarnation()
}

func nodeKeeper(n *pb.NodeRecord) *keeperpb.Keeper {
	return &keeperpb.Keeper{Disk: n.Disk, Name: n.Name, Address: n.Address, Zone: n.Zone}
}

// keeps reports whether a process is one of the catalog's keepers.
func (c *coordinator) keeps(name string, coordinator bool) bool {
	return slices.ContainsFunc(c.kept.State.Head().GetKeepers(), func(k *keeperpb.Keeper) bool { return k.Name == name && k.Coordinator == coordinator })
}

// keepersNote says which keepers the catalog waits for, or returns nil if enough of them answer.
func (l *leader) keepersNote() *string {
	if _, lacking := l.writer.Overdue(keeperLate + l.slack()); lacking != nil {
		return new(advise(lacking).Error())
	}
	return nil
}

// keeperFacts needs the lock.
func (l *leader) keeperFacts() problems.Keepers {
	late, lacking := l.writer.Overdue(keeperLate)
	lost := slices.DeleteFunc(slices.Clone(l.kept.State.Head().GetKeepers()), func(k *keeperpb.Keeper) bool {
		return l.view.Node(k.Name).GetDisk() == k.Disk || slices.ContainsFunc(l.quorum.Seated(), func(s *quorumpb.Seat) bool { return s.Disk == k.Disk })
	})
	emptied := slices.DeleteFunc(slices.Clone(late), func(k *keeperpb.Keeper) bool {
		return lacking == nil || k.Coordinator || !l.contacts.hasNamesake(k)
	})
	var everyone []keptlog.Candidate
	for _, n := range l.view.Nodes() {
		if n.State != pb.NodeRecord_GONE && n.State != pb.NodeRecord_DRAINING {
			candidate := keptlog.Candidate{Keeper: nodeKeeper(n)}
			if l.keeps(n.Name, false) && !l.view.Status(n.Name).Live {
				candidate.Fitness = keptlog.Absent
			}
			everyone = append(everyone, candidate)
		}
	}
	for _, seat := range l.quorum.Seated() {
		everyone = append(everyone, keptlog.Candidate{Keeper: l.seatedKeeper(seat)})
	}
	return problems.Keepers{
		Late: keptlog.Names(late), TooFew: lacking != nil, Lost: keptlog.Names(lost), NoCatalog: !l.founded.Load(),
		Emptied: keptlog.Names(emptied), NeededZones: keptlog.NeededZones(l.kept.State.Head().GetKeepers(), everyone),
	}
}

// giveUpKeeper lets the catalog go on without a node that it waits for, and returns the risk in that.
// If the catalog does not wait for the node, it does nothing.
func (c *coordinator) giveUpKeeper(ctx context.Context, name string, dryRun bool) (risks []string) {
	keepers := c.kept.State.Head().GetKeepers()
	i := slices.IndexFunc(keepers, func(k *keeperpb.Keeper) bool { return k.Name == name && !k.Coordinator })
	if i < 0 || !c.quorum.Leading() || c.checkNotOutdated() != nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, keeperLate)
	defer cancel()
	if lacking := c.kept.Reachable(ctx); lacking == nil || !lacking.OnlyNodes || !keptlog.Has(lacking.Missing, keepers[i].Disk) {
		return nil
	}
	if !dryRun {
		c.contacts.giveUp(keepers[i].Disk)
	}
	return []string{fmt.Sprintf("The catalog will stop waiting for %s. If the coordinators' disks were rolled back or cloned, it goes on without the tables and changes "+
		"that only absent nodes know of, among them nodes that it does not list. First start every node that can be started.", name)}
}
