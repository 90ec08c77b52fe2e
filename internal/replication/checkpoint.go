package replication

import (
	"cmp"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/longshore-db/longshore/internal/base/parallel"
)

const (
	// A checkpoint follows the first applied command by this many beats, or this many bytes, or the logs' share of a small disk.
	// The bytes are few, so that most entries are deleted while they are still in the log database's memtable.
	checkpointBeats = 10
	checkpointBytes = 4 << 20

	// keptLog is how much log is kept for a member that is away, and keptLogCatchingUp
	// for one that is catching up. Beyond that the member needs a snapshot. LimitLogs may keep less.
	keptLog           = 16 << 20
	keptLogCatchingUp = 256 << 20
	// A log that all members have is trimmed with no further write if it has idleLog bytes.
	idleLog = 256 << 10
)

// checkpoints gathers the replicas whose applied index is not recorded, so that one
// SyncData serves them all.
type checkpoints struct {
	wake, hurry, ended parallel.Signal
	bytes              atomic.Int64
	share              atomic.Int64 // what LimitLogs allows all logs, or 0

	mu      sync.Mutex
	waiting []*Group
}

// note is called by a replica that has applied a command.
func (c *checkpoints) note(r *replica, size int64) {
	if c.bytes.Add(size+itemOverhead) > min(cmp.Or(c.share.Load(), checkpointBytes), checkpointBytes) {
		c.hurry.Send()
	}
	if !r.unrecorded {
		r.unrecorded = true
		c.add(r.g)
	}
}

func (c *checkpoints) add(groups ...*Group) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.waiting = append(c.waiting, groups...)
	c.wake.Send()
}

func (c *checkpoints) take() []*Group {
	c.mu.Lock()
	defer c.mu.Unlock()
	groups := c.waiting
	c.waiting = nil
	c.bytes.Store(0)
	return groups
}

func (h *Host) checkpointLoop() {
	for {
		select {
		case <-h.checkpoints.wake:
		case <-h.ctx.Done():
			return
		}
		select {
		case <-time.After(h.span(checkpointBeats)):
		case <-h.checkpoints.hurry:
		case <-h.ctx.Done():
			return
		}
		h.checkpoint(h.checkpoints.take())
		h.checkpoints.ended.Send()
	}
}

// checkpoint records how far each group's data had been written before it synced them.
func (h *Host) checkpoint(groups []*Group) {
	if len(groups) == 0 {
		return
	}
	applied := make([]uint64, len(groups))
	for i, g := range groups {
		applied[i] = g.Status().Written()
	}
	if err := h.config.SyncData(); err != nil {
		h.config.Log.Error("cannot sync applied data, so Raft logs will grow", "error", err)
		h.checkpoints.add(groups...)
		return
	}
	for i, g := range groups {
		g.postQuietly(func() { g.replica.recordDurable(applied[i]) })
	}
}

// recordDurable notes that the data is durable up to index, and trims the log. Losing
// this write only means applying more again.
func (r *replica) recordDurable(index uint64) {
	if !r.active() {
		return
	}
	behind := index < r.log.applied
	if m, ok := r.machine.(Checkpointer); ok {
		index = min(r.log.applied, m.Durable())
	}
	wasLong, base := r.log.bytes >= idleLog, r.log.record.BaseIndex
	r.trim(index, r.host.keptLog, keptLogCatchingUp, keptLogCopying)
	if wasLong && r.log.record.BaseIndex > base && r.leadership != nil {
		r.leadership.heartbeat = true // no write may follow to tell the followers that they can trim theirs
	}
	// What is kept only for a member that is catching up must go once that has caught up or stopped, even if no write follows.
	keptExtra := r.log.record.BaseIndex < min(r.log.record.Applied, r.log.overflow(keptLog))
	if r.unrecorded = behind || keptExtra; r.unrecorded {
		r.host.checkpoints.add(r.g)
	}
}

// setMatchedByAll asks for a checkpoint if that lets a long log be trimmed. A new leader begins by knowing less, which undoes nothing.
func (r *replica) setMatchedByAll(index uint64) {
	if index > r.matchedByAll && r.log.bytes >= idleLog && !r.unrecorded && r.log.record.Applied > r.log.record.BaseIndex {
		r.host.checkpoints.note(r, 0)
	}
	r.matchedByAll = max(r.matchedByAll, index)
}

// trim records that the data is durable up to at least index. Of the entries that are durable and that
// some member lacks, it keeps limit bytes, or catchingUp bytes if that member is live, or copying bytes if it is being filled.
func (r *replica) trim(index uint64, limit, catchingUp, copying int64) {
	if !r.active() {
		return
	}
	record := r.log.record
	durable := max(record.Applied, r.log.recordable(index))
	if r.neededByLiveMembers() < durable {
		limit = catchingUp
	}
	base := min(durable, max(r.matchedByAll, record.BaseIndex, min(r.log.overflow(limit), r.spareUpTo(), r.neededByCopies(copying))))
	if durable == record.Applied && base == record.BaseIndex {
		return
	}
	r.log.setApplied(durable)
	r.write(pebble.NoSync, func(b *pebble.Batch) {
		r.log.truncate(b, base)
		r.log.putRecord(b)
	})
}
