package catalog

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/longshore-db/longshore/internal/pb"
)

// A repository's points share objects, so damage to one counts against them all until something disproves it.
//
//   - A backup may miss an object. Any later point that has found all of its own is free of that.
//   - A restore may fail to read a file. No search finds rot, so that takes a full point, or a restore that reads all of a point.

// DamageVersion is the cluster version from which backups record the objects that they miss.
const DamageVersion = 7

func (c *Catalog) noteDamage(cmd *pb.NoteDamage) {
	for _, number := range cmd.Jobs {
		if b := c.jobs[number].GetBackup(); b != nil {
			b.Damage = cmd.Damage
		}
	}
}

// noteMended is for a backup whose present point is free of its damage. A standing backup's earlier points are not.
func (c *Catalog) noteMended(b *pb.BackupRecord) {
	if s := b.Standing; s != nil && HasPoints(b) {
		s.Whole, s.Flaw, s.FlawMs = nil, b.Damage, c.now
	}
	b.Damage = ""
}

// LastBackupsDamage returns [Catalog.LastBackup] and what is known to be wrong with it, which is empty if nothing is.
func (c *Catalog) LastBackupsDamage() (_ *pb.JobRecord, damage string) {
	last := c.LastBackup()
	if last == nil {
		return nil, ""
	}
	return last, c.damageOf(last, c.failedReadings())
}

// damageOf says what is known to be wrong with a job's [lastWhole] backup, given the [Catalog.failedReadings].
func (c *Catalog) damageOf(job *pb.JobRecord, failed []*pb.JobRecord) string {
	if job.Backup.Damage != "" {
		return job.Backup.Damage
	}
	url, point := job.Backup.Request.Url, lastWhole(job).Id
	for _, restore := range failed {
		if !slices.Contains(restore.URLs(), url) {
			continue
		}
		shares := bytes.Equal(restore.Digest, job.Digest)
		if point != "" {
			full := c.LastFullPoint(func(at, id string) bool { return at == url && id <= point })
			shares = full <= restore.Point
		}
		if shares {
			return fmt.Sprintf("job %s has found damaged files there", restore.Id)
		}
	}
	return ""
}

// failedReadings returns the restores that have found damage, unless a later one has read all of that backup or a newer one.
func (c *Catalog) failedReadings() (failed []*pb.JobRecord) {
	for _, job := range c.Jobs() {
		if job.Request != nil && job.Standby == 0 && job.TablesFailed > 0 {
			failed = append(failed, job)
		} else if readsAll(job) {
			failed = slices.DeleteFunc(failed, func(earlier *pb.JobRecord) bool {
				return slices.Contains(earlier.URLs(), job.Request.Url) && earlier.Point <= job.Point
			})
		}
	}
	return failed
}

// readsAll reports whether a job has read every file of a backup from one URL.
func readsAll(job *pb.JobRecord) bool {
	r := job.Request
	return r != nil && job.State == pb.JobRecord_SUCCEEDED && len(job.URLs()) == 1 && len(r.Tables)+len(r.Exclude) == 0 && job.Rewind == nil && job.Following == nil
}
