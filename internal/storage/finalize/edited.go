package finalize

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"maps"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/storage/objstore"
)

// EditedRoot is [Root] for a recovery point whose parent's objects have been found before. It looks only for
// the given extents, of which there is at least one. Most of them should be in folders.
func EditedRoot(ctx context.Context, store Store, root []byte, key *backup.Key, folders []string, extents []backup.Extent) error {
	furthest := map[string]backup.Extent{} // by object
	for _, e := range extents {
		if other := furthest[e.Name]; e.Offset+e.Size > other.Offset+other.Size {
			furthest[e.Name] = e
		}
	}
	err := store.PutNewIf(ctx, backup.RootName, bytes.NewReader(root), func() error { return findAll(ctx, store, folders, maps.Clone(furthest)) })
	if err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	// If a share is mounted or unmounted just now, the root is not beside its objects, and one of these reads fails.
	if err := find(ctx, store, extents[0]); err != nil {
		return err
	}
	return readBack(ctx, store, root, key)
}

// findAll finds objects in listings of some folders, or else one by one. It changes wanted.
func findAll(ctx context.Context, store Store, folders []string, wanted map[string]backup.Extent) error {
	for _, folder := range folders {
		err := store.List(ctx, folder, func(listed objstore.Entry) {
			if e, found := wanted[listed.Name]; found && e.Fits(listed.Size) {
				delete(wanted, listed.Name)
			}
		})
		if err != nil && !errors.Is(err, objstore.ErrDenied) {
			return err
		}
	}
	asking, ctx := parallel.WithContext(ctx)
	asking.SetLimit(sizesAtOnce)
	for _, e := range wanted {
		asking.Go(func() error { return find(ctx, store, e) })
	}
	return asking.Wait()
}
