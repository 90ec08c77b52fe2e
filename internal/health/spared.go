package health

import (
	"github.com/longshore-db/longshore/internal/catalog"
	"github.com/longshore-db/longshore/internal/pb"
)

// Spares reports whether a shard that does not serve can do without the disk of a member that is away, because
// all its other members are present with readable copies. They may be waiting to hear from that one.
func (v *View) Spares(s *pb.Shard) bool {
	copies, lacking := 0, 0
	for _, r := range s.Members() {
		switch report := v.Report(s, r); {
		case r.Joiner && report.GetState() == pb.ReplicaReport_JOINING: // it has nothing to lose yet
		case report.GetCoversSpan() && report.Unreadable == "" && !v.Ruined(s, r):
			copies++
		default:
			lacking++
		}
	}
	return copies > catalog.Copies/2 && lacking <= 1
}
