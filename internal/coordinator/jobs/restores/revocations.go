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
	"github.com/longshore-db/longshore/internal/storage/revoked"
	"github.com/longshore-db/longshore/internal/transport/access"
	"github.com/longshore-db/longshore/internal/transport/rpc"
	"github.com/longshore-db/longshore/internal/transport/trust"
)

// A restore takes on the revocations that its backup carries, if its cluster trusts the same authority.
// Under another authority the same names belong to other credentials.

// newRevocations returns those of the revocations from readRevocations that a restore must add to the catalog. It refuses a caller or a process that is, or may be, among them.
// Any list may be the only one with the latest, so one that cannot be read refuses the restore, unless r allows that.
func (rn *Runner) newRevocations(ctx context.Context, r *api.RestoreRequest, found access.Revoked, unread []error) (added []*api.Revocation, warnings []string, _ error) {
	if r.VerifyOnly {
		return nil, nil, nil
	}
	for _, err := range unread {
		if !r.AllowMissingRevocations {
			return nil, nil, fmt.Errorf("%w; revoked credentials might work again, so mend that and run the command again, or pass --allow-missing-revocations", err)
		}
		warnings = append(warnings, pb.Sendable(fmt.Sprintf("%v; check `longshore cert revocations`, and revoke again what is missing", err)))
	}
	if caller := rpc.Caller(ctx); caller != nil && slices.ContainsFunc(caller.Names(), found.Has) {
		return nil, nil, fmt.Errorf("the credentials %q were revoked in the cluster that made this backup; restore it with another operator's", caller.Name)
	}
	var known int
	rn.Read(func(v *health.View) { added, known = v.NewRevocations(found.List()), len(v.Revocations()) })
	used, doubtful := rn.MemberCredentials(ctx, access.Revoked{}.With(added))
	if len(used) > 0 {
		return nil, nil, fmt.Errorf("the cluster that made this backup had revoked credentials that processes of this one use: %s; "+
			"restart those with others, from `longshore cert issue --name NAME@2`", units.Some(used))
	}
	if len(doubtful) > 0 {
		doubt := "the cluster that made this backup had revoked credentials that a process of this one may use, which does not answer: " + units.Some(doubtful)
		if !r.AllowMissingRevocations {
			return nil, nil, fmt.Errorf("%s; start the processes that `longshore nodes` shows as down, or pass --allow-missing-revocations to leave these names out", doubt)
		}
		warnings = append(warnings, doubt+"; these are not revoked, so do that once every process has other credentials")
		added = slices.DeleteFunc(added, func(one *api.Revocation) bool { return slices.Contains(doubtful, one.Name) })
	}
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

// readRevocations joins the lists of a backup's locations, and says which it could not read. A repository's list grows after its
// points are made, so the locations that failed to give a point count too. All copies of a single backup have the same list.
func (rn *Runner) readRevocations(ctx context.Context, r *api.RestoreRequest, at located) (found access.Revoked, unread []error) {
	if r.VerifyOnly {
		return found, nil
	}
	note := func(url string, err error) {
		if err != nil {
			unread = append(unread, fmt.Errorf("cannot read the revocations at %s: %w", objstore.Typed(url), err))
		}
	}
	read := func(url string, counts backup.Revoked) error {
		return rn.WithStore(ctx, url, func(store objstore.RetryingStore) error {
			list, err := revoked.Read(ctx, store, rn.KeyFor(r.Plaintext))
			found = found.With(revokedUnder(rn.Folder.Authorities, list))
			return cmp.Or(err, list.CheckWhole(counts, rn.Folder.Authorities))
		})
	}
	for _, url := range at.urls {
		note(url, read(url, at.root.Revoked))
	}
	for _, other := range at.failed {
		if at.point != "" && other.Lags() {
			note(other.URL, read(other.URL, nil))
		} else if at.point != "" && other.Silent() {
			note(other.URL, other.Err)
		}
	}
	return found, unread
}

// adoptRevocationsAt takes on the revocations at further locations of a job's backup. job is its request.
func (rn *Runner) adoptRevocationsAt(ctx context.Context, job *api.RestoreRequest, at located, allowMissing bool) (warnings []string, _ error) {
	r := &api.RestoreRequest{VerifyOnly: job.VerifyOnly, Plaintext: job.Plaintext, AllowMissingRevocations: allowMissing}
	found, unread := rn.readRevocations(ctx, r, at)
	added, warnings, err := rn.newRevocations(ctx, r, found, unread)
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
