package backups

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/base/units"
	"github.com/longshore-db/longshore/internal/coordinator/backupjob"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/storage/finalize"
	"github.com/longshore-db/longshore/internal/storage/objstore"
)

// errNamed means that a job has written its root, though the catalog does not say that it succeeded. That
// follows a forced recovery of a catalog which missed the job's end, or the loss of a file in the commit.
var errNamed = errors.New("a root names them")

// errStillWriting means that the job's folders were emptied, but more objects may yet arrive.
var errStillWriting = errors.New("more may arrive")

// releaseTimeout bounds the wait for a node's uploads to end, before a sweep goes ahead without that.
const releaseTimeout = 10 * time.Second

// sweep deletes the objects of attempts that were given up.
func (r *run) sweep(ctx context.Context, store objstore.RetryingStore) error {
	err := r.deleteObjects(ctx, store)
	switch running := r.job.State == pb.JobRecord_RUNNING; {
	case err == nil || errors.Is(err, objstore.ErrNoBucket) && !objstore.FolderGone(err):
		err := r.advance(&pb.StepBackup{Step: &pb.StepBackup_Swept{Swept: true}})
		// Until that is recorded, or if the job can be resumed, its empty folder is still the proof of a mount.
		if err == nil && r.job.State == pb.JobRecord_CANCELLED {
			return store.RemoveFolder(ctx, backupjob.DataFolder(r.job.Backup))
		}
		return err
	case errors.Is(err, errNamed) && running:
		return fatal{errors.New("the catalog has lost the record of its end")}
	case errors.Is(err, errNamed):
		return r.advance(&pb.StepBackup{Step: &pb.StepBackup_Leave{Leave: err.Error()}})
	case (errors.Is(err, objstore.ErrDenied) || errors.Is(err, errStillWriting)) && running:
		// The next attempt need not wait; the job sweeps again when it ends.
		r.Log.Warn("cannot delete a backup's abandoned objects", "job", r.job.Id, "error", err)
		return r.begin(ctx, store)
	}
	return err
}

// deleteObjects stops the nodes' copies, and then empties the job's folders of all but later attempts.
func (r *run) deleteObjects(ctx context.Context, store objstore.RetryingStore) error {
	if r.job.Backup.Request.Repository { // only a prune can tell which objects no point needs
		return r.releaseAttempts(ctx, store)
	}
	b := r.job.Backup
	silent, err := r.askNodes(ctx, func(ctx context.Context, _ string, node pb.BackupsClient) error {
		ctx, cancel := context.WithTimeout(ctx, releaseTimeout)
		defer cancel()
		reply, err := node.Release(ctx, &pb.CutName{Cut: b.Cut})
		if reply.GetWriting() {
			return errStillWriting
		}
		return err
	})
	if err == nil {
		err = r.checkUnnamed(ctx, store)
	}
	for _, folder := range []string{backupjob.DataFolder(b), backupjob.PageFolder(b)} {
		if err == nil {
			err = r.sweepUnnamed(ctx, store, folder)
		}
	}
	if err == nil {
		err = r.releaseAttempts(ctx, store)
	}
	if err == nil && len(silent) > 0 {
		return fmt.Errorf("%w, as the uploads of %s are not known to have ended", errStillWriting, units.Some(silent))
	}
	return err
}

// sweepUnnamed empties one of the job's folders. It looks for the root again once it has seen objects,
// since an earlier look may have been at a mount point without its share.
func (r *run) sweepUnnamed(ctx context.Context, store objstore.RetryingStore, folder string) error {
	var named error
	look := sync.OnceFunc(func() { named = r.checkUnnamed(ctx, store) })
	err := store.Sweep(ctx, folder, func(name string) bool {
		look()
		return named != nil || backupjob.Later(r.job.Backup, name)
	})
	return cmp.Or(named, err)
}

// checkUnnamed returns nil only on proof that no root names the job's objects.
func (r *run) checkUnnamed(ctx context.Context, store objstore.RetryingStore) error {
	if wrongKey := r.checkKey(); wrongKey != nil {
		if found, err := finalize.HasRoot(ctx, store); err != nil || !found {
			return err
		}
		return wrongKey // only the job's key can tell whose the root is
	}
	stored, err := finalize.Naming(ctx, store, r.key(), backupjob.PageFolder(r.job.Backup))
	if stored == nil {
		return err
	}
	if _, err := finalize.Check(ctx, store, stored, backupjob.DataFolder(r.job.Backup)); errors.Is(err, finalize.ErrIncomplete) || errors.Is(err, backup.ErrInvalid) {
		return fmt.Errorf("%w, but not all that it names is there", errNamed)
	} else if err != nil {
		return err
	}
	return fmt.Errorf("%w, so the backup is whole", errNamed)
}
