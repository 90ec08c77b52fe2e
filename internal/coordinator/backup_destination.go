package coordinator

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/coordinator/backupjob"
	"github.com/longshore-db/longshore/internal/coordinator/catalog"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/storage/objstore"
	"github.com/longshore-db/longshore/internal/storage/repository"
)

// withDestination is for an operator's command that starts a backup, and so may make its folder. It first refuses a share
// that can be told to be unmounted, and a repository in which a job under another URL rules this one out.
func (l *leader) withDestination(ctx context.Context, r *api.BackupRequest, use func(objstore.RetryingStore) error) error {
	return l.withStore(ctx, r.Url, func(store objstore.RetryingStore) error {
		store, release, err := store.HoldShare(ctx)
		if err != nil {
			return err
		}
		defer release()
		if err = store.CheckShare(ctx); err == nil && r.Repository {
			err = l.checkRepository(ctx, store, r)
		}
		if err != nil {
			return err
		}
		return use(store)
	})
}

func (l *leader) checkRepository(ctx context.Context, store objstore.RetryingStore, r *api.BackupRequest) error {
	if _, err := repository.ReadMarker(ctx, store); errors.Is(err, fs.ErrNotExist) {
		return l.checkNeverUsed(r)
	} else if err != nil {
		return err
	}
	holds, err := repository.Holds(ctx, store)
	if err != nil {
		return err
	}
	ids, err := repository.IDs(ctx, store)
	if err != nil {
		return err
	}
	defer l.rlock()()
	return l.admitRespelled(r, func(job *pb.JobRecord) bool {
		return slices.Contains(ids, job.Backup.Standing.GetNewest().GetId()) ||
			slices.ContainsFunc(holds, func(h repository.Hold) bool { return h.Owner == job.Backup.Folder })
	})
}

// checkNeverUsed refuses to create a repository in a folder in which a job has had a recovery point.
func (l *leader) checkNeverUsed(r *api.BackupRequest) error {
	if r.TakeOver || !objstore.IsFolder(r.Url) {
		return nil
	}
	defer l.rlock()()
	for _, job := range l.view.Jobs() {
		if job.Point != "" && (job.Backup.GetRequest().GetUrl() == r.Url || job.Request.GetUrl() == r.Url) {
			return fmt.Errorf("job %s used a repository in this folder, and it is not there now: mount its share, "+
				"or if it is gone for good, pass --take-over to start a new one", job.Id)
		}
	}
	return nil
}

// admitRespelled is the catalog's AdmitBackup for every other spelling of the request's URL that a running job has. found,
// unless it is nil, reports whether a job's objects are at that URL. The caller holds the lock.
func (l *leader) admitRespelled(r *api.BackupRequest, found func(*pb.JobRecord) bool) error {
	for _, job := range l.view.RunningBackups() {
		if url := job.Backup.Request.Url; url != r.Url && (objstore.SamePlace(url, r.Url) || found != nil && found(job)) {
			respelled := proto.CloneOf(r)
			respelled.Url = url
			if err := l.view.AdmitBackup(respelled); err != nil {
				return err
			}
		}
	}
	return nil
}

// prepareResume checks the tables and destination of a failed backup as for a new one. It makes its folder or repository,
// which an operator may have removed.
func (l *leader) prepareResume(ctx context.Context, job *pb.JobRecord) error {
	unlock := l.rlock()
	failed, r, proof := job.State == pb.JobRecord_FAILED, job.Backup.Request, backupjob.MountProof(job.Backup)
	refused := l.admitRespelled(r, nil)
	if err := catalog.CheckResumable(job); err != nil {
		refused = refusal(err)
	}
	unlock()
	if !failed {
		return nil
	} else if refused != nil {
		return refused
	}
	if _, err := backupjob.NewPlan(l.layout(), &pb.BackupRecord{Request: r}); errors.Is(err, backupjob.ErrPartial) {
		return refusal(err)
	}
	return l.withDestination(ctx, r, func(store objstore.RetryingStore) error {
		if r.Repository {
			return repository.Create(ctx, store, l.backupKey(job.Backup.KeyId == ""))
		}
		return store.MakeFolder(ctx, proof)
	})
}
