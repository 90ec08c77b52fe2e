package replication

import (
	"context"
	"math"
	"slices"
	"time"
)

// This file keeps the logs from filling a disk. They take room in two ways that nothing else bounds:
//
//   - Each group keeps log for its absent members. Once all logs together pass their share of the disk,
//     the longest are cut, and those members need a snapshot instead.
//   - Deleting an entry writes only a few bytes, and the database compacts only when much has been written.
//     So the host compacts the logs once enough of them is dead.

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
	if !h.enter() {
		return
	}
	defer h.running.Done()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(h.ctx, cancel)()
	for ctx.Err() == nil {
		if err := h.limitLogs(ctx, diskSize()); err != nil && ctx.Err() == nil {
			h.config.Log.Warn("cannot free the space of old log entries yet", "error", err)
		}
		select {
		case <-h.checkpoints.ended: // fast writes fill a small disk within seconds
		case <-time.After(h.span(checkpointBeats)):
		case <-ctx.Done():
		}
	}
}

func (h *Host) limitLogs(ctx context.Context, disk int64) error {
	share := disk / diskPerKeptByte
	h.checkpoints.share.Store(share)
	start, end := []byte{keyPrefix}, []byte{keyPrefix + 1}
	stored, err := h.config.DB.EstimateDiskUsage(start, end)
	if err != nil || disk == 0 || int64(stored) <= disk/diskPerDeadByte {
		return err
	}
	groups := h.replicas()
	sizes, live := make([]int64, len(groups)), int64(0)
	for i, g := range groups {
		g.mu.Lock()
		sizes[i] = g.summary.entryBytes
		live += g.summary.entryBytes + g.summary.recordBytes
		g.mu.Unlock()
	}
	longest := fairLimit(sizes, share)
	for i, g := range groups {
		if sizes[i] > longest {
			g.post(func() { g.replica.trim(0, longest, share) })
		}
	}
	if dead := int64(stored) - live; dead <= max(disk/diskPerDeadByte, live/2) {
		return nil
	}
	return h.config.DB.Compact(ctx, start, end, false)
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
