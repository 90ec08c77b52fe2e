package health

import (
	"fmt"
	"slices"
	"time"

	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/storage/space"
)

// takeDisk records a node's report on its disk.
func (v *View) takeDisk(node string, report *pb.DiskReport) {
	if report == nil {
		return
	}
	n := v.Status(node)
	was := n.stuck()
	if !was && !n.writeWaiting() {
		n.stuckSince = v.Now // at the earliest
	}
	n.Disk, n.diskState = space.Usage{Total: report.Total, Used: report.Used}, report.State
	n.account.syncDelay = time.Duration(report.SyncDelayMs) * time.Millisecond
	if waiting := report.Unresponsive || n.writeStuck; waiting {
		n.account.queues[orderWrite].count = 1
	} else if n.writeWaiting() {
		n.account.queues[orderWrite].count = 0
		n.account.close(order{kind: orderWrite}, true, v.Now)
	}
	if n.stuck() != was {
		v.touchAll(node)
	}
}

// writeWaiting reports whether the node's disk has stopped answering, if only for a moment so far.
func (n *Status) writeWaiting() bool { return n.account.queues[orderWrite].count > 0 }

// stuck reports whether the node's disk takes no writes at all. Such a node counts as away,
// although it keeps its session.
func (n *Status) stuck() bool {
	return n.diskState == pb.DiskReport_FROZEN || n.diskState == pb.DiskReport_READ_ONLY
}

// present reports whether the node is in none of the conditions of nodeAway. Each read of a report asks, so it works out no verdict.
func (n *Status) present() bool { return n.Live && !n.stuck() }

// diskNote says in words why a node is not fit ToStorePuts, or is empty.
func (v *View) diskNote(node string) string {
	switch verdict := v.NodeVerdict(node); {
	case verdict.Is(NodeDiskFull):
		return fmt.Sprintf("the disk of %s is full (%d%%)", node, v.Status(node).Disk.Percent())
	case verdict.Is(NodeDiskFrozen):
		return fmt.Sprintf("the disk of %s is frozen", node)
	case verdict.Is(NodeDiskReadOnly):
		return fmt.Sprintf("the disk of %s is read-only", node)
	default:
		return ""
	}
}

// LacksRoomForOrders reports whether a shard could commit an order only with a disk that has next to nothing free.
func (v *View) LacksRoomForOrders(s *pb.Shard) bool {
	able, spent := 0, false
	for _, r := range s.Members() {
		if n := v.Status(r.Node); n.Live && n.Disk.Free() < n.Disk.OrderRoom() {
			spent = true
		} else if v.Away(r.Node) <= 0 && !v.Unrecoverable(s, r) {
			able++
		}
	}
	return spent && !v.decides(s, able)
}

// Arriving returns the bytes that a node has been given and has yet to write: what is left of
// the replicas that it loads, and the whole of those that are being copied to it.
func (v *View) Arriving(node string) int64 {
	bytes, disk := int64(0), v.Node(node).Disk
	for job, left := range v.Status(node).Left {
		if !v.Job(job).GetRequest().GetVerifyOnly() { // which frees each shard's space as it goes
			bytes += left
		}
	}
	for id := range v.Holding(node).Moving {
		s := v.Shard(id)
		if r := s.ReplicaOn(node, disk); v.Unfilled(s, r) && !r.Late {
			stored, _ := v.Sizes(s)
			bytes += stored
		}
	}
	return bytes
}

// Unfilled reports whether r was added to a sealed shard, is still wanted, and has not yet been
// filled from another replica.
func (v *View) Unfilled(s *pb.Shard, r *pb.Replica) bool {
	if !r.GetJoiner() || v.Unrecoverable(s, r) || slices.Contains(s.Leaving, r) {
		return false
	}
	report := v.Report(s, r)
	return report == nil || report.State == pb.ReplicaReport_JOINING
}

// DiskLimit returns how full the replicas of a job, which may be nil, can make a disk.
func DiskLimit(job *pb.JobRecord) space.Limit {
	return space.ForJob(job.GetState() == pb.JobRecord_RUNNING && job.GetRequest().GetEmergency())
}
