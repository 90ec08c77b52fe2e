package catalog

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/longshore-db/longshore/internal/pb"
)

// A restore that replaces tables discards every write that they have taken, so the catalog must be able to tell a
// repeat of such a command however late it comes. A mark is a hash of one way to ask for a job again, and
// outlives the job's record.

// mark hashes strings, lists of strings and numbers. Its results are stored, so it must never change.
func mark(parts ...any) uint64 {
	sum := sha256.Sum256(fmt.Appendf(nil, "%x", parts))
	return binary.BigEndian.Uint64(sum[:])
}

// sourceMarks covers a restore's backup, and each URL with the choice of a point, where a repeat may find a newer one.
// All repositories count as one, since a URL has many spellings and a repository many copies.
func sourceMarks(job *pb.JobRecord) []uint64 {
	marks := []uint64{mark("digest", string(job.Digest))}
	if job.Point != "" {
		marks = append(marks, mark("repository", job.Request.Point, job.Request.AsOfUnixMs))
	}
	for _, url := range job.URLs() {
		marks = append(marks, mark("url", url, job.Request.Point, job.Request.AsOfUnixMs))
	}
	return marks
}

// commandMarks covers a restore's sources together with its selection.
func commandMarks(job *pb.JobRecord) []uint64 {
	marks, selection := sourceMarks(job), selectionMarkOf(job)
	for i, source := range marks {
		marks[i] = mark(source, selection)
	}
	return marks
}

func idMark(id string) uint64 { return mark("id", id) }

func shareAMark(some, others []uint64) bool {
	return slices.ContainsFunc(some, func(one uint64) bool { return slices.Contains(others, one) })
}

func hasReplaced(job *pb.JobRecord) bool {
	r := job.Rewind // after a forced recovery, nothing shows what it had done
	return job.Request.GetReplace() && (job.TablesDone+r.GetTablesDone()+r.GetUnfinished() > 0 || r.GetHalted())
}

// keepMarks is called for a job that is about to be forgotten.
func (c *Catalog) keepMarks(job *pb.JobRecord) {
	if h := c.header; hasReplaced(job) {
		h.ReplacementMarks = append(append(h.ReplacementMarks, idMark(job.Id)), commandMarks(job)...)
	}
}

func (c *Catalog) hasForgottenJobs() bool { return uint64(len(c.jobs)) < c.header.LastJob }

// NewIDSuffix returns "" unless jobs may have been forgotten before there were marks. Any command may then repeat one of them,
// unless its id ends in the result, which no earlier release has shown.
func (c *Catalog) NewIDSuffix() string {
	migration := c.header.Migration
	if migration.GetForgotJobs() || migration == nil && c.DoneGensFrom() != 0 && c.hasForgottenJobs() {
		return fmt.Sprintf("-%06x", mark("suffix", c.Cluster())>>40)
	}
	return ""
}

// RepeatedReplacement reports whether next, a job that has yet to open and would replace live tables that
// the given jobs restored, may repeat an earlier one. It returns that job if it is still remembered.
// An id that no such job is known to have had means a new job.
func (c *Catalog) RepeatedReplacement(next *pb.JobRecord, tablesJobs []uint64) (earlier *pb.JobRecord, repeated bool) {
	if next.Id != "" {
		return nil, slices.Contains(c.header.ReplacementMarks, idMark(next.Id))
	}
	sources, commands := sourceMarks(next), commandMarks(next)
	for _, job := range slices.Backward(c.Jobs()) {
		if hasReplaced(job) && shareAMark(sources, sourceMarks(job)) && (slices.Contains(tablesJobs, job.Number) || shareAMark(commands, commandMarks(job))) {
			return job, true
		}
	}
	forgotten := func(number uint64) bool { return number != 0 && c.jobs[number] == nil }
	return nil, slices.ContainsFunc(tablesJobs, forgotten) || shareAMark(commands, c.header.ReplacementMarks)
}
