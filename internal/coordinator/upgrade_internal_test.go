package coordinator

import (
	"fmt"
	"strings"
	"testing"

	"github.com/longshore-db/longshore/api"
)

func TestTheStepsOfAnUpgrade(t *testing.T) {
	old, upgraded, marked := &api.Versions{Oldest: 4, Newest: 4}, &api.Versions{Oldest: 4, Newest: 5}, &api.Versions{Oldest: 5, Newest: 5}
	for name, test := range map[string]struct {
		required     uint32
		processes    []*api.Versions // nil for one that does not answer
		require, use uint32
		waitingFor   string
	}{
		"nothing is new":         {required: 4, processes: []*api.Versions{old, nil}},
		"one is old":             {required: 4, processes: []*api.Versions{upgraded, old}, waitingFor: "1"},
		"one is down":            {required: 4, processes: []*api.Versions{nil, upgraded}, waitingFor: "0"},
		"all are new":            {required: 4, processes: []*api.Versions{upgraded, upgraded}, require: 5},
		"one is newer still":     {required: 4, processes: []*api.Versions{upgraded, {Oldest: 4, Newest: 6}}, require: 5},
		"a folder is not marked": {required: 5, processes: []*api.Versions{marked, upgraded}, waitingFor: "1"},
		"one stopped halfway":    {required: 5, processes: []*api.Versions{marked, nil}, waitingFor: "1"},
		"all folders are marked": {required: 5, processes: []*api.Versions{marked, marked}, use: 5},
	} {
		state := &api.UpgradeResponse{ClusterVersion: 4, RequiredVersion: test.required}
		for i, versions := range test.processes {
			state.Processes = append(state.Processes, &api.ProcessVersions{Name: fmt.Sprint(i), Versions: versions})
		}
		step := nextUpgradeStep(state)
		if step.GetRequireVersion() != test.require || step.GetUseVersion() != test.use || strings.Join(state.WaitingFor, " ") != test.waitingFor {
			t.Errorf("%s: the step is %v, waiting for %v", name, step, state.WaitingFor)
		}
	}
}
