package keptlog

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/longshore-db/longshore/internal/base/units"
	"github.com/longshore-db/longshore/internal/keeper"
	"github.com/longshore-db/longshore/internal/keeper/keeperpb"
)

// A Holder is a process that has answered a search for copies.
type Holder struct {
	*keeperpb.Keeper
	Copies   map[uint64]*keeperpb.Copy // by lineage
	Follows  uint64                    // the lineage that the process has followed, or zero if none is known
	Answerer *keeperpb.Run             // the run that has answered, if it is a coordinator's
	SetAside bool                      // it also has data that it cannot read: see keeperpb.Copies
}

// A Recovery is the copy to go on from, and what stands in the way.
type Recovery struct {
	Source *keeperpb.Keeper // nil if the coordinators' own state is the latest
	Copy   *keeperpb.Copy

	// If any of these is set the copy may lack chosen records, and only Force goes on from it.
	Shortfall *Shortfall
	Replaced  bool // a forced recovery has left its lineage, for one of which no copy was found
	Unused    bool // a forced recovery began its lineage, but the nodes still follow the one before
}

// Complete reports whether a quorum of keepers can vouch for the copy.
func (r *Recovery) Complete() bool { return r.Shortfall == nil && !r.Replaced && !r.Unused }

// Rivals is the error of a recovery that has found several catalogs, none of which continues the others. It lists the processes of each.
type Rivals [][]string

func (r Rivals) Error() string {
	var lists []string
	for _, names := range r {
		lists = append(lists, "("+units.Some(names)+")")
	}
	return "the running processes belong to different catalogs: " + strings.Join(lists, " and ")
}

// PlanRecovery picks the latest copy of the one lineage that all holders belong to, or returns nil if there is no copy.
// It fails with Rivals if there is no such lineage. own is the head of the coordinators' state, or nil.
func PlanRecovery(own *keeperpb.Head, holders []Holder, excuses Excuses) (*Recovery, error) {
	ownState := &keeperpb.Keeper{Name: "the coordinators"}
	if own != nil {
		copies := map[uint64]*keeperpb.Copy{own.Lineage: {Chosen: own, Last: own}}
		holders = append([]Holder{{Keeper: ownState, Copies: copies, Follows: own.Lineage}}, holders...)
	}
	r, err := commonTo(holders, latestCopies(holders))
	if r == nil {
		return nil, err
	}
	if r.Source == ownState {
		r.Source = nil
	}
	lineage, answered, followed := r.Copy.Last.Lineage, map[uint64]*keeperpb.Run{}, map[uint64]bool{}
	for _, h := range holders {
		answered[h.Disk], followed[h.Follows] = h.Answerer, true
	}
	closed := func(id uint64) bool {
		return slices.ContainsFunc(holders, func(h Holder) bool { return h.Copies[id].GetPromised() == keeper.Closed })
	}
	r.Replaced = closed(lineage)
	r.Unused = !followed[lineage] && slices.ContainsFunc(r.Copy.Last.Ancestors, func(id uint64) bool { return followed[id] && !closed(id) })
	r.Shortfall = cmp.Or(excuses.electionShortfall(r.Copy.Chosen.Keepers, answered), excuses.electionShortfall(r.Copy.Last.Keepers, answered))
	return r, nil
}

// latestCopies returns the latest copy of each lineage that no other has replaced.
func latestCopies(holders []Holder) map[uint64]*Recovery {
	latest := map[uint64]*Recovery{}
	for _, h := range holders {
		for lineage, c := range h.Copies {
			if c.Last != nil && (latest[lineage] == nil || compareCopies(c, latest[lineage].Copy) > 0) {
				latest[lineage] = &Recovery{Source: h.Keeper, Copy: c}
			}
		}
	}
	for _, later := range slices.Collect(maps.Values(latest)) {
		maps.DeleteFunc(latest, func(lineage uint64, r *Recovery) bool {
			// A first lineage does not name the catalog of an earlier release, which had no keepers, as its ancestor.
			return slices.Contains(later.Copy.Last.Ancestors, lineage) || len(r.Copy.Last.Keepers) == 0 && len(later.Copy.Last.Keepers) > 0
		})
	}
	return latest
}

// commonTo returns the only one of the latest copies whose lineage no holder is a stranger to.
func commonTo(holders []Holder, latest map[uint64]*Recovery) (*Recovery, error) {
	if len(latest) == 0 {
		return nil, nil
	}
	members, common := map[uint64][]string{}, maps.Clone(latest)
	for _, h := range holders {
		lineages := h.belongsTo(latest)
		for _, lineage := range lineages {
			members[lineage] = append(members[lineage], h.Name)
		}
		maps.DeleteFunc(common, func(lineage uint64, _ *Recovery) bool {
			return len(lineages) > 0 && !slices.Contains(lineages, lineage)
		})
	}
	if len(common) != 1 {
		return nil, Rivals(slices.SortedFunc(maps.Values(members), slices.Compare))
	}
	return slices.Collect(maps.Values(common))[0], nil
}

// belongsTo returns the latest lineages that continue the one which the holder follows, or if it follows none, one that it has a copy of.
func (h Holder) belongsTo(latest map[uint64]*Recovery) (lineages []uint64) {
	has := func(id uint64) bool { return id == h.Follows || h.Follows == 0 && h.Copies[id].GetLast() != nil }
	for lineage, r := range latest {
		if has(lineage) || slices.ContainsFunc(r.Copy.Last.Ancestors, has) {
			lineages = append(lineages, lineage)
		}
	}
	if len(lineages) == 0 && h.Follows != 0 {
		return []uint64{h.Follows}
	}
	return lineages
}

func compareCopies(a, b *keeperpb.Copy) int {
	return cmp.Or(cmp.Compare(a.Last.Index, b.Last.Index), cmp.Compare(a.Chosen.Index, b.Chosen.Index), cmp.Compare(a.Accepted, b.Accepted))
}

// ReadCopy fills an empty state, which nothing replicates, with a recovery's copy, including a last record that may not have been chosen.
func ReadCopy(ctx context.Context, into *State, r *Recovery, reach func(*keeperpb.Keeper) keeper.Service) error {
	l := &Log{State: into, Raft: unreplicated{into}, Reach: reach}
	return l.fetch(ctx, r.Source, &keeperpb.FetchRequest{Target: target(r.Source, r.Copy.Last.Lineage), Unchosen: true})
}

// Force goes on from a recovery's copy, as ReadCopy has given it, in a new lineage with the given keepers.
// One Raft entry does that. If Force is interrupted before it, the old lineage can go on unharmed.
func (l *Log) Force(ctx context.Context, r *Recovery, copied *State, keepers []*keeperpb.Keeper) error {
	if r.Source != nil {
		// The records do not fit a state of another history. The beginning then replaces that.
		if err := l.Fetch(ctx, r.Source, r.Copy.Last.Lineage); err != nil && !errors.Is(err, errOutOfOrder) {
			return err
		}
	}
	return l.beginFrom(ctx, copied, keepers)
}

// CloseAncestors closes the lineages that Force has left at every holder, so that coordinators which
// still follow one stop as soon as they reach it. It is called after Open, when the new lineage has a quorum of copies.
func (l *Log) CloseAncestors(ctx context.Context, holders []Holder) {
	for _, lineage := range l.State.Head().Ancestors {
		// One that fails is no worse than the keepers that were given up.
		l.askPromises(ctx, slices.DeleteFunc(slices.Clone(holders), func(h Holder) bool { return h.Copies[lineage] == nil }), lineage, keeper.Closed)
	}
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

// unreplicated is a Raft that applies commands to one State and stores nothing.
type unreplicated struct{ *State }

// Propose implements Raft.
func (u unreplicated) Propose(_ context.Context, command []byte) (any, error) {
	return u.Apply(0, command)
}

// Group implements Raft.
func (unreplicated) Group() uint64 { return 0 }
