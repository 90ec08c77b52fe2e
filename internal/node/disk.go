package node

import (
	"slices"
	"time"

	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/storage/engine"
	"github.com/longshore-db/longshore/internal/storage/space"
)

func (n *node) usage() space.Usage { return n.measureDisk(n.engine.Usage) }

// measureDisk returns what how finds. A disk that cannot be measured has no room for loads, and is not full.
func (n *node) measureDisk(how func() (space.Usage, error)) space.Usage {
	usage, err := how()
	if err != nil {
		n.log.Debug("cannot read the disk's free space", "error", err)
	}
	return usage
}

func (n *node) diskReport(usage space.Usage) *pb.DiskReport {
	state := n.engine.State()
	report := &pb.DiskReport{Total: usage.Total, Used: usage.Used, Unresponsive: state.Silent(), SyncDelayMs: n.engine.SyncDelay().Milliseconds()}
	switch {
	case state == engine.DiskFrozen:
		report.State = pb.DiskReport_FROZEN
	case state == engine.DiskReadOnly:
		report.State = pb.DiskReport_READ_ONLY
	case usage.Above(space.Writes):
		report.State = pb.DiskReport_FULL
	}
	return report
}

// snapshotLimit returns how full a snapshot for r may make the disk. One that brings a lagging
// replica up to date, or replaces a damaged one on the same disk, takes no more room than was used before.
func (r *replica) snapshotLimit() space.Limit {
	r.n.mu.RLock()
	record := r.n.orders.records[r.shard]
	r.n.mu.RUnlock()
	inPlace := slices.ContainsFunc(record.GetLeaving(), func(old *pb.Replica) bool { return old.Id != r.id && old.Disk == r.n.engine.DiskID() })
	if r.state.Load() != nil || inPlace || r.status().Dataless {
		return space.Writes
	}
	return r.n.loader.DiskLimit(record.GetJob())
}

// full implements replication.Config.Full.
func (n *node) full() bool { return n.usage().Above(space.Writes) }

// takesNoWrites implements replication.Config.Frozen. The coordinator counts a frozen or read-only disk as away.
// A leader with no room for an order writes nothing that would stall, and must make way for a member that may have room.
func (n *node) takesNoWrites() bool {
	const timeToElect = 10 * time.Second
	lacked := n.lackedRoom.Load()
	return n.engine.State().Failed() || lacked != nil && time.Since(*lacked) < timeToElect
}
