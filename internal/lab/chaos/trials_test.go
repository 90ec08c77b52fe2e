package chaos_test

import (
	"cmp"
	"errors"
	"flag"
	"os"
	"slices"
	"testing"

	"github.com/longshore-db/longshore/internal/base/knownbug"
	"github.com/longshore-db/longshore/internal/lab/chaos"
)

var allTrials = flag.Bool("trials", false, "run a seed of every trial, which takes minutes")

// failedOnce holds a seed for each trial that has found a bug. journal/testing/lasting-faults.md says which.
var failedOnce = map[string]uint64{"rot": 101007, "forgotten connections": 100201, "small disks": 100301, "slow syncs": 460118}

// TestTrials runs one trial of the network and one of disks, or with -trials all of them.
func TestTrials(t *testing.T) {
	t.Parallel()
	for _, name := range chaos.Trials() {
		if !*allTrials && !slices.Contains([]string{"broken path", "frozen disk"}, name) {
			continue
		}
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			mustPass(t, chaos.Options{Seed: cmp.Or(failedOnce[name], 1), Trial: name})
		})
	}
}

func TestADrainBesideAZoneOutageDoublesUpNoShard(t *testing.T) {
	if !*allTrials {
		t.Skip("needs -trials")
	}
	t.Parallel()
	result := run(t, chaos.Options{Seed: 460074, Trial: "zone outage"})
	if len(result.Violations) == 1 {
		t.Cleanup(func() {
			if t.Skipped() {
				_ = os.RemoveAll(result.Dir) // only an unexpected failure keeps its logs
			}
		})
		knownbug.Expect(t, "A shard can briefly have two replicas in one zone after that zone's outage",
			"with two replicas in one zone", errors.New(result.Violations[0].String()))
	}
	checkPassed(t, result)
}
