package keptlog

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"

	"github.com/longshore-db/longshore/internal/keeper"
	"github.com/longshore-db/longshore/internal/keeper/keeperpb"
)

// A Holder is a process that has answered a search for copies.
type Holder struct {
	*keeperpb.Keeper
	Copies  map[uint64]*keeperpb.Copy // by lineage
	Follows uint64                    // the lineage whose orders a node has followed, or zero
}

// A Recovery is the copy to go on from, and what stands in the way.
type Recovery struct {
	Source *keeperpb.Keeper // nil if the coordinators' own state is the latest
	Copy   *keeperpb.Copy

	// If any of these is set the copy may lack chosen records, and only Force goes on from it.
	Shortfall *Shortfall
	Replaced  bool // a forced recovery has left its lineage, for one of which no copy was found
}

// Complete reports whether a quorum of keepers can vouch for the copy.
func (r *Recovery) Complete() bool { return r.Shortfall == nil && !r.Replaced }

// PlanRecovery picks the latest copy of the lineage that most nodes follow, or returns nil if there is no copy.
// own is the head of the coordinators' state, or nil. A wrong choice is safe unless it is forced, since Open asks the keepers again.
func PlanRecovery(own *keeperpb.Head, holders []Holder, excuses Excuses) *Recovery {
	latest, followers := map[uint64]*Recovery{}, map[uint64]int{}
	if own != nil {
		latest[own.Lineage] = &Recovery{Copy: &keeperpb.Copy{Chosen: own, Last: own}}
	}
	for _, h := range holders {
		followers[h.Follows]++
		for lineage, c := range h.Copies {
			if c.Last != nil && (latest[lineage] == nil || compareCopies(c, latest[lineage].Copy) > 0) {
				latest[lineage] = &Recovery{Source: h.Keeper, Copy: c}
			}
		}
	}
	delete(followers, 0)
	for _, r := range slices.Collect(maps.Values(latest)) {
		for _, ancestor := range r.Copy.Last.Ancestors {
			delete(latest, ancestor)
			delete(followers, ancestor)
		}
	}
	if len(latest) == 0 {
		return nil
	}
	r := slices.MaxFunc(slices.Collect(maps.Values(latest)), func(a, b *Recovery) int {
		x, y := a.Copy.Last, b.Copy.Last
		return cmp.Or(followers[x.Lineage]-followers[y.Lineage], len(x.Keepers)-len(y.Keepers), cmp.Compare(x.Lineage, y.Lineage))
	})

	lineage, present := r.Copy.Last.Lineage, map[uint64]bool{}
	for _, h := range holders {
		present[h.Disk] = true
		r.Replaced = r.Replaced || h.Copies[lineage].GetPromised() == keeper.Closed || followers[h.Follows] > followers[lineage]
	}
	answers := func(k *keeperpb.Keeper) bool { return present[k.Disk] }
	excuses = excuses.inElection()
	r.Shortfall = cmp.Or(excuses.shortfall(r.Copy.Chosen.Keepers, answers), excuses.shortfall(r.Copy.Last.Keepers, answers))
	return r
}

func compareCopies(a, b *keeperpb.Copy) int {
	return cmp.Or(cmp.Compare(a.Last.Index, b.Last.Index), cmp.Compare(a.Chosen.Index, b.Chosen.Index), cmp.Compare(a.Accepted, b.Accepted))
}

// FetchAll brings the state up to the end of a recovery's copy, including a last record that may not have been chosen.
// It is for a forced recovery, and for looking at a copy in a state that is then thrown away.
func (l *Log) FetchAll(ctx context.Context, r *Recovery) error {
	if r.Source == nil {
		return nil
	}
	return l.fetch(ctx, r.Source, &keeperpb.FetchRequest{Target: target(r.Source, r.Copy.Last.Lineage), Unchosen: true})
}

// Force goes on from a recovery's copy in a new lineage, with the given keepers. It first closes the old lineage at
// every holder, so that coordinators which still follow it stop as soon as they reach one.
func (l *Log) Force(ctx context.Context, r *Recovery, holders []Holder, keepers []*keeperpb.Keeper) error {
	lineage := r.Copy.Last.Lineage
	// One that fails is no worse than the keepers that are being given up.
	l.askPromises(ctx, slices.DeleteFunc(slices.Clone(holders), func(h Holder) bool { return h.Copies[lineage] == nil }), lineage, keeper.Closed)
	if err := l.FetchAll(ctx, r); err != nil {
		return err
	}
	return l.Begin(ctx, keepers)
}

// Announce has holders store that the state's lineage exists, and returns those that have. It is called after Open.
func (l *Log) Announce(ctx context.Context, holders []Holder) []Holder {
	const firstEpoch = 1
	return l.askPromises(ctx, holders, l.State.Head().Lineage, firstEpoch)
}

// askPromises returns the holders that have now promised an epoch, or a later one.
func (l *Log) askPromises(ctx context.Context, holders []Holder, lineage, epoch uint64) []Holder {
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	holders = slices.Clone(holders)
	var calls sync.WaitGroup
	for i, h := range holders {
		calls.Go(func() {
			if _, err := l.Reach(h.Keeper).Promise(ctx, &keeperpb.PromiseRequest{Target: target(h.Keeper, lineage), Epoch: epoch, Group: l.Raft.Group()}); err != nil {
				holders[i].Keeper = nil
			}
		})
	}
	calls.Wait()
	return slices.DeleteFunc(holders, func(h Holder) bool { return h.Keeper == nil })
}

// Unreplicated is a Raft that applies commands to one State and stores nothing.
type Unreplicated struct{ *State }

// Propose implements Raft.
func (u Unreplicated) Propose(_ context.Context, command []byte) (any, error) {
	return u.Apply(0, command)
}

// Group implements Raft.
func (Unreplicated) Group() uint64 { return 0 }
