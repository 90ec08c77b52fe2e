package health

import (
	"slices"

	"github.com/longshore-db/longshore/internal/pb"
)

// Heard reports whether this leader knows how a sealed shard stands: each of its members on a node that is present
// and not failing has reported, and it has a leader or cannot have one. A node connects before it reports,
// so a view can be Informed while it has heard of few shards.
func (v *View) Heard(s *pb.Shard) bool {
	silent := func(r *pb.Replica) bool {
		return v.Status(r.Node).present() && !v.Status(r.Node).failing() && !v.DiskGone(r) && v.lastReport(s, r) == nil
	}
	if leader, _ := v.Leader(s); leader == nil {
		return v.Availability(s).Unavailable() && !slices.ContainsFunc(s.Replicas, silent)
	}
	return !slices.ContainsFunc(s.Replicas, silent)
}
