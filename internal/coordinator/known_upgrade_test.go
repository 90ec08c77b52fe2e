package coordinator

import (
	"fmt"
	"testing"

	"github.com/longshore-db/longshore/internal/base/knownbug"
	"github.com/longshore-db/longshore/internal/pb"
)

func TestARestoreGoesOnWhosePlanTheFifthReleaseBegan(t *testing.T) {
	const fifthReleasesPlanner = 4
	l := newTestLeader(t)
	open := l.openRestore("monday", "a")
	job := open.GetOpenJob().Job
	job.Planner = fifthReleasesPlanner
	l.apply(open)
	l.turn()
	var err error
	if job.State != pb.JobRecord_RUNNING {
		err = fmt.Errorf("the job is %v: %s", job.State, l.describe(job).Reason)
	}
	knownbug.Expect(t, "An upgrade from the fifth release cancels a restore whose plan is being written", "CANCELLED: an earlier release began its plan", err)
}
