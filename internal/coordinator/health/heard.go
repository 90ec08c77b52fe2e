package health

import (
	"slices"
	"time"

	"github.com/longshore-db/longshore/internal/pb"
)

// Heard reports whether this leader knows how a sealed shard stands: each of its members on a node that is present
// and not failing has reported, and it has a leader or cannot have one. A node connects before it reports,
// so a view can be Informed while it has heard of few shards.
func (v *View) Heard(s *pb.Shard) bool {
	silent := func(r *pb.Replica) bool { return v.silent(s, r) }
	if leader, _ := v.Leader(s); leader == nil {
		return v.Availability(s).Unavailable() && !slices.ContainsFunc(s.Replicas, silent)
	}
	return !slices.ContainsFunc(s.Replicas, silent)
}

func (v *View) silent(s *pb.Shard, r *pb.Replica) bool {
	return v.Status(r.Node).present() && !v.Status(r.Node).failing() && !v.DiskGone(r) && v.lastReport(s, r) == nil
}

// hearingTime is how long a session's first reports may take. A new leader needs about 20 s for a million shards.
const hearingTime = time.Minute

// awaitsReport reports whether a member of s has yet to report in a session that has just begun.
func (v *View) awaitsReport(s *pb.Shard) bool {
	return slices.ContainsFunc(s.Replicas, func(r *pb.Replica) bool {
		return v.silent(s, r) && v.Now.Sub(v.Status(r.Node).connected) < hearingTime
	})
}
