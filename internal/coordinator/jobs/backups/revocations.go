package backups

import (
	"context"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/coordinator/health"
	"github.com/longshore-db/longshore/internal/storage/objstore"
	"github.com/longshore-db/longshore/internal/storage/revoked"
)

// A backup carries the cluster's revocations, for a restore to take on.

// storeRevocations adds the cluster's revocations to the job's backup or repository.
func (r *run) storeRevocations(ctx context.Context, store objstore.RetryingStore) error {
	return revoked.Add(ctx, store, r.key(), r.revocationList())
}

// countRevoked returns how many names the stored list will have, once the cluster's are added to it.
func (r *run) countRevoked(ctx context.Context, store objstore.RetryingStore) backup.Revoked {
	own := r.revocationList()
	if len(own) == 0 {
		return nil
	}
	stored, _ := revoked.Read(ctx, store, r.key()) // without it, the count is only lower
	stored.Merge(own)
	counts := backup.Revoked{}
	for authority := range own {
		counts[authority] = len(stored[authority])
	}
	return counts
}

func (r *run) revocationList() revoked.List {
	names := map[string]revoked.Revocation{}
	r.Read(func(v *health.View) {
		for _, one := range v.Revocations() {
			names[one.Name] = revoked.Revocation{By: one.RevokedBy, UnixMs: one.RevokedUnixMs}
		}
	})
	if len(names) == 0 {
		return nil
	}
	list := revoked.List{}
	for _, authority := range r.Folder.Authorities {
		list[authority] = names
	}
	return list
}
