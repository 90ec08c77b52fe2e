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

// deletePace spaces a node's deletes. A batch is admitted whole, and paid for afterwards. So large ones have a pace of their own,
// or one of them would get every other delete refused for as long as that takes.
type deletePace struct {
	small, large *budget.Limit
	// smallBytes is what the pace allows in a tenth of deleteTimeout.
	smallBytes int64
}

func newDeletePace(volume int64) deletePace {
	rate := volume / diskPerDeletedByte
	p := deletePace{small: new(budget.Limit), large: new(budget.Limit), smallBytes: int64(float64(rate) * deleteTimeout.Seconds() / 10)}
	p.small.Set(rate, false)
	p.large.Set(rate, false)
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
	limit := p.small
	if int64(size) > p.smallBytes {
		limit = p.large
	}
	if size > 0 && !limit.Admit(ctx, int64(size), deleteTimeout) {
		return errDeletesTooFast
	}
	return nil
}
