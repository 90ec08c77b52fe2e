package objstore

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"slices"

	"golang.org/x/sys/unix"
)

// trialBytes is the least size of a trial. It fills at least one packet, even a jumbo frame.
const trialBytes = 10_000

// TryUpload fails if this process could not store an object of that size, and leaves nothing behind. A bucket is sent a body with a wrong
// checksum, which it has to authorize and read whole before it refuses. A directory is only asked for its permissions.
func (p RetryingStore) TryUpload(ctx context.Context, name string, size int64) error {
	return retry(ctx, func(w *watchdog) error {
		switch store := p.store.(type) {
		case dirStore:
			return store.tryUpload(w.ctx)
		case *cloudStore:
			return store.tryUpload(w.ctx, name, max(size, trialBytes))
		}
		return fs.ErrInvalid
	})
}

// wrongChecksumCodes are those with which S3, Azure and Google refuse an upload whose checksum is wrong.
var wrongChecksumCodes = []string{"BadDigest", "InvalidDigest", "Md5Mismatch", "invalid"}

func (s *cloudStore) tryUpload(ctx context.Context, name string, size int64) error {
	put := func(mode putMode) error { return s.put(ctx, name, io.NewSectionReader(zeros{}, 0, size), mode) }
	err := put(putCorrupt)
	var refusal badRequestError
	if errors.As(err, &refusal) {
		if slices.Contains(wrongChecksumCodes, refusal.code) {
			return nil
		}
		// A gateway may have reworded that refusal, or may refuse every upload. A sound one tells which.
		if err = put(putAlways); err != nil && !errors.As(err, &refusal) {
			return nil // a write-once store, say, has kept an earlier trial
		}
	}
	if err == nil {
		_ = Retrying(s).Delete(context.WithoutCancel(ctx), name) // the path works, whatever becomes of this
	}
	return err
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

type zeros struct{}

func (zeros) ReadAt(p []byte, _ int64) (int, error) {
	clear(p)
	return len(p), nil
}
