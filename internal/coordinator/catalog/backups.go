package catalog

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"slices"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/pb"
)

// A backup's record orders what its objects may be used for: those of an
// attempt are deleted only once it can no longer commit, and the root is
// written only once the attempt's objects can no longer be deleted.

// MaxBackups bounds the memory that nodes spend on uploads.
const MaxBackups = 4

// Backups returns, oldest first, the backups that are running or have objects to delete.
func (c *Catalog) Backups() []*pb.JobRecord { return byNumber(c.backups) }

// RunningBackups returns the backups that have not ended, oldest first.
func (c *Catalog) RunningBackups() []*pb.JobRecord {
	return slices.DeleteFunc(c.Backups(), func(job *pb.JobRecord) bool { return job.State != pb.JobRecord_RUNNING })
}

// AdmitBackup says why a backup may not start or resume now, or is nil. A repository takes one standing backup and one other.
func (c *Catalog) AdmitBackup(request *api.BackupRequest) error {
	running := c.RunningBackups()
	for _, job := range running {
		switch r := job.Backup.Request; {
		case r.Url != request.Url || r.Repository && request.Repository && (r.EveryMs > 0) != (request.EveryMs > 0):
		case r.EveryMs > 0:
			return fmt.Errorf("job %s keeps adding points there; choose another URL, or end it with `longshore job cancel %[1]s`", job.Id)
		case r.Repository:
			return fmt.Errorf("job %s is adding a point there, which may lack the latest writes; add another once `longshore job wait %[1]s` has returned", job.Id)
		default:
			return fmt.Errorf("job %s is writing a backup there, which may lack the latest writes; follow it with `longshore job wait %[1]s`, or choose another URL", job.Id)
		}
	}
	if len(running) >= MaxBackups {
		return fmt.Errorf("%d backups are running, which is the limit; wait for one or cancel it", len(running))
	}
	return nil
}

// Cuts returns the cuts that nodes must keep.
func (c *Catalog) Cuts() (cuts []uint64) {
	for _, job := range c.backups {
		if phase := job.Backup.Phase; phase == pb.BackupRecord_CUTTING || phase == pb.BackupRecord_COPYING {
			cuts = append(cuts, job.Backup.Cut)
		}
		if aside := job.Backup.Standing.GetAside(); aside != nil && job.State == pb.JobRecord_RUNNING {
			cuts = append(cuts, aside.Cut)
		}
	}
	return cuts
}

// NeedsCleanup reports whether the store may hold objects of a backup that are of no use.
func NeedsCleanup(job *pb.JobRecord) bool {
	return job.Backup.Written && job.Backup.Phase == pb.BackupRecord_IDLE && job.State != pb.JobRecord_SUCCEEDED
}

// Layout returns a catalog with only the tables, names and shards, as they are now. It
// copies none of them, and may be read while c changes.
func (c *Catalog) Layout() *Catalog {
	header := &pb.Header{Revision: c.header.Revision, Renames: c.header.Renames, LastTable: c.header.LastTable}
	return &Catalog{header: header, tables: c.tables.clone(), names: c.names.Clone(), shards: c.shards.clone(), late: c.late.clone(),
		unopened: c.unopened.clone(), unlisted: c.jobsWithUnwrittenTables()}
}

func (c *Catalog) indexBackup(job *pb.JobRecord) {
	if job.State != pb.JobRecord_RUNNING {
		c.setBaselines(job.Number)
	}
	if job.State == pb.JobRecord_RUNNING || NeedsCleanup(job) {
		c.backups[job.Number] = job
	} else {
		delete(c.backups, job.Number)
	}
}

func (c *Catalog) openBackup(job *pb.JobRecord) error {
	if c.jobByID[job.Id] != nil {
		return fmt.Errorf("opening a backup: %w", ErrStale)
	}
	if err := c.AdmitBackup(job.Backup.Request); err != nil {
		return err
	}
	c.header.LastJob++
	job.Number, job.OpenedMs = c.header.LastJob, c.now
	for n := job.Number; job.Id == "" || c.jobByID[job.Id] != nil; n++ {
		job.Id = fmt.Sprintf("backup-%d", n)
	}
	c.putJob(job)
	return nil
}

func (c *Catalog) stepBackup(cmd *pb.StepBackup) error {
	job := c.backups[cmd.Job]
	if job == nil || job.Backup.Attempt != cmd.Attempt || !mayStep(job, cmd) {
		return fmt.Errorf("attempt %d of job %d: %w", cmd.Attempt, cmd.Job, ErrStale)
	}
	b := job.Backup
	if cmd.Mended {
		c.noteMended(b)
	}
	switch step := cmd.Step.(type) {
	case *pb.StepBackup_Begin:
		b.Phase, b.Attempt, b.Cut = pb.BackupRecord_CUTTING, b.Attempt+1, step.Begin
		if b.Standing != nil {
			b.Standing.TriedMs, job.Outcome = c.now, nil
		}
	case *pb.StepBackup_Taken_:
		b.Phase, b.Pieces, b.Written, b.Left = pb.BackupRecord_COPYING, step.Taken.Pieces, true, ""
		if b.Parent, b.Previous, b.Frozen = step.Taken.Parent, step.Taken.Previous, step.Taken.Frozen; b.Standing != nil {
			b.Standing.ChangesOnly, b.Standing.HeldSeconds = step.Taken.ChangesOnly, step.Taken.HeldSeconds
		}
		if c.header.Version >= cutOrderVersion {
			b.CutRevision = cmp.Or(step.Taken.Revision, c.header.Revision)
		}
		b.NotRestored, b.NotRestoredNames = step.Taken.NotRestored, step.Taken.NotRestoredNames
		job.Selection = &api.Selection{
			Tables: b.Request.Tables, BackupTables: step.Taken.ClusterTables, NotSelected: step.Taken.NotSelected,
			Exclude: b.Request.Exclude, Excluded: step.Taken.Excluded, ExcludedNames: step.Taken.ExcludedNames,
		}
		job.Tables, job.Shards, job.Bytes, job.PlannedMs = step.Taken.Tables, step.Taken.Shards, step.Taken.Bytes, c.now-step.Taken.AgeMs
	case *pb.StepBackup_Abandon:
		b.Restarts++
		c.dropCut(job)
	case *pb.StepBackup_Swept:
		b.Written = false
	case *pb.StepBackup_Leave:
		b.Written, b.Left = false, step.Leave
	case *pb.StepBackup_Commit_:
		c.releaseSnapshot(job)
		commit := step.Commit
		b.Phase, b.Root, b.Pages = pb.BackupRecord_COMMITTING, commit.Root, commit.Pages
		job.Files, job.Bytes, job.Verified, job.LoadedMs = commit.Files, commit.Bytes, commit.Totals, c.now
		job.Point, b.AddedBytes, b.Origin = commit.Point, commit.AddedBytes, commit.Origin
		if job.Outcome = (&pb.Outcome{Traffic: commit.Traffic}); b.Standing != nil {
			c.noteChecks(b.Standing, commit)
			noteLeftOut(job, commit.LeftOut)
		}
	case *pb.StepBackup_EndAside:
		b.Standing.Aside = nil
	case *pb.StepBackup_Succeed:
		digest := sha256.Sum256(b.Root)
		job.Digest, b.Phase, b.Root = digest[:], pb.BackupRecord_IDLE, nil
		if selectedAll(job) && b.NotRestored == 0 {
			c.noteWholeBackup(job, job.Digest)
		}
		c.end(job, pb.JobRecord_SUCCEEDED)
	case *pb.StepBackup_NextFolder:
		c.addPoint(job, step.NextFolder)
	case *pb.StepBackup_Fail:
		if b.Failure = step.Fail; b.Standing != nil {
			b.Standing.Baseline = 0 // the next point compares and checks everything
		}
		if countHeldAttempt(b); HasPoints(b) {
			c.awaitNextPoint(job, c.now)
		} else {
			c.dropCut(job)
			c.end(job, pb.JobRecord_FAILED)
		}
	}
	if b.Standing != nil {
		c.stepBaselines(job, cmd)
	}
	c.indexBackup(job)
	return nil
}

func mayStep(job *pb.JobRecord, cmd *pb.StepBackup) bool {
	phase, running := job.Backup.Phase, job.State == pb.JobRecord_RUNNING
	switch cmd.Step.(type) {
	case *pb.StepBackup_Begin:
		return running && phase <= pb.BackupRecord_CUTTING
	case *pb.StepBackup_Taken_:
		return phase == pb.BackupRecord_CUTTING
	case *pb.StepBackup_Abandon, *pb.StepBackup_Commit_:
		return phase == pb.BackupRecord_COPYING
	case *pb.StepBackup_Swept:
		return phase == pb.BackupRecord_IDLE
	case *pb.StepBackup_Leave:
		return !running
	case *pb.StepBackup_EndAside:
		return job.Backup.Standing != nil
	case *pb.StepBackup_Succeed:
		return phase == pb.BackupRecord_COMMITTING && job.Backup.Standing == nil
	case *pb.StepBackup_NextFolder:
		return phase == pb.BackupRecord_COMMITTING && job.Backup.Standing != nil
	}
	return running
}

func (c *Catalog) dropCut(job *pb.JobRecord) {
	c.releaseSnapshot(job)
	job.Backup.Phase, job.Backup.Root = pb.BackupRecord_IDLE, nil
	job.PlannedMs, job.LoadedMs, job.Files, job.Verified = 0, 0, 0, nil
}

// countHeldAttempt is for a backup that ends early. In a repository, an attempt takes its hold before the catalog
// counts it, so the next one may have a hold to release, and its number must not be used again.
func countHeldAttempt(b *pb.BackupRecord) {
	if b.Request.GetRepository() && b.Left == "" {
		b.Attempt, b.Written = b.Attempt+1, true
	}
}

func (c *Catalog) cancelBackup(job *pb.JobRecord) {
	countHeldAttempt(job.Backup)
	if b := job.Backup; b.Phase == pb.BackupRecord_COMMITTING {
		b.Written, b.Left = false, "its root may have been written, and if `longshore inspect` finds one, the backup is whole"
	}
	c.dropCut(job)
	c.end(job, pb.JobRecord_CANCELLED)
}
