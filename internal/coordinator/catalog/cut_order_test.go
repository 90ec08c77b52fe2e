package catalog

import (
	"testing"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/pb"
)

func TestBackupsAreInTheOrderOfTheirCutsWhateverTheirDates(t *testing.T) {
	c, index := New(), uint64(0)
	apply := func(unixMs int64, command *pb.Command) {
		index++
		c.Apply(index, &pb.Batch{UnixMs: unixMs, Commands: []*pb.Command{command}})
	}
	c.useVersion(cutOrderVersion)
	addFull := func(id string, unixMs int64, standing bool) {
		record := &pb.BackupRecord{Request: &api.BackupRequest{Url: "file:///main", Repository: true}}
		end := &pb.StepBackup{Step: &pb.StepBackup_Succeed{}}
		if standing {
			record.Standing, record.Request.EveryMs, end.Step = &pb.Standing{}, 1000, &pb.StepBackup_NextFolder{}
		}
		apply(unixMs, &pb.Command{Kind: &pb.Command_OpenBackup{OpenBackup: &pb.JobRecord{Id: id, Backup: record}}})
		for _, step := range []*pb.StepBackup{
			{Step: &pb.StepBackup_Begin{}}, {Step: &pb.StepBackup_Taken_{Taken: &pb.StepBackup_Taken{}}},
			{Step: &pb.StepBackup_Commit_{Commit: &pb.StepBackup_Commit{Point: id}}}, end,
		} {
			job := c.JobNamed(id)
			step.Job, step.Attempt = job.Number, job.Backup.Attempt
			apply(unixMs, &pb.Command{Kind: &pb.Command_StepBackup{StepBackup: step}})
		}
		if last, full := c.LastBackup().GetId(), c.LastFullPoint(func(_, _ string) bool { return true }); last != id || full != id {
			t.Errorf("after %s, the last backup is %q, and the last full point %q", id, last, full)
		}
	}
	addFull("first", 1000, false)
	addFull("misdated", 9000, false)
	if last := c.LastBackupUntil(2000).GetId(); last != "first" {
		t.Errorf("the last backup of a known age is %q", last)
	}
	addFull("single", 2000, false)
	addFull("standing", 3000, true)
}
