package replication

import (
	"cmp"
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/longshore-db/longshore/internal/base/parallel"
)

// This file keeps the logs from filling a disk. They take room in two ways that nothing else bounds:
//
//   - Each group keeps log for its absent members. Once all logs together pass their share of the disk,
//     the longest are cut, and those members need a snapshot instead.
//   - Deleting an entry writes only a few bytes, and the database compacts only when much has been written.
//     So the host compacts the logs once enough of them is dead. Commands that grow wait if they outrun that.

const (
	// diskPerKeptByte sets the logs' share. A compaction copies them, and that must fit in what a full disk keeps free.
	diskPerKeptByte = 32
	// diskPerDeadByte sets how much of the disk deleted entries may always take.
	diskPerDeadByte = 100
	// recordOverhead is more than a replica stores besides its entries and its State.
	recordOverhead = 1 << 10
)

// LimitLogs keeps the logs to a small share of their disk, whose size in bytes it asks of diskSize, which returns 0 if it
// does not know. It returns when ctx ends or the host closes.
func (h *Host) LimitLogs(ctx context.Context, diskSize func() int64) {
	h.limitLogs(ctx, diskSize, h.compactLogs)
}

// limitLogs trims and compacts in separate loops. The database runs its own compactions before one that is asked for,
// so compact may wait for as long as fast writes last, which is when trimming matters most.
func (h *Host) limitLogs(ctx context.Context, diskSize func() int64, compact func(ctx context.Context, disk int64) error) {
	if !h.enter() {
		return
	}
	defer h.running.Done()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(h.ctx, cancel)()
	trimmed := parallel.NewSignal()
	var compactor sync.WaitGroup
	defer compactor.Wait()
	compactor.Go(func() {
		for {
			select {
			case <-trimmed:
			case <-ctx.Done():
				return
			}
			appended := h.uncompacted.Load()
			if err := compact(ctx, diskSize()); err != nil && ctx.Err() == nil {
				h.config.Log.Warn("cannot free the space of old log entries yet", "error", err)
			}
			h.uncompacted.Add(-appended)
		}
	})
	for lastDisk := int64(-1); ctx.Err() == nil; {
		// Trimming looks at every replica, which an idle host must not.
		if disk := diskSize(); h.logsChanged.Swap(false) || disk != lastDisk {
			lastDisk = disk
			h.trimLogs(disk)
		}
		trimmed.Send()
		select {
		case <-h.checkpoints.ended: // fast writes fill a small disk within seconds
			h.logsChanged.Store(true)
		case <-time.After(h.span(checkpointBeats)):
		case <-ctx.Done():
		}
	}
}

// awaitsCompaction reports whether the logs have grown by twice their share, or by the disk's room, since the last
// compaction that has ended began. A look that finds none to be needed counts as one. If so, it hurries the next.
func (h *Host) awaitsCompaction() bool {
	share := h.checkpoints.share.Load()
	if share == 0 || h.uncompacted.Load() <= min(2*share, h.room()) {
		return false
	}
	h.checkpoints.wake.Send()
	h.checkpoints.hurry.Send()
	return true
}

// trimLogs has the longest logs cut, if all together pass their share of the disk.
func (h *Host) trimLogs(disk int64) {
	share := disk / diskPerKeptByte
	h.checkpoints.share.Store(share)
	groups := h.replicas()
	if limitWholeLogs(groups, cmp.Or(share/2, allWholeLogs)); disk == 0 {
		return
	}
	sizes, _ := logSizes(groups)
	share = min(share, 2*h.room())
	longest := fairLimit(sizes, share)
	for i, g := range groups {
		if sizes[i] > longest {
			g.post(func() { g.replica.trim(0, longest, share, share) })
		}
	}
}

// compactLogs compacts the logs if enough of them is dead.
func (h *Host) compactLogs(ctx context.Context, disk int64) error {
	start, end := []byte{keyPrefix}, []byte{keyPrefix + 1}
	stored, err := h.config.DB.EstimateDiskUsage(start, end)
	if err != nil || disk == 0 || int64(stored) <= disk/diskPerDeadByte {
		return err
	}
	_, live := logSizes(h.replicas())
	if dead := int64(stored) - live; dead <= max(disk/diskPerDeadByte, live/2) {
		return nil
	}
	return h.config.DB.Compact(ctx, start, end, false)
}

// logSizes returns the bytes of each group's entries, and of all that the groups store.
func logSizes(groups []*Group) (entries []int64, total int64) {
	entries = make([]int64, len(groups))
	for i, g := range groups {
		g.mu.Lock()
		entries[i] = g.summary.entryBytes
		total += g.summary.entryBytes + g.summary.recordBytes
		g.mu.Unlock()
	}
	return entries, total
}

// fairLimit returns the largest size to which the longest of sizes can be cut for all of them to fit in total.
func fairLimit(sizes []int64, total int64) int64 {
	for i, size := range slices.Sorted(slices.Values(sizes)) {
		if part := total / int64(len(sizes)-i); size > part {
			return part
		}
		total -= size
	}
	return math.MaxInt64
}
