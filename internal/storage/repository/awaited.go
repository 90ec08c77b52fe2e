package repository

import (
	"context"
	"slices"
	"strings"
	"time"

	"github.com/longshore-db/longshore/internal/storage/objstore"
)

// A copy gives its destination no history if the source has none, since that would shut out earlier releases.
// It instead names the last point that it is to bring by an empty object, which those releases ignore.
const awaitedPrefix = historyFolder + "/awaited-"

// await names those of ids that are after the last point that the store ought to have so far.
func await(ctx context.Context, store Store, expected string, ids ...string) (err error) {
	for _, id := range ids {
		if err == nil && id > expected {
			err = putOnce(ctx, store, awaitedPrefix+id, nil)
		}
	}
	return err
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
	if found || i == 0 {
		return gap{}
	}
	return gap{listed[i-1], awaited}
}

// noLongerAwaited returns the objects that a prune deletes: those that show neither a newer point nor a gap.
func noLongerAwaited(ctx context.Context, store Store, listed []string) (names []string, _ error) {
	ids, err := listAwaited(ctx, store)
	for _, id := range ids {
		if id <= last(listed) && gapBefore(id, listed) == (gap{}) {
			names = append(names, awaitedPrefix+id)
		}
	}
	return names, err
}

// forgetAwaited deletes the objects that name points which a copy's source has pruned, or has given up as misdated.
func forgetAwaited(ctx context.Context, store Store, from *State) error {
	ids, err := listAwaited(ctx, store)
	for _, id := range ids {
		if id < last(from.listed) && id != from.Gap.Last && !has(from.listed, id) || id > from.expected && TimeOf(id).After(time.Now()) {
			_ = store.Delete(ctx, awaitedPrefix+id) // a copy needs no right to delete
		}
	}
	return err
}
