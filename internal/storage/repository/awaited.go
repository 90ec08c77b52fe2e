package repository

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/longshore-db/longshore/internal/storage/objstore"
)

// A copy gives its destination no history if the source has none, since that would shut out earlier releases.
// It instead names each point that is missing there by an empty object, which those releases ignore.
const awaitedFolder = "awaited"

// givenUpSuffix marks such an object as deleted, for a copy that may not delete.
const givenUpSuffix = ".given-up"

// An awaitedPoint is what such an object names. Its source is that of a [gap].
type awaitedPoint struct{ id, source string }

func (a awaitedPoint) object() string { return awaitedFolder + "/" + a.id + "-from-" + a.source }

func (a awaitedPoint) compare(b awaitedPoint) int {
	return cmp.Or(cmp.Compare(a.id, b.id), cmp.Compare(a.source, b.source))
}

// awaitMissing names the points that a copy is about to bring, and those that its source still awaits.
func awaitMissing(ctx context.Context, store Store, from, to *State) error {
	ids := append(from.stillAwaited(), from.expected)
	for _, g := range from.Gaps {
		ids = append(ids, g.Last)
	}
	echoed := to.stillAwaited() // as in gapsOfCopy
	ids = slices.DeleteFunc(ids, func(id string) bool { return id == "" || has(echoed, id) || !to.mayLack(id, id, to.expected) })
	ids = slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(append(ids, from.pointsNotIn(to)...)))), func(id string) bool {
		_, named := slices.BinarySearchFunc(to.awaited, awaitedPoint{id, from.name}, awaitedPoint.compare)
		return named
	})
	if len(ids) == 0 {
		return nil
	}
	await := func(id string) error { return putOnce(ctx, store, awaitedPoint{id, from.name}.object(), nil) }
	if err := await(last(ids)); err != nil { // first, so that no other passes for the newest
		return err
	}
	return inParallel(ctx, ids[:len(ids)-1], await)
}

// listAwaited returns, in order, the points that copies have named so.
func listAwaited(ctx context.Context, store Store) (all []awaitedPoint, _ error) {
	names := map[string]bool{}
	err := store.List(ctx, awaitedFolder, func(e objstore.Entry) { names[strings.TrimPrefix(e.Name, awaitedFolder+"/")] = true })
	for name := range names {
		id, source, found := strings.Cut(name, "-from-")
		if found && CheckID(id) == nil && !strings.HasSuffix(name, givenUpSuffix) && !names[name+givenUpSuffix] {
			all = append(all, awaitedPoint{id, source})
		}
	}
	slices.SortFunc(all, awaitedPoint.compare)
	return all, err
}

// stillAwaited returns, in order, the ids of the awaited points that are not listed.
func (s *State) stillAwaited() (ids []string) {
	for _, a := range s.awaited {
		if !has(s.listed, a.id) {
			ids = append(ids, a.id)
		}
	}
	return slices.Compact(ids)
}

// awaitedGaps returns a gap for each source whose points have not all arrived. It begins at the last point before them,
// since their copy may have been killed before it had named them all.
func (s *State) awaitedGaps() (all gaps) {
	missing := map[string][]string{}
	for _, a := range s.awaited {
		if !has(s.listed, a.id) {
			missing[a.source] = append(missing[a.source], a.id)
		}
	}
	for source, ids := range missing {
		g := gap{First: ids[0], Last: last(ids), Source: source}
		if i, _ := slices.BinarySearch(s.listed, g.First); i > 0 {
			g.First = s.listed[i-1]
		}
		g.Points = g.digestOf(s.listed, ids)
		all = append(all, g)
	}
	return all
}

// noLongerAwaited returns the objects that a prune deletes: those whose points have arrived.
func noLongerAwaited(ctx context.Context, store Store, listed []string) (names []string, _ error) {
	all, err := listAwaited(ctx, store)
	for _, a := range all {
		if has(listed, a.id) {
			names = append(names, a.object())
		}
	}
	return names, err
}

// forgetAwaited deletes the objects that name points which have arrived before a later one, or which their source has
// pruned, or which a copy's source has given up as misdated. For takeOver, see [gapsOfCopy].
func forgetAwaited(ctx context.Context, store Store, from, to *State, takeOver bool) {
	_ = inParallel(ctx, to.awaited, func(a awaitedPoint) error {
		arrived := a.id < last(to.listed) && has(to.listed, a.id)
		pruned := (takeOver || a.source == from.name) && a.id < last(from.listed) && !from.Gaps.overlap(a.id, a.id) && !has(from.listed, a.id)
		if arrived || pruned || a.id > from.expected && TimeOf(a.id).After(time.Now()) {
			if err := store.Delete(ctx, a.object()); errors.Is(err, objstore.ErrDenied) && !has(to.listed, a.id) {
				_ = putOnce(ctx, store, a.object()+givenUpSuffix, nil) // or else the next copy does
			}
		}
		return nil
	})
}
