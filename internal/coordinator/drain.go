package coordinator

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/base/units"
	"github.com/longshore-db/longshore/internal/coordinator/catalog"
	"github.com/longshore-db/longshore/internal/coordinator/health"
	"github.com/longshore-db/longshore/internal/pb"
)

// drain begins to empty a node, or says how far that has come. Its caller repeats it until nothing is left.
func (l *leader) drain(ctx context.Context, r *api.ChangeNodeRequest, remove bool) (*api.ChangeNodeResponse, error) {
	if err := l.informed(ctx); err != nil {
		return nil, err
	}
	err := l.commitBetweenPlans(ctx, r, nodeStateCommand(r.Name, pb.NodeRecord_DRAINING), func() error { return l.checkDrain(r.Name) })
	if err != nil {
		return nil, err
	}
	left, draining := l.leftToDrain(r.Name)
	if !draining || left > 0 {
		return &api.ChangeNodeResponse{ReplicasLeft: left, HeldUpBy: l.stuckCopyFrom(r.Name), ActiveAgain: !draining}, nil
	}
	var backups []string
	l.read(func() { backups = l.backups.Needing(l.view, r.Name) })
	if len(backups) > 0 {
		return &api.ChangeNodeResponse{ReplicasLeft: int64(len(backups)), Backups: backups}, nil
	}
	relying, err := l.replaceWitness(ctx, r.Name)
	if err == nil && len(relying) == 0 && l.catalogHolds(r.Name) {
		return &api.ChangeNodeResponse{ReplicasLeft: 1, NeededByCatalog: true}, nil
	}
	if err == nil && len(relying) == 0 && remove {
		err = l.removeDrained(r.Name)
	}
	defer l.rlock()()
	if l.view.Node(r.Name).GetState() == pb.NodeRecord_ACTIVE {
		return &api.ChangeNodeResponse{ActiveAgain: true}, err
	}
	return &api.ChangeNodeResponse{ReplicasLeft: int64(len(relying)), WaitingFor: relying, Keeps: l.view.Keeps(r.Name)}, err
}

// checkDrain refuses to take away a witness that was counted on when other nodes were called safe to stop.
func (l *leader) checkDrain(name string) error {
	defer l.rlock()()
	if maintained := l.view.MaintainedRelyingOn(name, l.coordinatorsReliance()); len(maintained) > 0 {
		return fmt.Errorf("%s is needed as a witness while %s may be stopped; end that maintenance first", name, units.Some(maintained))
	}
	return l.checkRoomToDrain(name)
}

// checkRoomToDrain refuses to drain a working node whose replicas have too few nodes to go to, as a drain cannot be called off.
// The catalog's own check counts absent nodes too. The caller holds the lock.
func (l *leader) checkRoomToDrain(name string) error {
	usable, absent := l.view.Usable(), l.view.Absent()
	works := slices.ContainsFunc(usable, func(n *pb.NodeRecord) bool { return n.Name == name })
	if works && l.view.Holding(name).Replicas > 0 && len(usable) <= catalog.Copies && len(absent) > 0 {
		return fmt.Errorf("draining %s would leave fewer than %d working nodes; bring back %s, or add a node first", name, catalog.Copies, units.Some(absent))
	}
	return nil
}

// leftToDrain counts the shards of a node whose drain has begun. If the name is active again, that node
// has been emptied, and this one is its successor on another disk.
func (l *leader) leftToDrain(name string) (shards int64, draining bool) {
	defer l.rlock()()
	if l.view.Node(name).GetState() == pb.NodeRecord_ACTIVE {
		return 0, false
	}
	return int64(len(l.view.Holding(name).Shards)), true
}

// stuckCopyFrom describes a copy that does not get on, of one of a node's shards, or is empty.
func (l *leader) stuckCopyFrom(name string) string {
	defer l.rlock()()
	held := l.view.Holding(name).Shards
	for s := range l.view.In(health.HasStuckCopy) {
		if _, holds := held[s.Id]; holds {
			return fmt.Sprintf("shard %d: %s", s.Id, cmp.Or(l.view.StuckCopies(s)...))
		}
	}
	return ""
}

// removeDrained is the last step of a removal. Tries take turns, so that none acts on what it saw before another's.
func (l *leader) removeDrained(name string) error {
	return l.host.Plan(func() error {
		if _, draining := l.leftToDrain(name); !draining {
			return nil
		}
		if err := l.checkKeepsNoNeededCopy(name); err != nil {
			return refusal(err)
		}
		return l.setNodeState(name, pb.NodeRecord_GONE)
	})
}

// checkKeepsNoNeededCopy refuses to remove a node from which a shard may have to be recovered.
func (l *leader) checkKeepsNoNeededCopy(name string) error {
	defer l.rlock()()
	if s := l.view.LostShardKeptBy(name); s != nil {
		return fmt.Errorf("%s is drained but not removed, since it keeps what may be the best copy of the lost shard %d; "+
			"run `longshore recover --shard %[2]d` first, or to give that copy up, stop the node and run `longshore recover --gone %[1]s`", name, s.Id)
	}
	return nil
}
