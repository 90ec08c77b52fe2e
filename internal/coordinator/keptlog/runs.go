package keptlog

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/longshore-db/longshore/internal/keeper"
	"github.com/longshore-db/longshore/internal/keeper/keeperpb"
)

// Where three keepers are coordinators, a leader goes on with a single node once the other two have lost their disks.
// Clones of the coordinators must not have been elected by those two, since nobody would be left to remember it.
// So such a list names the coordinators' runs, whose memory is never cloned or rolled back, and two rules hold:
//
//   - A quorum with a single node includes all the listed runs.
//   - An election hears from one of those runs, or from a later one with its lock, or else from every node that has its disk.
//
// A Log.Large cluster may not wait for every node. It lists no runs, and so never goes on with a single node.

// oneNodeSuffices reports whether a quorum of the keepers can have less than half of their nodes.
func oneNodeSuffices(keepers []*keeperpb.Keeper) bool {
	coordinators := 0
	for _, k := range keepers {
		coordinators += oneIf(k.Coordinator)
	}
	return 2*max(1, keeper.Quorum(len(keepers))-coordinators) < len(keepers)-coordinators
}

// allCoordinators reports whether ok holds for every keeper that is a coordinator.
func allCoordinators(keepers []*keeperpb.Keeper, ok func(*keeperpb.Keeper) bool) bool {
	return !slices.ContainsFunc(keepers, func(k *keeperpb.Keeper) bool { return k.Coordinator && !ok(k) })
}

// electionShortfall returns nil if the keepers that have answered may elect a leader. answered has their runs by disk, or nil for a node.
func (e Excuses) electionShortfall(keepers []*keeperpb.Keeper, answered map[uint64]*keeperpb.Run) *Shortfall {
	present := func(k *keeperpb.Keeper) bool {
		_, ok := answered[k.Disk]
		return ok
	}
	if lacking := e.onlyGivenUp().shortfall(keepers, present); lacking != nil {
		return lacking
	}
	mayBeClone := func(k *keeperpb.Keeper) bool {
		run := answered[k.Disk]
		return k.Run != nil && k.Run.Id != run.GetId() && (k.Run.Lock == "" || k.Run.Lock != run.GetLock())
	}
	missing := slices.DeleteFunc(slices.Clone(keepers), func(k *keeperpb.Keeper) bool {
		return k.Coordinator || present(k) || e != nil && e(k) != NoExcuse
	})
	if len(missing) > 0 && oneNodeSuffices(keepers) && allCoordinators(keepers, mayBeClone) {
		return &Shortfall{Keepers: keepers, Missing: missing, OnlyNodes: true, EveryNode: true}
	}
	return nil
}

// excuses returns the excuses that count for the present keepers. The caller holds mu.
func (t *term) excuses() Excuses {
	answersAsListed := func(k *keeperpb.Keeper) bool {
		f := t.followers[k.Disk]
		return f != nil && k.Run != nil && k.Run.Id == f.run.GetId() && k.Run.Id == f.held.GetRun().GetId()
	}
	if oneNodeSuffices(t.head.Keepers) && !allCoordinators(t.head.Keepers, answersAsListed) {
		return t.Excuses.onlyGivenUp()
	}
	return t.Excuses
}

// withRuns returns the keepers with the runs that last answered for them, where a list needs those, and whether any is new.
// The caller holds mu.
func (t *term) withRuns(keepers []*keeperpb.Keeper) (_ []*keeperpb.Keeper, changed bool) {
	if !oneNodeSuffices(keepers) {
		return keepers, false
	}
	large := t.Large != nil && t.Large()
	for i, k := range keepers {
		run := k.Run
		if f := t.followers[k.Disk]; large {
			run = nil
		} else if f != nil && f.run != nil {
			run = f.run
		}
		if run.GetId() != k.Run.GetId() {
			keepers, changed = slices.Clone(keepers), true
			keepers[i] = proto.CloneOf(k)
			keepers[i].Run = run
		}
	}
	return keepers, changed
}

// listRuns writes a record whenever another run answers for a coordinator, until the term ends.
func (w *Writer) listRuns(t *term) {
	outdated := func() bool {
		_, changed := t.withRuns(t.head.Keepers)
		return changed
	}
	for t.await(t.ctx, outdated) == nil {
		unlock := w.lock()
		_ = t.changeKeepers(t.State.Head().Keepers) // a failure ends the term
		unlock()
	}
}
