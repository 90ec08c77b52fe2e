package chaos_test

import (
	"cmp"
	"flag"
	"testing"

	"github.com/longshore-db/longshore/internal/lab/chaos"
)

var allTrials = flag.Bool("trials", false, "run a seed of each trial; all of them take minutes")

// failedOnce holds a seed for each trial that has found a bug. journal/testing/lasting-faults.md says which.
var failedOnce = map[string]uint64{"rot": 101007, "forgotten connections": 100201, "small disks": 100301, "slow syncs": 460118, "zone outage": 460074}

// TestTrials runs the trials on real processes. CI runs two of them, and test/whole has lasting faults on a simulated clock.
func TestTrials(t *testing.T) {
	if !*allTrials {
		t.Skip("needs -trials")
	}
	t.Parallel()
	for _, name := range chaos.Trials() {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			mustPass(t, chaos.Options{Seed: cmp.Or(failedOnce[name], 1), Trial: name})
		})
	}
}
