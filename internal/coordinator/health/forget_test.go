package health

import (
	"testing"
	"time"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/coordinator/catalog"
	"github.com/longshore-db/longshore/internal/pb"
)

func TestTotalsGoWithTheirJob(t *testing.T) {
	const known, creating, forgotten = 1, 0, 7
	c := catalog.New()
	job := &pb.JobRecord{Backup: &pb.BackupRecord{Request: &api.BackupRequest{}}}
	c.Apply(1, &pb.Batch{Commands: []*pb.Command{{Kind: &pb.Command_OpenBackup{OpenBackup: job}}}})
	v := New(c, time.Time{})
	v.flow(known)
	v.flow(forgotten)
	v.flow(creating).Loading = 1
	if v.ForgetJobs(); len(v.jobs) != 2 || v.jobs[forgotten] != nil {
		t.Errorf("the totals of these jobs are kept: %v", v.jobs)
	}
}
