package backups

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"

	"google.golang.org/protobuf/proto"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/coordinator/backupjob"
	"github.com/longshore-db/longshore/internal/coordinator/catalog"
	"github.com/longshore-db/longshore/internal/coordinator/health"
	"github.com/longshore-db/longshore/internal/coordinator/jobs"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/storage/objstore"
	"github.com/longshore-db/longshore/internal/storage/repository"
)

// withDestination is for an operator's command that starts a backup, and so may make its folder. It first refuses a share
// that can be told to be unmounted, and a repository in which a job under another URL rules this one out.
func (rn *Runner) withDestination(ctx context.Context, r *api.BackupRequest, use func(objstore.RetryingStore) error) error {
	return rn.WithStore(ctx, r.Url, func(store objstore.RetryingStore) error {
		store, release, err := store.HoldShare(ctx)
		if err != nil {
			return err
		}
		defer release()
		if err = store.CheckShare(ctx, r.InEmptyFolder); err == nil && r.Repository {
			err = rn.checkRepository(ctx, store, r)
		}
		if err != nil {
			return err
		}
		return use(store)
	})
}

func (rn *Runner) checkRepository(ctx context.Context, store objstore.RetryingStore, r *api.BackupRequest) error {
	if _, err := repository.ReadMarker(ctx, store); errors.Is(err, fs.ErrNotExist) {
		return jobs.Get(rn, func(v *health.View) error { return checkNeverUsed(v, r) })
	} else if err != nil {
		return err
	}
	others, here := map[uint64]*pb.BackupRecord{}, map[uint64]bool{}
	rn.Read(func(v *health.View) {
		for _, job := range v.RunningBackups() {
			if job.Backup.Request.Url != r.Url {
				others[job.Number] = proto.CloneOf(job.Backup)
			}
		}
	})
	for number, b := range others {
		var err error
		if here[number], err = repository.ShowsJob(ctx, store, b.Folder, b.Standing.GetNewest().GetId()); err != nil {
			return err
		}
	}
	found := func(job *pb.JobRecord) bool { return here[job.Number] }
	return jobs.Get(rn, func(v *health.View) error { return admitRespelled(v, r, found) })
}

// checkNeverUsed refuses to create a repository in a folder in which a job has had a recovery point.
func checkNeverUsed(v *health.View, r *api.BackupRequest) error {
	if r.TakeOver || !objstore.IsFolder(r.Url) {
		return nil
	}
	for _, job := range v.Jobs() {
		if job.Point != "" && (job.Backup.GetRequest().GetUrl() == r.Url || job.Request.GetUrl() == r.Url) {
			return fmt.Errorf("job %s used a repository in this folder, and it is not there now: mount its share, "+
				"or if it is gone for good, pass --take-over to start a new one", job.Id)
		}
	}
	return nil
}

// admitRespelled is the catalog's AdmitBackup for every other spelling of the request's URL that a running job has. found,
// unless it is nil, reports whether a job's objects are at that URL.
func admitRespelled(v *health.View, r *api.BackupRequest, found func(*pb.JobRecord) bool) error {
	for _, job := range v.RunningBackups() {
		if url := job.Backup.Request.Url; url != r.Url && (objstore.SamePlace(url, r.Url) || found != nil && found(job)) {
			respelled := proto.CloneOf(r)
			respelled.Url = url
			if err := v.AdmitBackup(respelled); err != nil {
				return err
			}
		}
	}
	return nil
}

// prepareResume checks the tables and destination of a failed backup as for a new one. It makes its folder or repository,
// which an operator may have removed.
func (rn *Runner) prepareResume(ctx context.Context, job *pb.JobRecord) error {
	var refused error
	rn.Read(func(v *health.View) {
		job, refused = proto.CloneOf(job), cmp.Or(catalog.CheckResumable(job), admitRespelled(v, job.Backup.Request, nil))
	})
	failed, r, proof := job.State == pb.JobRecord_FAILED, job.Backup.Request, backupjob.MountProof(job.Backup)
	if !failed {
		return nil
	} else if refused != nil {
		return refused
	}
	if _, err := backupjob.NewPlan(rn.Layout(), &pb.BackupRecord{Request: r}); errors.Is(err, backupjob.ErrPartial) {
		return err
	}
	return rn.withDestination(ctx, r, func(store objstore.RetryingStore) error {
		if r.Repository {
			return repository.Create(ctx, store, rn.KeyFor(job.Backup.KeyId == ""))
		}
		return store.MakeFolder(ctx, proof)
	})
}
