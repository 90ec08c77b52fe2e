package coordinator

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"time"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/cut"
	"github.com/longshore-db/longshore/internal/objstore"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/units"
)

// rootBytes bounds what is read of a root. Its first page is named well within that.
const rootBytes = 1 << 20

// errWhole means that a job has written its root, though the catalog does not say so. That
// follows a rebuild from a coordinator which missed the job's end.
var errWhole = errors.New("a root names them, so the backup is whole")

// errStillWriting means that the job's folders were emptied, but more objects may yet arrive.
var errStillWriting = errors.New("more may arrive")

// releaseTimeout bounds the wait for a node's uploads to end, before a sweep goes ahead without that.
const releaseTimeout = 10 * time.Second

// sweep deletes the objects of attempts that were given up.
func (r *backupRun) sweep(ctx context.Context, store objstore.PatientStore) error {
	err := r.deleteObjects(ctx, store)
	switch running := r.job.State == pb.JobRecord_RUNNING; {
	case err == nil || errors.Is(err, objstore.ErrNoBucket):
		return r.advance(&pb.StepBackup{Step: &pb.StepBackup_Swept{Swept: true}})
	case errors.Is(err, errWhole) && running:
		return fatal{errors.New("the catalog has lost the record of its end")}
	case errors.Is(err, errWhole):
		return r.advance(&pb.StepBackup{Step: &pb.StepBackup_Leave{Leave: err.Error()}})
	case (errors.Is(err, objstore.ErrDenied) || errors.Is(err, errStillWriting)) && running:
		// The next attempt need not wait; the job sweeps again when it ends.
		r.Log.Warn("cannot delete a backup's abandoned objects", "job", r.job.Id, "error", err)
		return r.begin(ctx, store)
	}
	return err
}

// deleteObjects stops the nodes' copies, and then empties the job's folders of all but later attempts.
func (r *backupRun) deleteObjects(ctx context.Context, store objstore.PatientStore) error {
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
		err = checkUnnamed(ctx, store, b)
	}
	for _, folder := range []string{cut.DataFolder(b), cut.PageFolder(b)} {
		if err == nil {
			err = store.Sweep(ctx, folder, func(name string) bool { return cut.Later(b, name) })
		}
	}
	if err == nil && len(silent) > 0 {
		return fmt.Errorf("%w, as the uploads of %s are not known to have ended", errStillWriting, units.Some(silent))
	}
	return err
}

// checkUnnamed returns errWhole if the store has a root that names the job's pages.
func checkUnnamed(ctx context.Context, store objstore.PatientStore, b *pb.BackupRecord) error {
	body, err := store.Get(ctx, backup.RootName)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer body.Close()
	root, err := io.ReadAll(io.LimitReader(body, rootBytes))
	if bytes.Contains(root, []byte(cut.PageFolder(b))) {
		return errWhole
	}
	return err
}
