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
//   - A restore or a prune may fail to read a file. No search finds rot, so that takes a full point, or a restore that reads all of a point.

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

// keepRot remembers where a restore has found damage, before it is given another copy to go on from.
func (c *Catalog) keepRot(job *pb.JobRecord) {
	if c.header.Version >= DamageVersion && job.TablesFailed > 0 {
		job.Rot = &pb.Rot{Urls: job.URLs(), Point: job.Point, Revision: c.header.Revision}
	}
}

// A reading is a job that has found rot.
type reading struct {
	job *pb.JobRecord
	*pb.Rot
}

// damageOf says what is known to be wrong with a job's [lastWhole] backup, given the [Catalog.failedReadings].
func (c *Catalog) damageOf(job *pb.JobRecord, failed []reading) string {
	if job.Backup.Damage != "" {
		return job.Backup.Damage
	}
	url, whole := job.Backup.Request.Url, lastWhole(job)
	for _, found := range failed {
		if !slices.Contains(found.Urls, url) {
			continue
		}
		shares := bytes.Equal(found.job.Digest, job.Digest)
		if whole.Origin != "" {
			shares = whole.Origin <= found.Point
		} else if whole.Id != "" { // it is from before the catalog recorded origins
			shares = c.LastFullPoint(func(at, id string) bool { return at == url && id <= whole.Id }) <= found.Point
		}
		if shares {
			return fmt.Sprintf("job %s has found damaged files there", found.job.Id)
		}
	}
	return ""
}

// failedReadings returns the rot that jobs have found, unless a restore has since read all of that backup or a newer one.
func (c *Catalog) failedReadings() (failed []reading) {
	jobs := c.Jobs()
	for _, job := range jobs {
		if job.Request != nil && job.Standby == 0 && job.TablesFailed > 0 {
			failed = append(failed, reading{job, &pb.Rot{Urls: job.URLs(), Point: job.Point}})
		} else if job.Rot != nil && job.Standby == 0 {
			failed = append(failed, reading{job, job.Rot})
		}
	}
	return slices.DeleteFunc(failed, func(found reading) bool {
		return slices.ContainsFunc(jobs, func(job *pb.JobRecord) bool {
			later := job.Number > found.job.Number && job.EndedRevision > found.Revision
			return later && readsAll(job) && slices.Contains(found.Urls, job.Request.Url) && found.Point <= job.Point
		})
	})
}

// readsAll reports whether a job has read every file of a backup from one URL.
func readsAll(job *pb.JobRecord) bool {
	r := job.Request
	return r != nil && job.State == pb.JobRecord_SUCCEEDED && len(job.URLs()) == 1 && len(r.Tables)+len(r.Exclude) == 0 && job.Rewind == nil && job.Following == nil
}
