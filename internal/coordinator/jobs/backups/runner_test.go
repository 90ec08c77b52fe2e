package backups

import (
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/coordinator/backupjob"
	"github.com/longshore-db/longshore/internal/coordinator/jobs/jobstest"
	"github.com/longshore-db/longshore/internal/coordinator/problems"
	"github.com/longshore-db/longshore/internal/pb"
)

var (
	begin = &pb.StepBackup{Step: &pb.StepBackup_Begin{Begin: 1}}
	taken = &pb.StepBackup{Step: &pb.StepBackup_Taken_{Taken: &pb.StepBackup_Taken{}}}
)

func newTestRunner(t *testing.T) (*jobstest.Leader, *Runner) {
	l := jobstest.NewLeader(t)
	return l, NewRunner(l.Host())
}

func TestABackupThatStandsStillIsAProblem(t *testing.T) {
	l, rn := newTestRunner(t)
	job := l.OpenBackup("nightly", begin, taken)
	r := &run{record: job}
	rn.runs[job.Number] = r
	var progress problems.Progress
	for _, active := range []bool{true, false, true} {
		for range 30 {
			r.active.Store(active)
			progress.Sample(l.View, []*api.Job{rn.Describe(l.View, job)})
			rn.Excuse(l.View, &progress)
		}
		found := problems.List(problems.Facts{View: l.View, Progress: progress, Jobs: []*api.Job{rn.Describe(l.View, job)}})
		if slices.ContainsFunc(found, func(p *api.Problem) bool { return p.Kind == "job_stalled" && p.Count == 1 }) == active {
			t.Errorf("with active %t, whether the job has stalled is wrong", active)
		}
	}
}

// Errors quote paths, such as that of the coordinator's own folder, and protobuf refuses a string that is not UTF-8.
func TestTroubleThatIsNotUTF8LeavesJobsListed(t *testing.T) {
	const trouble = "write /data/caf\xe9/spool: no space left on device"
	l, rn := newTestRunner(t)
	job := l.OpenBackup("troubled")
	rn.runs[job.Number] = &run{notes: backupjob.Notes{Trouble: trouble, Bottleneck: trouble}}
	page := &api.ListJobsResponse{Jobs: []*api.Job{rn.Describe(l.View, job)}}
	if _, err := proto.Marshal(page); err != nil || !strings.Contains(page.Jobs[0].Reason, "no space left") {
		t.Errorf("the jobs are %v, and sending them gives %v", page, err)
	}
}
