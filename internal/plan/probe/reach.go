package probe

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"time"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/storage/objstore"
	"github.com/longshore-db/longshore/internal/storage/repository"
)

// trialName is beside the folders of a backup's files, and so under the same policies.
const trialName = "data/probe"

// Reach fails unless the order's store answers this process in time, over a new connection. It asks for the
// backup's root. If the order has no digest, a backup is being written, so none need exist yet, but the store must take uploads.
func Reach(ctx context.Context, order *pb.Probe, dial func(ctx context.Context, network, address string) (net.Conn, error)) error {
	timeout := time.Duration(order.TimeoutMs) * time.Millisecond
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	store, err := objstore.Open(ctx, order.Url, objstore.Options{Dial: dial})
	if err != nil {
		return err
	}
	defer store.Close()
	_, err = backup.ReadDigest(ctx, repository.Held(objstore.Retrying(store), order.Point))
	unwritten := errors.Is(err, backup.ErrInvalid) || errors.Is(err, fs.ErrNotExist) && !errors.Is(err, objstore.ErrNoBucket)
	if len(order.Digest) == 0 && (err == nil || unwritten) {
		err = objstore.Retrying(store).TryUpload(ctx, trialName, order.UploadBytes)
	}
	switch {
	case errors.Is(err, objstore.ErrThrottled):
		return nil
	case errors.Is(err, context.DeadlineExceeded):
		return fmt.Errorf("no answer in %v: %w", timeout.Round(time.Second), err)
	}
	return err
}
