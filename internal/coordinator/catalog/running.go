package catalog

import (
	"cmp"
	"slices"

	"github.com/longshore-db/longshore/internal/pb"
)

// restoreIndex lists the restores that have not ended, oldest first, so that a question about one costs no time in the others.
// Commands change jobs in place, so unplanned and loading are exact only between log entries. Within one, unplanned lacks no job.
type restoreIndex struct {
	all       []*pb.JobRecord
	unplanned []*pb.JobRecord
	loading   []*pb.JobRecord // begun, and neither loaded nor paused by an operator
}

func compareNumbers(a, b *pb.JobRecord) int { return cmp.Compare(a.Number, b.Number) }

func (x *restoreIndex) put(job *pb.JobRecord) {
	if i, found := slices.BinarySearchFunc(x.all, job, compareNumbers); found {
		x.all[i] = job
	} else {
		x.all = slices.Insert(x.all, i, job)
	}
	x.classify()
}

func (x *restoreIndex) delete(job *pb.JobRecord) {
	x.all = slices.DeleteFunc(x.all, func(o *pb.JobRecord) bool { return o.Number == job.Number })
	x.classify()
}

// classify brings unplanned and loading up to date.
func (x *restoreIndex) classify() {
	x.unplanned, x.loading = nil, nil
	for _, job := range x.all {
		if !Planned(job) {
			x.unplanned = append(x.unplanned, job)
		}
		if Begun(job) && !job.Held && !Loaded(job) {
			x.loading = append(x.loading, job)
		}
	}
}

// Running returns the restores that have not ended, oldest first. The caller may change the slice.
func (c *Catalog) Running() []*pb.JobRecord { return slices.Clone(c.restores.all) }

// RunningCount returns the number of restores that have not ended.
func (c *Catalog) RunningCount() int { return len(c.restores.all) }

// LoadingBefore counts the restores older than job that have begun, have tables to load, and are not paused by an operator.
func (c *Catalog) LoadingBefore(job *pb.JobRecord) int {
	count, _ := slices.BinarySearchFunc(c.restores.loading, job, compareNumbers)
	return count
}
