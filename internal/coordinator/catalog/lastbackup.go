package catalog

import (
	"cmp"
	"math"
	"slices"

	"github.com/longshore-db/longshore/internal/pb"
)

// cutOrderVersion is the cluster version from which the catalog records the order of cuts, and standing backups' full points.
const cutOrderVersion = 5

// cutBefore reports whether a was cut before b. Only cuts from before [cutOrderVersion] are ordered by a clock. Either may be nil.
func cutBefore(a, b *pb.AddedPoint) bool {
	return cmp.Or(cmp.Compare(a.GetCutRevision(), b.GetCutRevision()), cmp.Compare(a.GetTimeMs(), b.GetTimeMs())) < 0
}

// succeededCut describes the cut of a single backup that has succeeded, and is nil for any other job.
func succeededCut(job *pb.JobRecord) *pb.AddedPoint {
	if job.Backup == nil || job.State != pb.JobRecord_SUCCEEDED {
		return nil
	}
	return &pb.AddedPoint{Id: job.Point, TimeMs: job.PlannedMs, CutRevision: job.Backup.CutRevision, Origin: job.Backup.Origin}
}

// LastBackup returns, of the backups that have stored every table that the cluster had, the one
// with the newest data, or nil. Its record is never forgotten.
func (c *Catalog) LastBackup() *pb.JobRecord {
	return c.lastBackup(math.MaxInt64, func(*pb.JobRecord) bool { return true })
}

// LastBackupUntil is [Catalog.LastBackup] for the backups that are not dated after a time, and not known to be damaged.
func (c *Catalog) LastBackupUntil(unixMs int64) *pb.JobRecord {
	failed := c.failedReadings()
	return c.lastBackup(unixMs, func(job *pb.JobRecord) bool { return c.damageOf(job, failed) == "" })
}

// LastGoodPoint returns the id of the last whole point at a URL that is not known to be damaged. It is empty if there is none.
func (c *Catalog) LastGoodPoint(url string) string {
	failed := c.failedReadings()
	last := c.lastBackup(math.MaxInt64, func(job *pb.JobRecord) bool { return job.Backup.Request.Url == url && c.damageOf(job, failed) == "" })
	if last == nil {
		return ""
	}
	return lastWhole(last).Id
}

func (c *Catalog) lastBackup(unixMs int64, counts func(*pb.JobRecord) bool) (last *pb.JobRecord) {
	var newest *pb.AddedPoint
	for _, job := range c.Jobs() {
		if whole := lastWhole(job); whole != nil && whole.TimeMs <= unixMs && !cutBefore(whole, newest) && counts(job) {
			last, newest = job, whole
		}
	}
	return last
}

// lastWhole returns a job's last backup of every table, or nil.
func lastWhole(job *pb.JobRecord) *pb.AddedPoint {
	whole := job.Backup.GetStanding().GetWhole()
	if whole == nil && selectedAll(job) && job.Backup.NotRestored == 0 {
		return succeededCut(job)
	}
	return whole
}

// LastFullPoint returns the id of the last recovery point that the cluster has stored with no parent, of those that count.
func (c *Catalog) LastFullPoint(counts func(url, id string) bool) string {
	var last *pb.AddedPoint
	for _, job := range c.Jobs() {
		full := job.Backup.GetStanding().GetFull()
		if full == nil && job.Backup.GetParent() == "" {
			full = succeededCut(job)
		}
		if full.GetId() != "" && !cutBefore(full, last) && counts(job.Backup.Request.Url, full.Id) {
			last = full
		}
	}
	return last.GetId()
}

// selectedAll reports whether job is a backup whose patterns left no table out.
func selectedAll(job *pb.JobRecord) bool {
	if job.Backup == nil || job.Selection.GetExcluded() > 0 {
		return false
	}
	counted := job.Selection.GetBackupTables() > 0
	return len(job.Backup.Request.Tables) == 0 || counted && job.Selection.NotSelected == 0
}

// Supersedes reports whether a backup has stored all that a failed one was asked for, as of a moment after the
// failure, so that this no longer matters. Only a standing backup stands in for a standing one.
func Supersedes(later, failed *pb.JobRecord) bool {
	if later.Backup == nil || failed.Backup == nil || failed.Backup.Standing != nil && later.Backup.Standing == nil {
		return false
	}
	cut := cmp.Or(later.Backup.Standing.GetNewest(), succeededCut(later))
	after := cut.GetCutRevision() > failed.EndedRevision || cut.GetCutRevision() == 0 && cut.GetTimeMs() >= failed.EndedMs
	if cut == nil || !after {
		return false
	}
	had, wanted := later.Backup.Request, failed.Backup.Request
	if later.SelectionMark != 0 || failed.SelectionMark != 0 { // some lists are abridged
		return selectedAll(later) || selectionMarkOf(later) == selectionMarkOf(failed)
	}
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
