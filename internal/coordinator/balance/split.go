package balance

import (
	"cmp"
	"fmt"

	"github.com/longshore-db/longshore/internal/coordinator/catalog"
	"github.com/longshore-db/longshore/internal/coordinator/health"
	"github.com/longshore-db/longshore/internal/pb"
)

// awaitedSplit returns a shard whose split a job must wait for, or nil. It need not wait once its shards hold
// far more than it brought: those splits are the work of clients, who may never stop.
func (c *census) awaitedSplit(job *pb.JobRecord) (due *entry) {
	due = find(c.in(health.IsSplitDue), func(e *entry) bool { return Owns(job, e.Shard) })
	if due == nil {
		return nil
	}
	var held, shared int64
	for e := range c.from(catalog.JobSpan(job).Start) {
		if Owns(job, e.Shard) {
			held += e.stored
			shared = max(shared, 2*e.SplitSize) // merges may have added a neighbour at each end
		}
	}
	if held > 2*(job.Bytes+shared) {
		return nil
	}
	return due
}

// splitting says which split a job must wait for, and how far it has come; empty if there is none.
func (c *census) splitting(job *pb.JobRecord) string {
	e := c.awaitedSplit(job)
	if e == nil {
		return ""
	}
	stage := c.View.Note(e.Shard)
	if leader, report := c.View.Leader(e.Shard); stage == "" && report.GetSizes().GetMiddle() == nil {
		stage = leader.GetNode() + " is measuring it"
	}
	return fmt.Sprintf("splitting large shards (shard %d: %s)", e.Id, cmp.Or(stage, "about to split"))
}
