package balance

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/longshore-db/longshore/internal/base/units"
	"github.com/longshore-db/longshore/internal/coordinator/health"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/storage/space"
)

// ZoneAbsenceTimeout is how long a whole zone that is away keeps its replicas of shards that serve. A zone
// nearly always returns with its disks, and replacing it would copy a third of all data onto the others.
const ZoneAbsenceTimeout = time.Hour

// awaitZones notes the zones whose absent nodes keep their replicas for now. Nodes return one by
// one, so the wait goes on after an outage has ended, for as long as it lasted but at most AbsenceTimeout.
func (b *Balancer) awaitZones(v *health.View) {
	for zone, length := range v.ZoneOutages() {
		if length < ZoneAbsenceTimeout {
			b.awaitedZones[zone] = v.Now.Add(min(length, AbsenceTimeout))
		}
	}
	maps.DeleteFunc(b.awaitedZones, func(_ string, until time.Time) bool { return v.Now.After(until) })
}

// awaited reports whether an absent node keeps its replicas of published shards, however long it has been away.
func (b *Balancer) awaited(v *health.View, n *pb.NodeRecord) bool {
	_, awaited := b.awaitedZones[n.Zone]
	return awaited || v.Maintenance(n.Name) > 0
}

// keptForZone reports whether a replica of an unpublished shard is waited for because its whole zone is away, or has just returned.
func (b *Balancer) keptForZone(v *health.View, s *pb.Shard, replica *pb.Replica, p grace) bool {
	_, awaited := b.awaitedZones[v.Node(replica.Node).Zone]
	return awaited && v.Away(replica.Node) <= p.forZone(v, s, replica.Node) && !v.Unrecoverable(s, replica) && v.Node(replica.Node).State == pb.NodeRecord_ACTIVE
}

// stoppedByZone reports whether an unpublished shard does not serve, and may do so again when a zone returns. Repair would start it afresh.
func (b *Balancer) stoppedByZone(v *health.View, s *pb.Shard, p grace) bool {
	return s.State == pb.Shard_SEALED && !s.Published && !v.Availability(s).Serves() &&
		slices.ContainsFunc(s.Members(), func(r *pb.Replica) bool { return b.keptForZone(v, s, r, p) })
}

// awaitsNodes reports whether nodes are away that may soon return. A zone then looks smaller than
// it is, so no replica that works is doubled up for lack of a place in it.
func (r *Round) awaitsNodes() bool {
	v := r.View
	mayReturn := func(node string) bool {
		return v.Away(node) <= AbsenceTimeout && !v.NodeVerdict(node).Is(health.NodeFailing) || v.Maintenance(node) > 0
	}
	return slices.ContainsFunc(v.Absent(), mayReturn) ||
		slices.ContainsFunc(slices.Collect(maps.Values(v.ZoneOutages())), func(length time.Duration) bool { return length < ZoneAbsenceTimeout })
}

// mayWaitForZone reports whether a replica that must move should wait for absent nodes rather than be doubled
// up. A draining node's replica can: it works, or its node has been away too briefly to be replaced otherwise.
// Any replica waits for a new leader to hear from the nodes.
func (r *Round) mayWaitForZone(s *pb.Shard, from *pb.Replica) bool {
	v := r.View
	draining := v.Node(from.Node).State == pb.NodeRecord_DRAINING
	briefly := draining && s.Published && !v.Unrecoverable(s, from) && !from.Abandoned && v.Away(from.Node) <= AbsenceTimeout
	return !v.Informed() || (v.Sound(s, from) || briefly) && r.awaitsNodes()
}

// NodesWithoutRoom returns the nodes that a job waits for, and whose replicas no disk has room for.
func NodesWithoutRoom(v *health.View, job *pb.JobRecord) map[string]bool {
	nodes := map[string]bool{}
	for id, node := range v.Unplaced {
		if s := v.Shard(id); s != nil && Owns(job, s) && (s.State == pb.Shard_LOADING || v.Availability(s) != health.Complete) {
			nodes[node] = true
		}
	}
	return nodes
}

// Obstacle says why a job that has nothing else to do cannot end until nodes return or disks have more room,
// and what an operator can do. It is empty if neither is so.
func Obstacle(v *health.View, job *pb.JobRecord) string {
	if nodes := NodesWithoutRoom(v, job); len(nodes) > 0 {
		reason := fmt.Sprintf("no disk has room below %d%% for replicas that were to be on %s; bring absent nodes back, free space or add nodes",
			health.DiskLimit(job), units.Some(slices.Sorted(maps.Keys(nodes))))
		if health.DiskLimit(job) != space.Emergency {
			reason += fmt.Sprintf(", or repeat the restore with --emergency to allow %d%%", space.Emergency)
		}
		return reason
	}
	if v.Flow(job.Number).Loading > 0 {
		return ""
	}
	outages := v.ZoneOutages()
	for _, node := range v.Absent() {
		zone := v.Node(node).Zone
		length, out := outages[zone]
		switch left := v.Maintenance(node); {
		case left > 0 && holdsPartOf(v, node, job):
			return fmt.Sprintf("%s is away for maintenance, and tables serve without it; the job goes on when it returns, or in %s when its replicas are replaced "+
				"(to replace them now, run `longshore node maintain %[1]s --end`)", node, left.Round(time.Second))
		case out && length < ZoneAbsenceTimeout && holdsPartOf(v, node, job):
			return fmt.Sprintf("zone %s is away, and tables serve without it; the job goes on when it returns, or in %s when its replicas are replaced "+
				"(if it will not return, run `longshore node remove` for its nodes)", zone, (ZoneAbsenceTimeout - length).Round(time.Minute))
		}
	}
	return ""
}

// holdsPartOf reports whether a node has a replica of one of a job's published shards.
func holdsPartOf(v *health.View, node string, job *pb.JobRecord) bool {
	for id := range v.Holding(node).Shards {
		if s := v.Shard(id); s.Published && Owns(job, s) {
			return true
		}
	}
	return false
}
