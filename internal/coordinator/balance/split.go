package balance

import (
	"cmp"
	"fmt"
	"iter"
	"slices"

	"github.com/longshore-db/longshore/internal/coordinator/catalog"
	"github.com/longshore-db/longshore/internal/coordinator/health"
	"github.com/longshore-db/longshore/internal/pb"
)

// A split gives three nodes another replica, and raises the mean by less. So a job neither ends just before one that would put a
// node past the balance bound, nor is followed at once by such a split.

// splitBreach says which member the splits that are under way will put over the balance bound's maximum of replicas, or is empty.
func (c *census) splitBreach() string {
	gains, splits := splitGains(c.View.In(health.IsUnsettled))
	if splits == 0 {
		return ""
	}
	most := Most(c.mean(holding)+meanReplicas(splits, len(c.members)), MaxSkew)
	for _, m := range c.members {
		if after := m.holding + gains[m.Name]; after > most {
			return fmt.Sprintf("%s will hold %d replicas once its shards have split, and the bound is %d", m.Name, after, most)
		}
	}
	return ""
}

// JobEnded has the splits that would break the balance bound wait for a moment. If jobs keep ending, they get half of the time.
func (b *Balancer) JobEnded(v *health.View) {
	if v.Now.After(b.splitsFrom.Add(afterJob)) {
		b.splitsFrom = v.Now.Add(afterJob)
	}
}

// postpones reports whether the split of s has to wait, for a backup's cut or because a job has just ended.
func (b *Balancer) postpones(v *health.View, s *pb.Shard) bool {
	if b.Holding(v) {
		return true
	}
	if !v.Now.Before(b.splitsFrom) {
		return false
	}
	gains, splits := splitGains(v.In(health.IsUnsettled))
	most := Most(meanReplicas(v.ShardCount()+splits+1, len(v.Usable())), MaxSkew)
	return slices.ContainsFunc(s.Replicas, func(r *pb.Replica) bool { return v.Holding(r.Node).Replicas+gains[r.Node] >= most })
}

// splitGains counts those of some shards that are splitting: by the nodes that hold them, and in all.
func splitGains(shards iter.Seq[*pb.Shard]) (gains map[string]int, splits int) {
	gains = map[string]int{}
	for s := range shards {
		if s.Split != nil {
			for _, r := range s.Replicas {
				gains[r.Node]++
			}
			splits++
		}
	}
	return gains, splits
}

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
