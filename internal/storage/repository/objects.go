package repository

import (
	"bytes"
	"context"
	"errors"
	"io"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/storage/objstore"
)

// exists asks the store for an object. It returns false with any error.
func exists(ctx context.Context, store Store, name string) (bool, error) {
	switch _, err := store.Size(ctx, name); {
	case err == nil || errors.Is(err, objstore.ErrOutOfRange): // it may be empty
		return true, nil
	case absent(err):
		return false, nil
	default:
		return false, err
	}
}

// isShown is [exists] for those who read a repository's state. Some stores deny reads of the objects that they lack, even to
// a caller that may list. An object then counts as absent if a listing of just its name lacks it too. Deleting takes [exists].
func isShown(ctx context.Context, store Store, name string) (bool, error) {
	found, denial := exists(ctx, store, name)
	if r, ok := store.(recent); ok {
		store = r.Store
	}
	parts, able := store.(partLister)
	if !errors.Is(denial, objstore.ErrDenied) || !able {
		return found, denial
	}
	listed := false
	err := parts.ListPart(ctx, name, "", func(e objstore.Entry) bool {
		listed = listed || e.Name == name
		return !listed
	})
	if listed {
		return false, denial
	}
	return false, err
}

// putOnce stores an object whose name fixes its contents. It needs no right to replace one.
func putOnce(ctx context.Context, store Store, name string, content []byte) error {
	err := store.Put(ctx, name, bytes.NewReader(content))
	if errors.Is(err, objstore.ErrDenied) {
		if found, _ := exists(ctx, store, name); found {
			return nil
		}
	}
	return err
}

// readUpTo returns an object, or its first limit bytes.
func readUpTo(ctx context.Context, store backup.Source, name string, limit int64) ([]byte, error) {
	body, err := store.Get(ctx, name)
	if err != nil {
		return nil, err
	}
	content, err := io.ReadAll(io.LimitReader(body, limit))
	return content, errors.Join(err, body.Close())
}
