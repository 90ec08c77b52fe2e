package repository

import (
	"context"
	"slices"
	"strings"
	"time"

	"github.com/longshore-db/longshore/internal/storage/objstore"
)

// A copy gives its destination no history if the source has none, since that would shut out earlier releases.
// It instead names the last point of each run that is missing there by an empty object, which those releases ignore.
const awaitedPrefix = historyFolder + "/awaited-"

func await(ctx context.Context, store Store, id string) error {
	return putOnce(ctx, store, awaitedPrefix+id, nil)
}

// awaitMissing names the runs of points that a copy is about to bring, and those that its source still awaits.
func awaitMissing(ctx context.Context, store Store, from, to *State) error {
	ids := slices.DeleteFunc(append([]string{from.Gap.Last, from.expected}, from.awaited...), func(id string) bool {
		return id == "" || !to.mayLack(gap{id, id}, to.expected)
	})
	all := slices.Compact(slices.Sorted(slices.Values(slices.Concat(from.points(), to.listed))))
	for i, id := range all {
		if !has(to.listed, id) && (i+1 == len(all) || has(to.listed, all[i+1])) {
			ids = append(ids, id)
		}
	}
	slices.Sort(ids)
	for _, id := range slices.Compact(ids) {
		if has(to.awaited, id) {
			continue
		} else if err := await(ctx, store, id); err != nil {
			return err
		}
	}
	return nil
}

// listAwaited returns, in order, the points that copies have named so.
func listAwaited(ctx context.Context, store Store) (ids []string, _ error) {
	err := store.List(ctx, historyFolder, func(e objstore.Entry) {
		if id, found := strings.CutPrefix(e.Name, awaitedPrefix); found && CheckID(id) == nil {
			ids = append(ids, id)
		}
	})
	slices.Sort(ids)
	return ids, err
}

// gapBefore returns the gap that ends with an awaited point, unless that is listed.
func gapBefore(awaited string, listed []string) gap {
	i, found := slices.BinarySearch(listed, awaited)
	if found {
		return gap{}
	} else if i == 0 { // another copy may yet bring earlier points
		return gap{awaited, awaited}
	}
	return gap{listed[i-1], awaited}
}

// noLongerAwaited returns the objects that a prune deletes: those whose points have arrived.
func noLongerAwaited(ctx context.Context, store Store, listed []string) (names []string, _ error) {
	ids, err := listAwaited(ctx, store)
	for _, id := range ids {
		if has(listed, id) {
			names = append(names, awaitedPrefix+id)
		}
	}
	return names, err
}

// forgetAwaited deletes the objects that name points which have arrived before a later one, or which a copy's source has
// pruned, or has given up as misdated.
func forgetAwaited(ctx context.Context, store Store, from, to *State) {
	for _, id := range to.awaited {
		arrived := id < last(to.listed) && has(to.listed, id)
		pruned := id < last(from.listed) && !from.Gap.overlaps(gap{id, id}) && !has(from.listed, id)
		if arrived || pruned || id > from.expected && TimeOf(id).After(time.Now()) {
			_ = store.Delete(ctx, awaitedPrefix+id) // a copy needs no right to delete
		}
	}
}
