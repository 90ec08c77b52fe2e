package balance

import (
	"cmp"
	"fmt"

	"github.com/longshore-db/longshore/internal/coordinator/catalog"
	"github.com/longshore-db/longshore/internal/pb"
)

// outgrown reports whether a job's shards hold far more than it brought. Their splits are then the work of clients, who may never stop.
func (c *census) outgrown(job *pb.JobRecord) bool {
	var held, shared int64
	for e := range c.from(catalog.JobSpan(job).Start) {
		if Owns(job, e.Shard) {
			held += e.stored
			shared = max(shared, 2*e.SplitSize) // merges may have added a neighbour at each end
		}
	}
	return held > 2*(job.Bytes+shared)
}

// splitting says how far the split of one of a job's shards has come. It is empty if the job need not wait for splits.
func (c *census) splitting(job *pb.JobRecord, e *entry) string {
	if c.outgrown(job) {
		return ""
	}
	stage := c.View.Note(e.Shard)
	if leader, report := c.View.Leader(e.Shard); stage == "" && report.GetSizes().GetMiddle() == nil {
		stage = leader.GetNode() + " is measuring it"
	}
	return fmt.Sprintf("splitting large shards (shard %d: %s)", e.Id, cmp.Or(stage, "about to split"))
}
