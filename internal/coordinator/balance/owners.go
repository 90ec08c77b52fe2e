package balance

import (
	"cmp"
	"slices"
	"sort"

	"github.com/longshore-db/longshore/internal/coordinator/catalog"
	"github.com/longshore-db/longshore/internal/pb"
)

// Owns reports whether s holds any of a job's tables.
func Owns(job *pb.JobRecord, s *pb.Shard) bool {
	return s.Job == job.Number || catalog.JobSpan(job).Overlaps(s.Span())
}

// Owners finds which of some restores own a shard, at no cost in the others.
type Owners struct {
	byKey    []*pb.JobRecord // their spans do not overlap
	byNumber map[uint64]*pb.JobRecord
}

// NewOwners indexes some restores.
func NewOwners(jobs []*pb.JobRecord) Owners {
	o := Owners{byKey: slices.Clone(jobs), byNumber: make(map[uint64]*pb.JobRecord, len(jobs))}
	slices.SortFunc(o.byKey, compareSpans)
	for _, job := range jobs {
		o.byNumber[job.Number] = job
	}
	return o
}

func compareSpans(a, b *pb.JobRecord) int {
	return cmp.Or(cmp.Compare(a.FirstTable, b.FirstTable), cmp.Compare(a.Tables, b.Tables))
}

// Of returns the jobs that own s, as by Owns.
func (o Owners) Of(s *pb.Shard) (jobs []*pb.JobRecord) {
	if job := o.byNumber[s.Job]; job != nil {
		jobs = append(jobs, job)
	}
	first, last := s.Span().Tables()
	from := sort.Search(len(o.byKey), func(i int) bool { return o.byKey[i].FirstTable+uint64(o.byKey[i].Tables) > first })
	for _, job := range o.byKey[from:] {
		if job.FirstTable > last {
			break
		}
		if job.Number != s.Job && Owns(job, s) {
			jobs = append(jobs, job)
		}
	}
	return jobs
}
