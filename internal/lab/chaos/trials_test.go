package chaos_test

import (
	"flag"
	"slices"
	"testing"

	"github.com/longshore-db/longshore/internal/lab/chaos"
)

var allTrials = flag.Bool("trials", false, "run a seed of every trial, which takes minutes")

// TestTrials runs one trial of the network and one of disks, or with -trials all of them.
func TestTrials(t *testing.T) {
	t.Parallel()
	for _, name := range chaos.Trials() {
		if !*allTrials && !slices.Contains([]string{"broken path", "frozen disk"}, name) {
			continue
		}
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			mustPass(t, chaos.Options{Seed: 1, Trial: name})
		})
	}
}
