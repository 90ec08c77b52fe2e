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
	if waiting := report.Unresponsive || n.WritesStuck; waiting {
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

// present reports whether the node is live and can do its work.
func (n *Status) present() bool { return n.Live && !n.stuck() }

// DiskTrouble returns what a live node says is wrong with its disk, or pb.DiskReport_OK.
func (v *View) DiskTrouble(node string) pb.DiskReport_State {
	if n := v.Status(node); n.Live {
		return n.diskState
	}
	return pb.DiskReport_OK
}

// DiskNote says in words what is wrong with a live node's disk; empty if nothing.
func (v *View) DiskNote(node string) string {
	switch v.DiskTrouble(node) {
	case pb.DiskReport_FULL:
		return fmt.Sprintf("the disk of %s is full (%d%%)", node, v.Status(node).Disk.Percent())
	case pb.DiskReport_FROZEN:
		return fmt.Sprintf("the disk of %s is frozen", node)
	case pb.DiskReport_READ_ONLY:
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
