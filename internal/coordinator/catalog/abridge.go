package catalog

import (
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/pb"
)

// A job's lists of patterns can name every table. Of the ended jobs that hold no tables, only the latest keep long lists.
// An earlier one is abridged: it keeps its first patterns to show, and a mark by which a repeat of its command is still known.

const (
	abridgeVersion = 5
	// keptListBytes bounds the records of ended jobs that have long lists. Failed backups have as much again.
	keptListBytes = 16 << 20
	// shortList is how many patterns of each list are always kept.
	shortList = 100
)

// abridgeJobs is given the jobs that could be forgotten, in the order in which they ended.
func (c *Catalog) abridgeJobs(done []*pb.JobRecord) {
	if c.header.Version < abridgeVersion {
		return
	}
	kept := map[bool]int{} // bytes, by whether the jobs have failed
	for _, job := range slices.Backward(done) {
		switch failed := job.State == pb.JobRecord_FAILED; {
		case !hasLongList(job):
		case kept[failed] < keptListBytes:
			kept[failed] += proto.Size(job)
		default:
			c.putJob(abridged(job))
		}
	}
}

// CheckResumable refuses a failed backup that has been abridged.
func CheckResumable(job *pb.JobRecord) error {
	if job.SelectionMark != 0 {
		return fmt.Errorf("job %s failed too long ago, and its list of tables has been forgotten; start a new backup", job.Id)
	}
	return nil
}

func hasLongList(job *pb.JobRecord) bool {
	return slices.ContainsFunc(listsOf(job), func(list *[]string) bool { return len(*list) > shortList })
}

func listsOf(job *pb.JobRecord) (lists []*[]string) {
	if r := job.Request; r != nil {
		lists = append(lists, &r.Tables, &r.Exclude, &r.First)
	}
	if r := job.Backup.GetRequest(); r != nil {
		lists = append(lists, &r.Tables, &r.Exclude)
	}
	for _, rank := range job.Ranks {
		lists = append(lists, &rank.Patterns)
	}
	return lists
}

func abridged(whole *pb.JobRecord) *pb.JobRecord {
	job := proto.CloneOf(whole)
	job.SelectionMark, job.Selection = selectionMarkOf(whole), AbridgeSelection(whole.Selection)
	for _, list := range listsOf(job) {
		shorten(list)
	}
	return job
}

// AbridgeSelection returns a copy of a selection, which may be nil, with only its first patterns.
func AbridgeSelection(s *api.Selection) *api.Selection {
	if s = proto.CloneOf(s); s != nil {
		s.OmittedPatterns += int64(shorten(&s.Tables) + shorten(&s.Exclude))
	}
	return s
}

func shorten(list *[]string) (omitted int) {
	omitted = max(len(*list)-shortList, 0)
	*list = slices.Clone((*list)[:len(*list)-omitted])
	return omitted
}

// Selects reports whether a job was given this prefix and these patterns, in any order.
func Selects(job *pb.JobRecord, prefix string, tables, exclude []string) bool {
	return selectionMarkOf(job) == selectionMark(prefix, tables, exclude)
}

func selectionMarkOf(job *pb.JobRecord) uint64 {
	if job.SelectionMark != 0 {
		return job.SelectionMark
	}
	if r := job.Backup.GetRequest(); r != nil {
		return selectionMark("", r.Tables, r.Exclude)
	}
	return selectionMark(job.Request.GetPrefix(), job.Request.GetTables(), job.Request.GetExclude())
}

func selectionMark(prefix string, tables, exclude []string) uint64 {
	return mark(prefix, slices.Compact(slices.Sorted(slices.Values(tables))), slices.Compact(slices.Sorted(slices.Values(exclude))))
}
