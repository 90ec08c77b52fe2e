package coordinator

import (
	"cmp"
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
func (r *backupRun) checkTakeOver(ctx context.Context, store objstore.RetryingStore) error {
	request := r.job.Backup.Request
	if request.TakeOver && !catalog.HasPoints(r.job.Backup) {
		return nil
	}
	ids, err := repository.IDs(ctx, store)
	if err != nil {
		return err
	}
	restored := r.restoredPoints(ids)
	if err := r.checkSuperseded(ctx, store, ids, restored); err != nil || len(ids) > 0 && ids[len(ids)-1] == r.job.Backup.Standing.GetNewest().GetId() {
		return err
	}
	for _, id := range restored { // a point of some other selection may lack the tables that this backup is for
		if point, err := r.readPoint(ctx, store, id); err != nil || point != nil && (point.Scope() == "" || r.sameSelection(point)) {
			return err
		}
	}
	for _, id := range slices.Backward(ids) {
		b, err := repository.Open(ctx, store, r.key(), id)
		var tables []backup.Table
		switch {
		case err != nil:
		case b.Missing.Count > 0 || !r.sameSelection(b.Point):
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

// checkSuperseded fails a backup if another cluster has added to the repository since this one did, unless this one was restored
// from that one. A cluster that returns after it was replaced would otherwise put its stale data among its successor's points.
func (r *backupRun) checkSuperseded(ctx context.Context, store objstore.RetryingStore, ids, restored []string) error {
	own, checked := r.lastAddition()
	if cluster := r.clusterID(); own == "" { // the job that added it may be forgotten, or have used another URL
		err := repository.EachReadable(ctx, store, r.key(), func(b *backup.Backup) {
			if b.Point.Cluster == cluster {
				own, checked = b.Point.ID, max(checked, cmp.Or(b.Point.Parent, b.Point.ID))
			}
		})
		if err != nil {
			return err
		}
	}
	for _, id := range slices.Backward(ids) {
		if own == "" || id <= checked {
			break
		} else if id == own {
			continue
		}
		point, err := r.readPoint(ctx, store, id)
		if err != nil {
			return err
		} else if point == nil || point.Cluster == r.clusterID() || !r.sameSelection(point) {
			continue
		}
		if follows, err := r.anyIsFrom(ctx, store, restored, point.Cluster); err != nil {
			return err
		} else if !follows {
			return fatal{fmt.Errorf("cluster %s has taken the repository over, with point %s, so this one's data may be out of date; use another repository, "+
				"or end that cluster's backups and add a point with --take-over", point.Cluster, id)}
		}
	}
	return nil
}

// lastAddition returns the newest point that the cluster has added to the job's repository, if any. Other clusters' points up to
// checked were there before that one was begun.
func (r *backupRun) lastAddition() (own, checked string) {
	defer r.rlock()()
	for _, job := range r.view.Jobs() {
		if job.Backup.GetRequest().GetUrl() != r.job.Backup.Request.Url {
			continue
		}
		point := job.Backup.Standing.GetNewest().GetId()
		if job.State == pb.JobRecord_SUCCEEDED {
			point = job.Point
		}
		if point != "" {
			own, checked = max(own, point), max(checked, cmp.Or(job.Backup.Parent, point))
		}
	}
	return own, checked
}

func (r *backupRun) anyIsFrom(ctx context.Context, store objstore.RetryingStore, ids []string, cluster string) (bool, error) {
	for _, id := range ids {
		if point, err := r.readPoint(ctx, store, id); err != nil || point != nil && point.Cluster == cluster {
			return err == nil, err
		}
	}
	return false, nil
}

// readPoint returns nil for a point that is damaged or has been pruned.
func (r *backupRun) readPoint(ctx context.Context, store objstore.RetryingStore, id string) (*backup.Point, error) {
	b, err := repository.Open(ctx, store, r.key(), id)
	if errors.Is(err, backup.ErrInvalid) || errors.Is(err, backup.ErrKey) || errors.Is(err, repository.ErrNoPoint) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	return b.Point, nil
}

func (r *backupRun) sameSelection(p *backup.Point) bool {
	request := r.job.Backup.Request
	return slices.Equal(p.Include, request.Tables) && slices.Equal(p.Exclude, request.Exclude)
}

// restoredPoints returns those of the points that the cluster has restored all of, except partial ones.
func (l *leader) restoredPoints(ids []string) (restored []string) {
	defer l.rlock()()
	for _, job := range l.view.Jobs() {
		_, found := slices.BinarySearch(ids, job.Point)
		whole := job.Tables == job.Selection.GetBackupTables() && job.BackupLacks == nil
		if found && whole && job.Backup == nil && job.State == pb.JobRecord_SUCCEEDED && !job.Request.VerifyOnly {
			restored = append(restored, job.Point)
		}
	}
	return restored
}
