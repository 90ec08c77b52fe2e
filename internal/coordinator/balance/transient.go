package balance

import (
	"slices"

	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/coordinator/health"
	"github.com/longshore-db/longshore/internal/pb"
)

// Each small restore brings a small shard, so while they keep arriving the cluster as a whole is never compact or even.
// A job's success promises the bounds only over its own shards and those of finished jobs. So once it has waited for a
// while, it is judged by a census without the transient shards of other jobs. No job that owns one of those succeeds.

// transients returns the transient shards, and those of the settling jobs that may end beside them. Both are empty if either is.
func (c *census) transients(settling []*pb.JobRecord) (shards []uint64, ready []*pb.JobRecord) {
	ready = slices.DeleteFunc(slices.Clone(settling), c.loadedLately)
	if len(ready) == 0 || len(settling) == 1 {
		return nil, nil
	}
	owners, waiting := NewOwners(settling), map[*pb.JobRecord]bool{}
	for _, condition := range []health.Condition{health.IsMergeDue, health.IsUnheard} {
		for e := range c.in(condition) {
			if jobs := owners.Of(e.Shard); c.transient(e, jobs) {
				shards = append(shards, e.Id)
				for _, job := range jobs {
					waiting[job] = true
				}
			}
		}
	}
	if ready = slices.DeleteFunc(ready, func(job *pb.JobRecord) bool { return waiting[job] }); len(ready) == 0 || len(shards) == 0 {
		return nil, nil
	}
	slices.Sort(shards)
	return slices.Compact(shards), ready
}

// transient reports whether a shard that is small or unheard of has tables only of jobs that cannot end yet anyway.
// owners are the settling jobs that own it. The first of a row of small shards is not transient, since the row may never end.
func (c *census) transient(e *entry, owners []*pb.JobRecord) bool {
	overdue := func(job *pb.JobRecord) bool { return !c.loadedLately(job) }
	return len(owners) > 0 && (!e.healthy || c.partner(e, -1) != nil || !slices.ContainsFunc(owners, overdue)) && !c.hasOtherTables(e, owners)
}

// hasOtherTables reports whether a shard has tables outside some jobs' spans. It reorders the jobs.
func (c *census) hasOtherTables(e *entry, jobs []*pb.JobRecord) bool {
	next, last := e.Span().Tables()
	before := func(end uint64) bool { return next < end && c.View.HasTables(keys.TablesSpan(next, end-next)) }
	slices.SortFunc(jobs, compareSpans)
	for _, job := range jobs {
		if before(min(job.FirstTable, last+1)) {
			return true
		}
		next = max(next, job.FirstTable+uint64(job.Tables))
	}
	return before(last + 1)
}

// mergeTransients takes the next step of each merge that a census without the transient shards cannot see. shards is sorted.
func (b *Balancer) mergeTransients(c *census, shards []uint64) {
	transient := func(e *entry) bool {
		_, found := slices.BinarySearch(shards, e.Id)
		return found
	}
	pairs, _ := c.pairSmall()
	pairs = slices.DeleteFunc(pairs, func(p pair) bool { return !transient(p.small) && !transient(p.partner) })
	for i, p := range pairs {
		if !transient(p.small) { // the transient one moves, so that the others stay even
			pairs[i] = pair{small: p.partner, partner: p.small}
		}
	}
	b.join(c, pairs)
}
