package cli

import (
	"fmt"
	"strings"
	"testing"

	"github.com/longshore-db/longshore/api"
)

func TestASummaryNamesAFewNodesAndCountsTheRest(t *testing.T) {
	var nodes []string
	for i := range 56 {
		nodes = append(nodes, fmt.Sprint("node-", i))
	}
	for _, job := range []*api.Job{
		{Kind: "restore", State: api.JobSucceeded, ExemptNodes: nodes},
		{Kind: "standby", State: api.JobSucceeded, Following: &api.Following{NodesBehind: nodes}},
	} {
		if summary := fmt.Sprint(summarizeJob(job)); strings.Count(summary, "node-") != 5 || !strings.Contains(summary, "and 51 more") {
			t.Errorf("the summary is\n%s", summary)
		}
	}
}

func TestAProgressLineGivesNoRateThatANewLeaderHasNotMeasured(t *testing.T) {
	for want, left := range map[string]float64{"1m40s left": 100, "0 B/s, time left unknown": -1} {
		if got := describePace(&api.Job{State: api.JobRunning, Phase: "load", SecondsLeft: left}); got != want {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}

func TestAProgressLineSaysWhatIsUnknown(t *testing.T) {
	for want, left := range map[string][2]float64{
		"1 B/s, time left unknown":                        {-1, -1},
		"1 B/s, 1m40s left, unknown when all tables open": {100, -1},
		"1 B/s, 1m40s left":                               {100, 0},
	} {
		job := &api.Job{State: api.JobRunning, Phase: "load", Rate: 1, ReadyCopies: 2, SecondsLeft: left[0], ReadySecondsLeft: left[1]}
		if got := describePace(job); got != want {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}
