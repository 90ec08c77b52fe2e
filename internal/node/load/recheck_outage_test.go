package load

import (
	"context"
	"errors"
	"io/fs"
	"sync/atomic"
	"testing"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/base/slowtest"
	"github.com/longshore-db/longshore/internal/storage/objstore"
)

func TestAPeerThatCannotReachTheStoreConfirmsNoDamage(t *testing.T) {
	checkPeersOutage(t, errors.New("connection refused"), 10) // as many as one retrying read tries
}

func TestAPeerWithoutItsShareConfirmsNoDamage(t *testing.T) { checkPeersOutage(t, fs.ErrNotExist, 4) }

// checkPeersOutage has one node lack a file, while so many of its peer's reads of that file and the root fail.
func checkPeersOutage(t *testing.T, outage error, reads int64) {
	slowtest.SkipIfShort(t)
	w := newWorld(t)
	s := w.shard(1, 2, 2, 1)
	stale, peer := w.node(1), w.node(2)
	stale.sees(func(ctx context.Context, name string, offset, length int64) (objstore.Object, error) {
		if name == fileName(100, 1) {
			return objstore.Object{}, fs.ErrNotExist
		}
		return w.Read(ctx, name, offset, length)
	})
	var failures atomic.Int64
	peer.sees(func(ctx context.Context, name string, offset, length int64) (objstore.Object, error) {
		if (name == fileName(100, 1) || name == backup.RootName) && failures.Add(-1) >= 0 {
			return objstore.Object{}, outage
		}
		return w.Read(ctx, name, offset, length)
	})
	peer.load(s)
	peer.outcome(s)
	failures.Store(reads)
	stale.load(s)
	stale.seal(s)
}
