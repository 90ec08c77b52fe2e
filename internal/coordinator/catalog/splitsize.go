package catalog

import (
	"cmp"

	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/plan"
)

// tableSizesVersion is the cluster version from which a shard's split size follows its tables. Before it,
// a merge keeps the larger size of the two shards, and a split gives both halves the same.
const tableSizesVersion = 5

// splitSizeFor returns the size at which a job's shards are split. A nil job stands for created tables.
func splitSizeFor(job *pb.JobRecord) int64 {
	size := cmp.Or(job.GetRequest().GetShardSize(), plan.DefaultShardSize)
	return size + size/2
}

// resetSplitSize gives a shard whose span has changed the split size of its largest table, as restored, but at least the given one.
// It changes nothing if that table's job has been forgotten.
func (c *Catalog) resetSplitSize(s *pb.Shard, least int64) {
	if c.Version() < tableSizesVersion {
		return
	}
	var largest *pb.TableRecord
	for t := range c.TablesIn(s.Span()) {
		if largest == nil || t.StoredBytes > largest.StoredBytes {
			largest = t
		}
	}
	if job := c.jobs[largest.GetJob()]; job != nil || largest.GetJob() == 0 {
		s.SplitSize = max(splitSizeFor(job), least)
	}
}
