package repository

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/storage/objstore"
)

// A root's deletion may arrive after a take-over, when its prune is no longer there to undo it. So a prune first saves
// each root in a hold, which keeps the point's objects. The hold ends only when some prune has seen that the root is gone,
// and after that, that no take-over has come. If one has, the next prune puts the root back.

// savedAtOnce bounds the holds that one prune has, since every job lists them.
const savedAtOnce = 1024

// savedHold returns the hold that saves a point's root. Its owner stands for the point and the term that has added it,
// and its attempt for the take-overs so far.
func (h history) savedHold(id string) Hold {
	var maker string
	if i := h.termOf(id); i >= 0 && id <= h.Terms[i].Newest {
		if maker = h.Terms[i].Term; h.Terms[i].Entries == 0 { // the bounds of inferred terms depend on which points are left
			maker = h.Terms[i].Cluster
		}
	}
	takeOvers := fmt.Appendln(nil, h.Rejected)
	for _, t := range h.Terms {
		if t.Disputed {
			takeOvers = append(takeOvers, t.Term...)
		}
	}
	attempt, _ := strconv.ParseUint(hexDigest(takeOvers)[:10], 16, 64)
	return Hold{Kind: savedHold, Owner: hexDigest([]byte(maker + id))[:16], Attempt: attempt, Point: id}
}

// wantsBack reports whether a take-over has come since a root was saved, and has kept its point in the history.
func (s *State) wantsBack(saved Hold) bool {
	now := s.savedHold(saved.Point)
	return s.number > 0 && now.Attempt != saved.Attempt && now.Owner == saved.Owner && !s.SetAside(saved.Point)
}

// settleSaved puts back the saved roots that are wanted, unless it is a dry run. It returns the holds of those that are gone for good.
func (p *pruner) settleSaved(ctx context.Context, dryRun bool) (spent map[Hold]bool, _ error) {
	holds, err := Holds(ctx, p.store)
	if holds = slices.DeleteFunc(holds, func(h Hold) bool { return h.Kind != savedHold }); err != nil || len(holds) == 0 {
		return nil, err
	}
	state, err := p.readState(ctx)
	if err != nil {
		return nil, err
	}
	var wanted []*backup.Backup
	spent = map[Hold]bool{}
	for _, h := range holds {
		if has(state.listed, h.Point) { // its deletion may yet arrive
			continue
		} else if spent[h] = !state.wantsBack(h); spent[h] || dryRun {
			continue
		}
		b, err := backup.OpenWithKey(ctx, rootedAt{p.store, h.object()}, p.key)
		if err == nil && b.Point != nil && b.Point.ID == h.Point {
			wanted = append(wanted, b)
		} else if err != nil && !absent(err) && !isDamage(err) {
			return nil, err
		}
	}
	if len(wanted) > 0 {
		if err := putBack(ctx, p.store, p.key, wanted); err != nil && !isUnfit(err) { // the holds of unfit points stay
			return nil, fmt.Errorf("put back the points that a prune deleted during a take-over: %w", err)
		}
	}
	return spent, nil
}

// chooseSaved has the holds of the roots that go count as deleted. It reports only those that stand for a missing point.
func (p *pruner) chooseSaved(state *State) {
	p.saved = map[string][]Hold{}
	p.result.Holds = slices.DeleteFunc(p.result.Holds, func(h Hold) bool {
		if h.Kind == savedHold && p.ignored[rootName(h.Point)] {
			p.saved[h.Point], p.ignored[h.object()] = append(p.saved[h.Point], h), true
		}
		return h.Kind == savedHold && has(state.listed, h.Point)
	})
}

// canSave reports whether the store takes a hold, and lets it be deleted at once. A full store must be freed all the same,
// and under a retention policy, a hold for each pruned point would pile up.
func (s *sweep) canSave(ctx context.Context) bool {
	probe := Hold{Kind: scanHold, Owner: backup.NewID()} // which any later prune releases
	return putOnce(ctx, s.store, probe.object(), nil) == nil && !errors.Is(s.store.Delete(ctx, probe.object()), objstore.ErrDenied)
}

// deletePoints deletes some roots. With save, it keeps them in holds until that is known to stand.
func (s *sweep) deletePoints(ctx context.Context, points []*backup.Backup, save bool) error {
	var ids []string
	holds := map[Hold]bool{}
	for _, b := range points {
		ids = append(ids, b.Point.ID)
		for _, h := range s.saved[b.Point.ID] {
			holds[h] = true
		}
	}
	points = slices.DeleteFunc(slices.Clone(points), func(b *backup.Backup) bool { return !save || s.state.SetAside(b.Point.ID) })
	for _, b := range points {
		holds[s.state.savedHold(b.Point.ID)] = true
	}
	_ = inParallel(ctx, points, func(b *backup.Backup) error { // the store may be too full for more than the probe
		return putOnce(ctx, s.store, s.state.savedHold(b.Point.ID).object(), b.Root())
	})
	if err := s.deleteEach(ctx, ids, s.deleteRoot); err != nil {
		ctx, cancel := afterInterrupt(ctx)
		defer cancel()
		_, _ = s.settleSaved(ctx, false) // or else the next prune does
		return err
	}
	if err := s.undoUnlessStands(ctx); err != nil {
		return err
	}
	return inParallel(ctx, slices.Collect(maps.Keys(holds)), func(h Hold) error { return h.drop(ctx, s.store) })
}
