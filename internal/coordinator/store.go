package coordinator

import (
	"context"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/objstore"
)

func (l *leader) withStore(ctx context.Context, url string, use func(objstore.PatientStore) error) error {
	store, err := objstore.Open(ctx, url, objstore.Options{Dial: l.Dial})
	if err != nil {
		return err
	}
	defer store.Close()
	return use(objstore.Patient(store))
}

// rootDigest returns the digest of the backup that is now at url.
func (l *leader) rootDigest(ctx context.Context, url string) (digest []byte, err error) {
	err = l.withStore(ctx, url, func(store objstore.PatientStore) error {
		b, err := backup.Open(ctx, store)
		if err == nil {
			digest = b.Digest[:]
		}
		return err
	})
	return digest, err
}
