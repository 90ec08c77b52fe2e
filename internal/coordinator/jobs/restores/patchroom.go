package restores

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/coordinator/health"
	"github.com/longshore-db/longshore/internal/coordinator/restore"
	"github.com/longshore-db/longshore/internal/storage/space"
)

// This file keeps the room that patches have been promised, so that no two jobs count on the same. restore/patchroom.go has the rule.

const (
	// roomWait is how long a patch waits for room before it is dropped, since a disk may be full only briefly.
	roomWait = 15 * time.Second
	// reportTime is how long a node's reports may take to show that a file has come or gone.
	reportTime = 2 * time.Second
)

// A claim is the room that one patch, or one of its files, has been promised. The zero value has none.
type claim struct{ bytes map[string]int64 }

// set replaces what is claimed on each node. It needs the view's write lock.
func (c *claim) set(v *health.View, bytes map[string]int64) {
	v.Claim(c.bytes, -1)
	v.Claim(bytes, 1)
	c.bytes = bytes
}

// rooms returns what the nodes would have free without the claim. It needs the view's write lock.
func (c *claim) rooms(v *health.View, limit space.Limit) restore.Rooms {
	defer c.set(v, c.bytes)
	c.set(v, nil)
	return restore.RoomsOf(v, limit)
}

// reserve makes c the room for a patch's writes, if the patch fits. Otherwise it fails with [restore.ErrNoRoom], and leaves c as it is.
func (rn *Runner) reserve(c *claim, owner patcher, need restore.Need) (err error) {
	rn.Update(func(v *health.View) {
		if err = c.rooms(v, owner.diskLimit(v)).Check(need); err == nil {
			c.set(v, need.Writes)
		}
	})
	return err
}

func (rn *Runner) releaseRoom(c *claim) {
	if len(c.bytes) > 0 {
		rn.Update(func(v *health.View) { c.set(v, nil) })
	}
}

// releaseOnceReported releases the room for a file, which the disks' usage then shows.
func (rn *Runner) releaseOnceReported(c *claim) {
	rn.Detach(func() {
		parallel.Sleep(rn.Context(), reportTime)
		rn.releaseRoom(c)
	})
}

// retryForRoom calls try until it no longer fails with [restore.ErrNoRoom], for up to roomWait.
func retryForRoom(ctx context.Context, owner patcher, try func() error) error {
	for began := time.Now(); ; {
		err := try()
		if !errors.Is(err, restore.ErrNoRoom) || time.Since(began) >= roomWait {
			return err
		}
		owner.hindered(err.Error())
		if !parallel.Sleep(ctx, retryEvery/2) {
			return ctx.Err()
		}
	}
}

// roomAdvice says how an operator can give a patch room.
func roomAdvice(limit space.Limit) string {
	if limit >= space.Emergency {
		return "free or add disk space"
	}
	return fmt.Sprintf("free or add disk space, or repeat the restore with --emergency to allow %d%%", space.Emergency)
}
