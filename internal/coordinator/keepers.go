package coordinator

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/coordinator/keptlog"
	"github.com/longshore-db/longshore/internal/coordinator/problems"
	"github.com/longshore-db/longshore/internal/coordinator/raftgroup/quorumpb"
	"github.com/longshore-db/longshore/internal/keeper/keeperpb"
	"github.com/longshore-db/longshore/internal/pb"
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
		late, lacking := l.writer.Overdue(keeperTimeout)
		current, candidates := l.kept.State.Head().GetKeepers(), l.keeperCandidates(late)
		if len(current) == 0 || len(candidates) == 0 || lacking != nil {
			continue
		}
		for i, c := range candidates {
			if c.Fitness == keptlog.Absent {
				delete(unfilled, c.Disk) // it gets another try as soon as it is back
			} else if _, failed := unfilled[c.Disk]; failed {
				candidates[i].Fitness = keptlog.Absent
			}
		}
		wanted := keptlog.Choose(current, candidates)
		if keptlog.Same(current, wanted) {
			continue
		}
		failed, err := l.writer.Appoint(wanted, keeperTimeout)
		for _, k := range failed {
			unfilled[k.Disk] = time.Now()
		}
		if err == nil && len(failed) == 0 {
			l.Log.Info("the catalog has new keepers", "keepers", keptlog.Names(wanted))
		}
	}
}

// keeperCandidates returns the cluster's processes, or none until the leader has heard from the nodes.
// A keeper is absent if it is among those that are late, and any other process if it has no session or seat.
func (l *leader) keeperCandidates(late []*keeperpb.Keeper) (candidates []keptlog.Candidate) {
	current, greetings := l.kept.State.Head().GetKeepers(), l.quorum.LastGreetings()
	add := func(k *keeperpb.Keeper, live, leaving bool) {
		if keptlog.Has(current, k.Disk) {
			live = !keptlog.Has(late, k.Disk)
		}
		c := keptlog.Candidate{Keeper: k}
		if !live {
			c.Fitness = keptlog.Absent
		} else if leaving {
			c.Fitness = keptlog.Leaving
		}
		candidates = append(candidates, c)
	}
	defer l.rlock()()
	if !l.view.Informed() {
		return nil
	}
	for _, n := range l.view.Nodes() {
		if n.State != pb.NodeRecord_GONE {
			status := l.view.Status(n.Name)
			leaving := n.State == pb.NodeRecord_DRAINING || l.view.Maintenance(n.Name) > 0 || l.view.DiskTrouble(n.Name) != pb.DiskReport_OK
			add(nodeKeeper(n), status.Live, leaving)
		}
	}
	for _, seat := range l.quorum.Seated() {
		g := greetings[seat.Name]
		add(coordinatorKeeper(seat), g.GetRunning() && g.Self.GetDisk() == seat.Disk, g.GetDiskTrouble() != "")
	}
	return candidates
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
	if _, lacking := l.writer.Overdue(keeperLate); lacking != nil {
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
	var everyone []keptlog.Candidate
	for _, n := range l.view.Nodes() {
		if n.State != pb.NodeRecord_GONE && n.State != pb.NodeRecord_DRAINING {
			everyone = append(everyone, keptlog.Candidate{Keeper: nodeKeeper(n)})
		}
	}
	for _, seat := range l.quorum.Seated() {
		everyone = append(everyone, keptlog.Candidate{Keeper: coordinatorKeeper(seat)})
	}
	return problems.Keepers{
		Late: keptlog.Names(late), TooFew: lacking != nil, Lost: keptlog.Names(lost), NoCatalog: !l.founded.Load(),
		NeededZones: keptlog.NeededZones(l.kept.State.Head().GetKeepers(), everyone),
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
	return []string{fmt.Sprintf("The catalog will stop waiting for %s. If the coordinators' disks were rolled back, it goes on without the tables and changes "+
		"that only absent nodes know of, among them nodes that it does not list. First start every node that can be started.", name)}
}
