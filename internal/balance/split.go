package balance

import (
	"github.com/longshore-db/longshore/internal/health"
	"github.com/longshore-db/longshore/internal/pb"
)

// splitDue reports whether s is being split, or may be once its leader has measured it.
// One that is too large but has no fair middle is not due.
func splitDue(v *health.View, s *pb.Shard) bool {
	_, report := v.Leader(s)
	stored, _ := v.Sizes(s)
	sizes := report.GetSizes()
	return s.Split != nil || s.Halve && !sizes.GetIndivisible() || !s.KeepSmall && (report.GetMeasuring() || stored > s.SplitSize && (sizes == nil || sizes.Middle != nil))
}

// splitting reports whether a job must wait for splits. It need not once its shards hold far more than it
// brought: those splits are the work of clients, who may never stop.
func (c *census) splitting(job *pb.JobRecord) bool {
	var due bool
	var held, shared int64
	for _, e := range c.entries {
		if Owns(job, e.Shard) {
			due = due || e.splitDue
			held += e.stored
			shared = max(shared, 2*e.SplitSize) // merges may have added a neighbour at each end
		}
	}
	return due && held <= 2*(job.Bytes+shared)
}
