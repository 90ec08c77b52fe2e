package objstore

import (
	"bytes"
	"context"
	"crypto/md5"
	"encoding/base64"
	"errors"
	"io/fs"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"golang.org/x/sys/unix"
)

// trialBytes fills at least one packet, even a jumbo frame.
const trialBytes = 10_000

// TryUpload fails if this process could not store an object, and leaves nothing behind. S3 is sent a body with a wrong
// Content-MD5, which it has to authorize and read whole before it refuses. A directory is only asked for its permissions.
func (p PatientStore) TryUpload(ctx context.Context, name string) error {
	return retry(ctx, func(w *watchdog) error {
		switch store := p.store.(type) {
		case dirStore:
			return store.tryUpload(w.ctx)
		case *s3Store:
			return store.tryUpload(w.ctx, name)
		}
		return fs.ErrInvalid
	})
}

func (s *s3Store) tryUpload(ctx context.Context, name string) error {
	wrong := base64.StdEncoding.EncodeToString(make([]byte, md5.Size))
	err := s.put(ctx, name, bytes.NewReader(make([]byte, trialBytes)), &s3.PutObjectInput{ContentMD5: &wrong})
	if err == nil { // this store ignores the header
		_ = Patient(s).Delete(context.WithoutCancel(ctx), name) // the path works, whatever becomes of this
	} else if !errors.As(err, new(badRequestError)) {
		return err
	}
	return nil
}

func (d dirStore) tryUpload(ctx context.Context) error {
	_, err := detach(ctx, d, func() (none struct{}, _ error) {
		if err := unix.Access(d.root, unix.W_OK); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return none, fileError("write", d.root, err)
		}
		return none, nil
	}, nil)
	return err
}
