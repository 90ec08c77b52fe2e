package repository

import (
	"context"
	"slices"
	"strings"

	"github.com/longshore-db/longshore/internal/storage/objstore"
)

// A copy gives its destination no history if the source has none, since that would shut out earlier releases.
// It instead names the last point that it is to bring by an empty object, which those releases ignore.
const awaitedPrefix = historyFolder + "/awaited-"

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

// noLongerAwaited returns the objects that name points up to newest, which a prune deletes.
func noLongerAwaited(ctx context.Context, store Store, newest string) (names []string, _ error) {
	ids, err := listAwaited(ctx, store)
	for _, id := range ids {
		if id <= newest {
			names = append(names, awaitedPrefix+id)
		}
	}
	return names, err
}
