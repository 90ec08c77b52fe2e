package node

import (
	"context"
	"errors"
	"time"

	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/pace/budget"
)

// A full disk refuses no delete, yet each takes room in the log until that has been cut and compacted, which takes seconds.
// So a leader takes deletes no faster than would fit meanwhile in the space that a full disk keeps free. It does so however
// full its own disk is, since its followers' may be fuller. That slows clients only on disks of a few gigabytes or less.

const (
	// diskPerDeletedByte sets the pace: each second, one byte of log for so many of the smallest volume.
	diskPerDeletedByte = 1000
	// deleteOverhead is about what a delete takes in the log besides its key.
	deleteOverhead = 50
	// deleteTimeout is short, so that a caller who gives up is told that nothing was changed.
	deleteTimeout = time.Second
)

var errDeletesTooFast = errors.New("deletes are arriving faster than its disk could free their log entries")

// deletePace spaces a node's deletes.
type deletePace struct{ bytes *budget.Limit }

func newDeletePace(volume int64) deletePace {
	p := deletePace{new(budget.Limit)}
	p.bytes.Set(volume/diskPerDeletedByte, false)
	return p
}

// wait returns when it is the turn of the deletes among writes. It fails at once if that would take too long.
func (p deletePace) wait(ctx context.Context, writes []keys.Write) error {
	size := 0
	for _, w := range writes {
		if w.Delete {
			size += len(w.Key) - keys.PrefixLen + deleteOverhead
		}
	}
	if size > 0 && !p.bytes.Admit(ctx, int64(size), deleteTimeout) {
		return errDeletesTooFast
	}
	return nil
}
