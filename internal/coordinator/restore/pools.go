package restore

import (
	"maps"
	"slices"

	"github.com/longshore-db/longshore/internal/coordinator/catalog"
	"github.com/longshore-db/longshore/internal/coordinator/health"
	"github.com/longshore-db/longshore/internal/coordinator/schedule"
	"github.com/longshore-db/longshore/internal/pb"
)

// pools groups the nodes that can take each other's replicas. With as many zones as replicas, work stays in its zone.
func pools[Node any](job *pb.JobRecord, nodes []Node, zone func(Node) string) (groups [][]Node) {
	zones := map[string][]Node{}
	for _, n := range nodes {
		zones[zone(n)] = append(zones[zone(n)], n)
	}
	if len(zones) != catalog.CopiesOf(job) {
		return [][]Node{nodes}
	}
	for _, name := range slices.Sorted(maps.Keys(zones)) {
		groups = append(groups, zones[name])
	}
	return groups
}

// orphaned returns by zone about how many bytes of a job other nodes must get if the absent ones stay away, loaded or not.
func orphaned(v *health.View, job *pb.JobRecord) map[string]float64 {
	var all int64
	for _, n := range v.Nodes() {
		all += v.Holding(n.Name).Bytes
	}
	share := min(1, float64(catalog.CopiesOf(job))*float64(job.Bytes)/float64(max(1, all)))
	bytes := map[string]float64{}
	for _, node := range v.Absent() {
		bytes[v.Node(node).Zone] += max(float64(v.Status(node).Left[job.Number]), share*float64(v.Holding(node).Bytes))
	}
	return bytes
}

// zoneShare is the bytes that one zone has left, and the sum of its nodes' speeds.
type zoneShare struct{ bytes, speed float64 }

// seconds returns how long the zone would take with so many bytes more.
func (p *zoneShare) seconds(more float64) float64 { return (p.bytes + more) / p.speed }

// gains reports whether another zone would still end sooner by the share lag if it took so many bytes from this one.
func (p *zoneShare) gains(to *zoneShare, size, lag float64) bool {
	return to != nil && (1+lag)*to.seconds(size)+schedule.Delay < p.seconds(-size)
}
