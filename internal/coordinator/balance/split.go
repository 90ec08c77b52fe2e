package balance

import (
	"cmp"
	"fmt"

	"github.com/longshore-db/longshore/internal/coordinator/health"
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

// awaitedSplit returns a shard whose split a job must wait for, or nil. It need not wait once its shards hold
// far more than it brought: those splits are the work of clients, who may never stop.
func (c *census) awaitedSplit(job *pb.JobRecord) (due *entry) {
	var held, shared int64
	for _, e := range c.entries {
		if Owns(job, e.Shard) {
			if due == nil && e.splitDue {
				due = e
			}
			held += e.stored
			shared = max(shared, 2*e.SplitSize) // merges may have added a neighbour at each end
		}
	}
	if held > 2*(job.Bytes+shared) {
		return nil
	}
	return due
}

// splitting says which split some job must wait for, and how far it has come; empty if there is none.
func (c *census) splitting(settling []*pb.JobRecord) string {
	if !c.splitsDue {
		return ""
	}
	for _, job := range settling {
		e := c.awaitedSplit(job)
		if e == nil {
			continue
		}
		stage := c.View.Note(e.Shard)
		if leader, report := c.View.Leader(e.Shard); stage == "" && report.GetSizes().GetMiddle() == nil {
			stage = leader.GetNode() + " is measuring it"
		}
		return fmt.Sprintf("splitting large shards (shard %d: %s)", e.Id, cmp.Or(stage, "about to split"))
	}
	return ""
}
