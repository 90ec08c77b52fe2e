package manifest

import (
	"cmp"
	"context"
	"slices"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/storage/objstore"
)

// Points opens the recovery points of a repository and its mirrors.
type Points struct {
	// Close lets go of the stores.
	Close func()

	stores []objstore.Store
	key    *backup.Key
}

// OpenPoints uses the request's locations and key. It sends no request.
func OpenPoints(ctx context.Context, r Request) *Points {
	stores, closeAll := OpenAll(ctx, r.urls(), objstore.Options{Dial: r.Dial})
	return &Points{closeAll, stores, r.Key}
}

// Open reads a point's root at the first location that has it. Its pages may come from any.
func (p *Points) Open(ctx context.Context, id string) (_ *backup.Backup, failure error) {
	for i := range p.stores {
		b, err := backup.OpenWithKey(ctx, fallbackSource{slices.Concat(p.stores[i:], p.stores[:i]), id}, p.key)
		if err == nil {
			return b, nil
		}
		failure = cmp.Or(failure, err)
	}
	return nil, failure
}
