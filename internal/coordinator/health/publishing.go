package health

import (
	"github.com/longshore-db/longshore/internal/coordinator/catalog"
	"github.com/longshore-db/longshore/internal/pb"
)

// StoredPublishing reports whether most of a published shard's replicas have said that their disks know it to be published.
// One is enough if it is the only voter, as after `recover --shard`.
func (v *View) StoredPublishing(s *pb.Shard) bool {
	stored := 0
	for _, r := range s.Members() {
		report := v.lastReport(s, r)
		if report != nil && !report.Unpublished && (report.State == pb.ReplicaReport_RUNNING || report.State == pb.ReplicaReport_RECOVERING) {
			stored++
		}
	}
	return stored > catalog.Copies/2 || stored > 0 && v.ledAlone(s)
}
