package catalog

import (
	"slices"

	"github.com/longshore-db/longshore/internal/pb"
)

// A Baseline is what a standing backup needs in order to tell what has changed since one of its cuts.
//
// It follows from the job's commands, so every coordinator that has applied them has it. It is not stored, and
// no command's outcome depends on it. A catalog that was loaded since has none, and its next cut has every shard.
type Baseline struct {
	job uint64
	Cut uint64
	// Layout is from when the attempt began, and Changed has all changes since. Reading those needs the catalog's lock.
	Layout  *Catalog
	Changed *Changes
	// Positions, by node, are set once the cut is taken, and Point once it is stored.
	Positions map[string]*pb.NodePosition
	Point     string
}

// Baselines returns those of a standing backup's newest point and of its latest attempt at another. Either may be nil.
func (c *Catalog) Baselines(job uint64) (point, attempt *Baseline) {
	for _, b := range c.baselines {
		if b.job == job && b.Point != "" {
			point = b
		} else if b.job == job {
			attempt = b
		}
	}
	return point, attempt
}

// stepBaselines follows a step that a standing backup has taken.
func (c *Catalog) stepBaselines(job *pb.JobRecord, cmd *pb.StepBackup) {
	point, attempt := c.Baselines(job.Number)
	switch step := cmd.Step.(type) {
	case *pb.StepBackup_Begin:
		changed := &Changes{Shards: map[uint64]ShardChange{}, Tables: map[uint64]struct{}{}}
		c.setBaselines(job.Number, point, &Baseline{job: job.Number, Cut: step.Begin, Layout: c.Layout(), Changed: changed})
	case *pb.StepBackup_Taken_:
		if attempt != nil {
			attempt.Positions = step.Taken.Positions
		}
	case *pb.StepBackup_NextFolder:
		if c.setBaselines(job.Number, attempt); attempt != nil {
			attempt.Point = job.Point
		}
	case *pb.StepBackup_Fail: // the next point compares and checks everything
		c.setBaselines(job.Number)
	}
}

// setBaselines replaces a job's baselines with those that are not nil.
func (c *Catalog) setBaselines(job uint64, kept ...*Baseline) {
	c.baselines = slices.DeleteFunc(c.baselines, func(b *Baseline) bool { return b.job == job })
	c.baselines = append(c.baselines, slices.DeleteFunc(kept, func(b *Baseline) bool { return b == nil })...)
}
