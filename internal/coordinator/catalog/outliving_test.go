package catalog

import (
	"fmt"
	"testing"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/pb"
)

// endJobs ends some jobs, and then enough others to push them off the list.
func endJobs(c *Catalog, jobs ...*pb.JobRecord) {
	for range KeptJobs {
		jobs = append(jobs, &pb.JobRecord{Request: &api.RestoreRequest{Url: "other"}})
	}
	for _, job := range jobs {
		c.header.Revision++
		job.Number, job.Id = c.header.Revision, fmt.Sprint("job", c.header.Revision)
		c.end(job, pb.JobRecord_SUCCEEDED)
	}
}

func promotionFrom(url string, rehearsal bool) *pb.JobRecord {
	following := &pb.Following{Source: url, Owner: "tenure", Points: 1, Stage: pb.Following_DONE, Rehearsal: rehearsal}
	return &pb.JobRecord{Request: &api.RestoreRequest{Url: url}, Following: following}
}

func TestAPromotionIsRememberedUntilAStandbyTakesItsPlace(t *testing.T) {
	for _, version := range []uint32{6, 7} {
		c := New()
		c.header.Version = version
		endJobs(c, promotionFrom("east", false), promotionFrom("west", true))
		if kept := c.Job(1) != nil; kept != (version == 7) || c.Job(2) != nil || c.Job(1).GetFollowing().GetOwner() != "" {
			t.Errorf("at version %d, the promotion is %v, and the drill %v", version, c.Job(1), c.Job(2))
		}
		if endJobs(c, promotionFrom("east", true)); len(c.Jobs()) != KeptJobs {
			t.Errorf("at version %d, %d jobs are kept once a standby has taken its place", version, len(c.Jobs()))
		}
	}
}

func TestRotIsRememberedWhileItCountsAgainstTheLastBackup(t *testing.T) {
	c := New()
	c.header.Version = 7
	saved := func() *pb.JobRecord {
		return &pb.JobRecord{Digest: []byte("digest"), Backup: &pb.BackupRecord{Request: &api.BackupRequest{Url: "main"}}}
	}
	read := func(rot *pb.Rot, url string, mirrors ...string) *pb.JobRecord {
		return &pb.JobRecord{Digest: []byte("digest"), Request: &api.RestoreRequest{Url: url, Mirrors: mirrors}, Rot: rot}
	}
	endJobs(c, saved(), read(&pb.Rot{Urls: []string{"main", "copy"}}, "main", "copy"), read(nil, "copy"))
	if _, damage := c.LastBackupsDamage(); damage == "" {
		t.Error("the backup counts as good")
	}
	endJobs(c, read(nil, "main"))
	if _, damage := c.LastBackupsDamage(); damage != "" || c.Job(2) != nil {
		t.Errorf("once it has been read whole, the damage is %q, and the job that found it %v", damage, c.Job(2))
	}
}
