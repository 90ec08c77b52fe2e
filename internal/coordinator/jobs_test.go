package coordinator

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/coordinator/backupjob"
	"github.com/longshore-db/longshore/internal/coordinator/catalog"
	"github.com/longshore-db/longshore/internal/pb"
)

// openBackup starts a backup that has its id for a URL, and takes it through the steps.
func (l testLeader) openBackup(id string, steps ...*pb.StepBackup) *pb.JobRecord {
	l.t.Helper()
	job := &pb.JobRecord{Id: id, SubmittedMs: 1, Backup: &pb.BackupRecord{Request: &api.BackupRequest{Url: id}, Folder: "f"}}
	l.apply(&pb.Command{Kind: &pb.Command_OpenBackup{OpenBackup: job}})
	l.step(job, steps...)
	return job
}

func (l testLeader) step(job *pb.JobRecord, steps ...*pb.StepBackup) {
	l.t.Helper()
	for _, step := range steps {
		l.apply(&pb.Command{Kind: &pb.Command_StepBackup{StepBackup: &pb.StepBackup{Job: job.Number, Attempt: job.Backup.Attempt, Step: step.Step}}})
	}
}

func (l testLeader) act(job *pb.JobRecord, action api.ControlJobRequest_Action) error {
	return l.try(&pb.Command{Kind: &pb.Command_ControlJob{ControlJob: &pb.ControlJob{Job: job.Number, Action: action}}})
}

var (
	begin  = &pb.StepBackup{Step: &pb.StepBackup_Begin{Begin: 1}}
	taken  = &pb.StepBackup{Step: &pb.StepBackup_Taken_{Taken: &pb.StepBackup_Taken{}}}
	commit = &pb.StepBackup{Step: &pb.StepBackup_Commit_{Commit: &pb.StepBackup_Commit{}}}
	fail   = &pb.StepBackup{Step: &pb.StepBackup_Fail{Fail: strings.Repeat("why", 300)}}
)

func TestOldJobsAreForgottenAndTheRestComeInPages(t *testing.T) {
	l := newTestLeader(t)
	long, littered := l.openBackup("long"), l.openBackup("littered", begin, taken, fail)
	for i := range catalog.KeptJobs + 50 {
		l.openBackup(fmt.Sprint(i), fail)
	}
	l.step(long, fail)
	var ids []string
	for page := (&api.ListJobsResponse{Next: 1}); page.Next != 0; {
		if page = l.describeJobs(page.Next); proto.Size(page) > 2*messageBytes {
			t.Errorf("a page has %d bytes", proto.Size(page))
		}
		for _, job := range page.Jobs {
			ids = append(ids, job.Id)
		}
	}
	if len(ids) != catalog.KeptJobs+1 || ids[0] != long.Id || ids[1] != littered.Id || ids[2] != "51" || l.view.JobNamed("50") != nil {
		t.Errorf("%d jobs are listed, beginning with %q", len(ids), ids[:3])
	}
}

func TestAResumedBackupIsAdmittedLikeANewOne(t *testing.T) {
	l := newTestLeader(t)
	failed := l.openBackup("failed", fail)
	var running []*pb.JobRecord
	for i := range catalog.MaxBackups {
		running = append(running, l.openBackup(fmt.Sprint(i)))
	}
	if err := l.act(failed, api.ControlJobRequest_ACTION_RESUME); err == nil || !strings.Contains(err.Error(), "the limit") {
		t.Errorf("resuming a fifth backup gave %v", err)
	}
	if err := l.act(running[0], api.ControlJobRequest_ACTION_RESUME); err != nil {
		t.Errorf("resuming one of the four gave %v", err)
	}
	l.step(running[0], fail)
	if err := l.act(failed, api.ControlJobRequest_ACTION_RESUME); err != nil {
		t.Errorf("resuming a fourth backup gave %v", err)
	}
}

// Its root may be in the store, or on its way there.
func TestABackupCancelledAsItCommitsKeepsItsObjects(t *testing.T) {
	l := newTestLeader(t)
	job := l.openBackup("stuck", begin, taken, commit)
	err := l.act(job, api.ControlJobRequest_ACTION_CANCEL)
	if got := l.describe(job); err != nil || len(l.view.Backups()) > 0 || got.State != "cancelled" || !strings.Contains(got.Reason, "left under data/f") {
		t.Errorf("cancelling gave %v and %v, and leaves work for %v", err, got, l.view.Backups())
	}
}

func TestDeletingABackupsObjectsIsGivenUpInTheEnd(t *testing.T) {
	l := newTestLeader(t)
	job := l.openBackup("denied", begin, taken)
	now := time.UnixMilli(0)
	if _, again := backupjob.Retry(job, 1e6, now.AddDate(1, 0, 0)); !again {
		t.Error("a running job gives up")
	}
	l.step(job, fail)
	tries := 1
	for rest, again := backupjob.Retry(job, tries, now); again && tries < 1000; rest, again = backupjob.Retry(job, tries, now) {
		now, tries = now.Add(rest), tries+1
	}
	if spent := now.Sub(time.UnixMilli(0)); tries == 1000 || spent < 24*time.Hour {
		t.Errorf("deleting is tried %d times in %v", tries, spent)
	}
	l.step(job, &pb.StepBackup{Step: &pb.StepBackup_Leave{Leave: "access denied"}})
	if got := l.describe(job).Reason; len(l.view.Backups()) > 0 || !strings.Contains(got, "left under data/f and pages/f: access denied") {
		t.Errorf("the job says %q, and there is work for %v", got, l.view.Backups())
	}
}
