package problems

import (
	"errors"
	"fmt"
	"testing"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/base/knownbug"
	"github.com/longshore-db/longshore/internal/pb"
)

func TestAJobThatDoesNotSettleIsAProblemWhateverElseChanges(t *testing.T) {
	stalls := func(busy bool) bool {
		f := Facts{View: newView(), Jobs: []*api.Job{{Id: "stuck", State: api.JobRunning, Phase: "settle"}}}
		for i := range 4 * int(stalledAfter/SampleEvery) {
			if busy && i%10 == 0 {
				node := &pb.NodeRecord{Name: fmt.Sprint("a", 10+i), Zone: "a"}
				f.Apply(uint64(100+i), &pb.Batch{Commands: []*pb.Command{{Kind: &pb.Command_Register{Register: node}}}})
			}
			f.Progress.Sample(f.View, f.Jobs)
		}
		return len(stalledJobs(f)) > 0
	}
	if !stalls(false) {
		t.Fatal("the job is no problem in a quiet cluster")
	}
	var err error
	if !stalls(true) {
		err = errors.New("the job is no problem")
	}
	knownbug.Expect(t, "Other work can hide that a restore has stalled in `split` or `settle`", "no problem", err)
}

func TestAStandbyThatGetsNoNearerToItsNextPointIsSoonAProblem(t *testing.T) {
	standby := &api.Job{Id: "standby", State: api.JobRunning, Phase: "patch", Point: "a", Following: &api.Following{CaughtUp: true, NewestPoint: "b"}}
	f := Facts{View: newView(), Jobs: []*api.Job{standby}}
	for range 4 * int(stalledAfter/SampleEvery) {
		f.Progress.Sample(f.View, f.Jobs)
	}
	var err error
	if len(stalledJobs(f)) == 0 {
		err = errors.New("the standby is no problem")
	}
	knownbug.Expect(t, "`status` names a standby that makes no progress only after five minutes", "no problem", err)
}
