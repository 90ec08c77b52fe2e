package coordinator

import (
	"testing"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/coordinator/restore"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/plan"
)

func TestARestoreGoesOnWhosePlanTheFifthReleaseBegan(t *testing.T) {
	const fifthReleasesPlanner = 4
	l := newTestLeader(t)
	open := l.openRestore("monday", "a")
	job := open.GetOpenJob().Job
	job.Planner = fifthReleasesPlanner
	l.apply(open)
	if l.turn(); job.State != pb.JobRecord_RUNNING {
		t.Errorf("the job is %v: %s", job.State, l.describe(job).Reason)
	}
}

// A coordinator of the fifth release may have to finish a plan until `upgrade finish`.
func TestAPlanIsFinishedByThePlannerThatItsClusterBeganItWith(t *testing.T) {
	split := func(version uint32) plan.Split {
		return plan.NewSplitter([]plan.Table{{}}, plan.Options{Nodes: 3, Version: version}).Finish()
	}
	for cluster, planner := range map[uint32]uint32{5: 4, 6: 5, 7: 5} {
		job := restore.NewJob(&api.RestoreRequest{}, nil, 3, split(restore.Planner(cluster, func() []uint32 { return []uint32{5, 5, 7} })))
		if err := restore.CheckSplit(job, split(job.Planner)); err != nil || job.Planner != planner {
			t.Errorf("at version %d, the planner is %d: %v", cluster, job.Planner, err)
		}
	}
}

func TestAPlanSuitsACoordinatorOfTheSixthReleaseInAClusterAtVersion5(t *testing.T) {
	const sixthReleasesPlanner = 5
	if planner := restore.Planner(5, func() []uint32 { return []uint32{7, 6, 7} }); planner != sixthReleasesPlanner {
		t.Errorf("the planner is %d", planner)
	}
}
