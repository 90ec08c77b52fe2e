package catalog

import (
	"cmp"
	"crypto/sha256"
	"fmt"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/pb"
)

// A standing backup takes the steps of any other for each of its points, and then returns to IDLE.

// baselineVersion is the cluster version from which nodes note the keys that are written after a point.
const baselineVersion = 6

// lacksVersion is the cluster version from which the catalog records which tables a standing backup's point lacks.
const lacksVersion = 7

// BaselineCuts returns the cuts after which nodes must note the written keys: those of standing backups' newest and next points, and their asides.
func (c *Catalog) BaselineCuts() (cuts []uint64) {
	for _, job := range c.backups {
		if b := job.Backup; b.Standing != nil && job.State == pb.JobRecord_RUNNING {
			if b.Standing.Baseline != 0 {
				cuts = append(cuts, b.Standing.Baseline)
			}
			if b.Standing.Aside != nil {
				cuts = append(cuts, b.Standing.Aside.Cut)
			}
			if b.Phase != pb.BackupRecord_IDLE {
				cuts = append(cuts, b.Cut)
			}
		}
	}
	return cuts
}

// noteChecks records what a point has compared, and what it has found thereby.
func (c *Catalog) noteChecks(s *pb.Standing, commit *pb.StepBackup_Commit) {
	s.ShardsCompared, s.Audit = commit.ShardsCompared, cmp.Or(commit.Audit, s.Audit)
	if commit.Flaw != "" {
		s.Flaw, s.FlawMs = commit.Flaw, c.now
	}
}

// noteLeftOut records which tables of its cut a point lacks. left may be nil.
func noteLeftOut(job *pb.JobRecord, left *pb.StepBackup_LeftOut) {
	if left == nil {
		return
	}
	b := job.Backup
	if job.Tables, b.NotRestored, b.NotRestoredNames = left.Tables, left.NotRestored, left.NotRestoredNames; left.Aside {
		b.Standing.Aside = &pb.Aside{Cut: b.Cut, Folder: b.Folder, Attempt: b.Attempt}
	}
}

func (c *Catalog) notePrune(cmd *pb.NotePrune) error {
	s := c.backups[cmd.Job].GetBackup().GetStanding()
	if s == nil {
		return fmt.Errorf("a prune of job %d: %w", cmd.Job, ErrStale)
	}
	s.LastPrune = cmd.Prune
	if job := c.backups[cmd.Job]; cmd.Damaged != "" {
		c.addRot(job, []string{job.Backup.Request.Url}, cmd.Damaged)
	}
	return nil
}

// HasPoints reports whether a standing backup has added its first point. From then on it outlasts every failure.
func HasPoints(b *pb.BackupRecord) bool { return b.Standing.GetPoints() > 0 }

// addPoint records the point whose root is stored, and whose holds are released.
func (c *Catalog) addPoint(job *pb.JobRecord, nextFolder string) {
	b, s, digest := job.Backup, job.Backup.Standing, sha256.Sum256(job.Backup.Root)
	s.Points, s.Newest = s.Points+1, &pb.AddedPoint{
		Id: job.Point, TimeMs: job.PlannedMs, Digest: digest[:], Tables: job.Tables, Files: job.Files, Bytes: job.Bytes,
		AddedBytes: b.AddedBytes, ShardsRead: job.Shards, HeldSeconds: s.HeldSeconds, CutRevision: b.CutRevision, ShardsCompared: s.ShardsCompared,
		Origin: b.Origin,
	}
	if c.header.Version >= baselineVersion {
		s.Baseline = b.Cut
	}
	if c.header.Version >= lacksVersion {
		s.Newest.Lacks = &api.MissingTables{Count: b.NotRestored, Names: b.NotRestoredNames}
	}
	if b.Parent == "" && c.header.Version >= cutOrderVersion {
		s.Full = s.Newest
	}
	if selectedAll(job) && b.NotRestored == 0 {
		s.Whole = s.Newest
		c.noteWholeBackup(job, digest[:])
	}
	b.Folder, b.Written, b.Failure, b.Restarts = nextFolder, false, "", 0
	c.awaitNextPoint(job, job.PlannedMs)
}

// awaitNextPoint makes a point due at the first multiple of the job's interval after a time.
func (c *Catalog) awaitNextPoint(job *pb.JobRecord, afterMs int64) {
	every := job.Backup.Request.EveryMs
	job.Backup.Standing.DueMs = afterMs - afterMs%every + every
	c.dropCut(job)
}
