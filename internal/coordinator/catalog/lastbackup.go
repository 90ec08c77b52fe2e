package catalog

import (
	"slices"

	"github.com/longshore-db/longshore/internal/pb"
)

// LastBackup returns, of the backups that have stored every table that the cluster had, the one
// with the newest data, or nil. Its record is never forgotten.
func (c *Catalog) LastBackup() (last *pb.JobRecord) {
	var newest int64
	for _, job := range c.Jobs() {
		at, whole := job.PlannedMs, job.State == pb.JobRecord_SUCCEEDED && selectedAll(job) && job.Backup.NotRestored == 0
		if point := job.Backup.GetStanding().GetWhole(); point != nil {
			at, whole = point.TimeMs, true
		}
		if whole && at >= newest {
			last, newest = job, at
		}
	}
	return last
}

// selectedAll reports whether job is a backup whose patterns left no table out.
func selectedAll(job *pb.JobRecord) bool {
	if job.Backup == nil || job.Selection.GetExcluded() > 0 {
		return false
	}
	counted := job.Selection.GetBackupTables() > 0
	return len(job.Backup.Request.Tables) == 0 || counted && job.Selection.NotSelected == 0
}

// Supersedes reports whether a backup has succeeded with all that an earlier one was asked for, so that the
// earlier one's failure no longer matters.
func Supersedes(later, earlier *pb.JobRecord) bool {
	if later.Backup == nil || earlier.Backup == nil || later.State != pb.JobRecord_SUCCEEDED && !HasPoints(later.Backup) {
		return false
	}
	had, wanted := later.Backup.Request, earlier.Backup.Request
	includes := len(had.Tables) == 0 || len(wanted.Tables) > 0 && hasAll(had.Tables, wanted.Tables)
	return selectedAll(later) || includes && hasAll(wanted.Exclude, had.Exclude)
}

// hasAll reports whether each of some is among patterns, which are sorted.
func hasAll(patterns, some []string) bool {
	return !slices.ContainsFunc(some, func(pattern string) bool {
		_, found := slices.BinarySearch(patterns, pattern)
		return !found
	})
}
