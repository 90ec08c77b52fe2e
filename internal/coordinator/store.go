package coordinator

import (
	"context"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/coordinator/backupjob"
	"github.com/longshore-db/longshore/internal/storage/objstore"
	"github.com/longshore-db/longshore/internal/storage/repository"
)

func (l *leader) withStore(ctx context.Context, url string, use func(objstore.RetryingStore) error) error {
	return useStore(ctx, url, objstore.Options{Dial: l.Dial}, use)
}

// withJobStore is for the steps of a backup. Only an operator's command makes a backup's folder.
func (r *backupRun) withJobStore(ctx context.Context, use func(objstore.RetryingStore) error) error {
	waiting := func(why error) {
		r.note(func(n *backupjob.Notes) {
			if n.Trouble = ""; why != nil {
				n.Trouble = why.Error()
			}
		})
	}
	return useStore(ctx, r.job.Backup.Request.Url, objstore.Options{Dial: r.Dial, Existing: backupjob.MountProof(r.job.Backup), Waiting: waiting}, use)
}

func useStore(ctx context.Context, url string, options objstore.Options, use func(objstore.RetryingStore) error) error {
	store, err := objstore.Open(ctx, url, options)
	if err != nil {
		return err
	}
	defer store.Close()
	return use(objstore.Retrying(store))
}

// rootDigest returns the digest of the backup, or the recovery point, that is now at url.
func (l *leader) rootDigest(ctx context.Context, url, point string) (digest []byte, err error) {
	err = l.withStore(ctx, url, func(store objstore.RetryingStore) error {
		digest, err = backup.ReadDigest(ctx, repository.At(store, point))
		return err
	})
	return digest, err
}
