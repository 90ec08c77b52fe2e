package raftgroup

import (
	"fmt"

	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/storage/engine"
	"github.com/longshore-db/longshore/internal/storage/space"
)

// The leader writes more than the log: it also keeps each job's file list on its disk. So it must
// give up leading when that disk fails, even if the log is idle and shows nothing wrong.

// usage measures the disk. One that cannot be measured is not full.
func (q *Quorum) usage() space.Usage {
	usage, err := q.disk.Usage()
	if err != nil {
		q.log.Debug("cannot read the disk's free space", "error", err)
	}
	return usage
}

// diskTrouble completes "its disk is ...", or returns "" if nothing is wrong. The limits are those
// at which a node's disk needs an operator.
func (q *Quorum) diskTrouble() string {
	switch usage, state := q.usage(), q.disk.State(); {
	case state.Failed():
		return state.String()
	case usage.Above(space.Shed):
		return fmt.Sprintf("%d%% full", usage.Percent())
	case q.host.WritesStuck():
		return "keeping a write waiting"
	default:
		return ""
	}
}

// refusesFiles implements replication.Config.Full. It makes a leader with a full or read-only disk hand over, if the
// other two are healthy.
func (q *Quorum) refusesFiles() bool {
	return q.disk.State() == engine.DiskReadOnly || q.usage().Above(space.Writes)
}

// testUnresponsiveDisk has the replication host write to the log whenever the disk seems to hang.
// The host gives up leading if that write hangs too, and tolerates a disk that is only slow.
func (q *Quorum) testUnresponsiveDisk() {
	for parallel.Sleep(q.ctx, beat) {
		if q.disk.State().Silent() {
			q.host.TestDisk()
		}
	}
}
