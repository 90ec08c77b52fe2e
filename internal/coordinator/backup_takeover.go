package coordinator

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/base/units"
	"github.com/longshore-db/longshore/internal/coordinator/backupjob"
	"github.com/longshore-db/longshore/internal/coordinator/catalog"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/storage/objstore"
	"github.com/longshore-db/longshore/internal/storage/repository"
)

// checkTakeOver fails a backup that would follow another cluster's points without having restored their tables. A
// schedule that keeps running against a new cluster would otherwise add the point that restores choose and prunes keep.
func (r *backupRun) checkTakeOver(ctx context.Context, store objstore.PatientStore) error {
	request := r.job.Backup.Request
	if request.TakeOver && !catalog.HasPoints(r.job.Backup) {
		return nil
	}
	ids, err := repository.IDs(ctx, store)
	if err != nil || r.restoredAny(ids) || len(ids) > 0 && ids[len(ids)-1] == r.job.Backup.Standing.GetNewest().GetId() {
		return err
	}
	for _, id := range slices.Backward(ids) {
		b, err := repository.Open(ctx, store, r.key(), id)
		var tables []backup.Table
		switch {
		case err != nil:
		case b.Missing.Count > 0 || !slices.Equal(b.Point.Include, request.Tables) || !slices.Equal(b.Point.Exclude, request.Exclude):
			continue // the new point does not take this one's place
		case b.Point.Cluster != r.clusterID():
			tables, err = b.Tables(ctx, backup.Selection{})
		}
		if errors.Is(err, backup.ErrInvalid) || errors.Is(err, backup.ErrKey) { // --full must work beside a damaged point
			continue
		} else if err != nil || len(tables) == 0 {
			return err
		}
		if lacking := backupjob.NotRestored(tables, r.layout()); len(lacking) > 0 {
			return fatal{fmt.Errorf("point %s is from another cluster, and this one has not restored its tables %s; restore them first, "+
				"use another repository, or pass --take-over to have this cluster's points replace the other's", id, units.Some(lacking))}
		}
		return nil
	}
	return nil
}

// restoredAny reports whether the cluster has restored all of one of the points.
func (l *leader) restoredAny(ids []string) bool {
	defer l.rlock()()
	return slices.ContainsFunc(l.view.Jobs(), func(job *pb.JobRecord) bool {
		_, found := slices.BinarySearch(ids, job.Point)
		return found && job.Backup == nil && job.State == pb.JobRecord_SUCCEEDED && !job.Request.VerifyOnly && job.Tables == job.Selection.GetBackupTables()
	})
}
