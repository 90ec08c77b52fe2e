package restores

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/base/units"
	"github.com/longshore-db/longshore/internal/coordinator/catalog"
	"github.com/longshore-db/longshore/internal/coordinator/health"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/storage/objstore"
	"github.com/longshore-db/longshore/internal/storage/repository"
	"github.com/longshore-db/longshore/internal/storage/revoked"
	"github.com/longshore-db/longshore/internal/transport/access"
	"github.com/longshore-db/longshore/internal/transport/rpc"
	"github.com/longshore-db/longshore/internal/transport/trust"
)

// A restore takes on the revocations that its backup carries, if its cluster trusts the same authority.
// Under another authority the same names belong to other credentials.

// backupRevocations returns the revocations that a restore must add to the catalog. It refuses a caller who is among them.
// A list that is lost or cannot be read gives only a warning, so that it cannot keep the data from being restored.
// But an outage of the store refuses the restore, unless another location has given its list.
func (rn *Runner) backupRevocations(ctx context.Context, r *api.RestoreRequest, b *backup.Backup, urls []string) (added []*api.Revocation, warnings []string, _ error) {
	if r.VerifyOnly || len(urls) == 0 { // b is nil if a repeated command finds no location
		return nil, nil, nil
	}
	var (
		found  access.Revoked
		outage error
		point  string
	)
	if b.Point != nil {
		point = b.Point.ID
	}
	for _, url := range urls {
		err := rn.WithStore(ctx, url, func(store objstore.RetryingStore) error {
			read := func() error {
				list, err := revoked.Read(ctx, store, rn.KeyFor(r.Plaintext))
				found = found.With(revokedUnder(rn.Folder.Authorities, list))
				return cmp.Or(err, list.CheckWhole(b.Revoked, rn.Folder.Authorities))
			}
			if read() == nil {
				return nil
			}
			// The root was read a moment ago, so it shows whether the failure is the store's or the list's.
			if _, err := backup.ReadDigest(ctx, repository.At(store, point)); err != nil {
				outage = fmt.Errorf("cannot read the revocations at %s: %w; run the command again", objstore.Typed(url), err)
				return err
			}
			return read()
		})
		if err != nil {
			warnings = append(warnings, pb.Sendable(fmt.Sprintf("cannot read the revocations at %s: %v; check `longshore cert revocations`, and revoke again what is missing", objstore.Typed(url), err)))
		}
	}
	if outage != nil && len(warnings) == len(urls) {
		return nil, nil, outage
	}
	if caller := rpc.Caller(ctx); caller != nil && slices.ContainsFunc(caller.Names(), found.Has) {
		return nil, nil, fmt.Errorf("the credentials %q were revoked in the cluster that made this backup; restore it with another operator's", caller.Name)
	}
	var known int
	rn.Read(func(v *health.View) { added, known = v.NewRevocations(found.List()), len(v.Revocations()) })
	if len(added) > 0 && len(added)+known > catalog.MaxRevocations {
		return nil, nil, fmt.Errorf("the backup has %d more revoked names: %w", len(added), catalog.ErrManyRevocations)
	}
	if len(added) > 0 {
		names := make([]string, len(added))
		for i, one := range added {
			names[i] = one.Name
		}
		warnings = append(warnings, "the restore revokes these credentials, as the cluster that made the backup had: "+units.Some(names))
	}
	return added, warnings, ctx.Err()
}

// adoptRevocationsAt takes on the revocations at a further location of a restore's backup.
func (rn *Runner) adoptRevocationsAt(ctx context.Context, r *api.RestoreRequest, b *backup.Backup, urls []string) (warnings []string, _ error) {
	added, warnings, err := rn.backupRevocations(ctx, r, b, urls)
	if err == nil && len(added) > 0 {
		err = rn.Propose(catalog.Revoke(added))
	}
	return warnings, err
}

// revokedUnder returns a list's revocations for some authorities, oldest first.
func revokedUnder(authorities []string, list revoked.List) (all []*api.Revocation) {
	for _, authority := range authorities {
		for name, one := range list[authority] {
			if trust.CheckName(name) != nil {
				continue // no credentials have it
			}
			if trust.CheckName(one.By) != nil {
				one.By = ""
			}
			all = append(all, &api.Revocation{Name: name, RevokedBy: one.By, RevokedUnixMs: one.UnixMs})
		}
	}
	slices.SortFunc(all, func(a, b *api.Revocation) int {
		return cmp.Or(cmp.Compare(a.RevokedUnixMs, b.RevokedUnixMs), cmp.Compare(a.Name, b.Name))
	})
	return all
}
