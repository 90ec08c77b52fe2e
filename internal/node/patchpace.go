package node

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
)

const (
	// Beside clients, the shards that a node leads have at most patchRoom of patches to commit at once. That is all that a client's
	// request can wait behind, whether a link, a disk or a processor is the limit, and patches then get what clients leave.
	patchRoom = 256 << 10
	// A batch that takes longer gives its room back, so that a stalled shard stops no other.
	patchHold = 500 * time.Millisecond
)

type patchTurns struct{ room *semaphore.Weighted }

func newPatchTurns() patchTurns { return patchTurns{semaphore.NewWeighted(patchRoom)} }

// take calls commit once a patch may write so many bytes, which is at once if the node has no clients.
func (p patchTurns) take(ctx context.Context, hasClients bool, bytes int, commit func() error) error {
	if hasClients {
		room := int64(min(bytes, patchRoom))
		if err := p.room.Acquire(ctx, room); err != nil {
			return err
		}
		release := sync.OnceFunc(func() { p.room.Release(room) })
		defer release()
		defer time.AfterFunc(patchHold, release).Stop()
	}
	return commit()
}
