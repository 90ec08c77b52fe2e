package catalog

import (
	"bytes"
	"cmp"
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
		c.addRot(job, job.URLs(), job.Point)
	}
}

// noteRot remembers damage that has failed no table.
func (c *Catalog) noteRot(cmd *pb.NoteRot) {
	if job := c.jobs[cmd.Job]; job != nil {
		c.addRot(job, cmd.Urls, cmp.Or(cmd.Point, job.Point))
	}
}

// addRot keeps the latest point of those in which rot stands, since that counts against the most backups.
func (c *Catalog) addRot(job *pb.JobRecord, urls []string, point string) {
	if job.Rot.GetPoint() > point && slices.ContainsFunc(c.failedReadings(), func(found reading) bool { return found.job == job }) {
		point = job.Rot.Point
	}
	all := slices.Compact(slices.Sorted(slices.Values(slices.Concat(job.Rot.GetUrls(), urls))))
	job.Rot = &pb.Rot{Urls: all, Point: point, Revision: c.header.Revision}
}

// rotStands reports whether a job's rot counts against a backup, which may be nil.
func (c *Catalog) rotStands(job, backup *pb.JobRecord) bool {
	if job.Rot == nil || backup == nil {
		return false
	}
	return slices.ContainsFunc(c.failedReadings(), func(found reading) bool { return found.job == job && c.countsAgainst(found, backup) })
}

// A reading is a job that has found rot at a URL.
type reading struct {
	job      *pb.JobRecord
	url      string
	point    string
	revision uint64
}

// damageOf says what is known to be wrong with a job's [lastWhole] backup, given the [Catalog.failedReadings].
func (c *Catalog) damageOf(job *pb.JobRecord, failed []reading) string {
	if job.Backup.Damage != "" {
		return job.Backup.Damage
	}
	for _, found := range failed {
		switch {
		case !c.countsAgainst(found, job):
		case found.job.Backup != nil:
			return "damaged files have been found there"
		default:
			return fmt.Sprintf("job %s has found damaged files there", found.job.Id)
		}
	}
	return ""
}

// countsAgainst reports whether a job's [lastWhole] backup may share the files of a reading.
func (c *Catalog) countsAgainst(found reading, job *pb.JobRecord) bool {
	switch url, whole := job.Backup.Request.Url, lastWhole(job); {
	case found.url != url:
		return false
	case whole.Origin != "":
		return whole.Origin <= found.point
	case whole.Id != "": // it is from before the catalog recorded origins
		return c.LastFullPoint(func(at, id string) bool { return at == url && id <= whole.Id }) <= found.point
	}
	return bytes.Equal(found.job.Digest, job.Digest)
}

// failedReadings returns the rot that jobs have found, unless a restore has since read all of that backup or a newer one at that URL.
func (c *Catalog) failedReadings() (failed []reading) {
	jobs := c.Jobs()
	for _, job := range jobs {
		if job.Standby != 0 {
			continue
		}
		rot := job.Rot
		if job.Request != nil && job.TablesFailed > 0 {
			rot = &pb.Rot{Urls: job.URLs(), Point: job.Point}
		}
		for _, url := range rot.GetUrls() {
			failed = append(failed, reading{job, url, rot.Point, rot.Revision})
		}
	}
	return slices.DeleteFunc(failed, func(found reading) bool {
		return slices.ContainsFunc(jobs, func(job *pb.JobRecord) bool {
			later := job.Number > found.job.Number && job.EndedRevision > found.revision
			return later && readsAll(job) && found.url == job.Request.Url && found.point <= job.Point
		})
	})
}

// readsAll reports whether a job has read every file of a backup from one URL.
func readsAll(job *pb.JobRecord) bool {
	r := job.Request
	return r != nil && job.State == pb.JobRecord_SUCCEEDED && len(job.URLs()) == 1 && len(r.Tables)+len(r.Exclude) == 0 && job.Rewind == nil && job.Following == nil
}
