package chaos

import (
	"errors"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/longshore-db/longshore/internal/base/knownbug"
)

func TestTrialsOnlyAddToASeedsFaults(t *testing.T) {
	for _, trial := range trials {
		for seed := range uint64(50) {
			plain, adapted := newSchedule(seed, DefaultDuration, nil), trial.adapt(newSchedule(seed, DefaultDuration, nil), seed)
			if trial.kind == forget {
				plain.rounds[len(plain.rounds)-1].calm += forgetRecovery
			}
			for i, r := range adapted.rounds {
				adapted.rounds[i].faults = slices.DeleteFunc(r.faults, func(f fault) bool { return f.kind == trial.kind })
			}
			if !reflect.DeepEqual(plain.rounds, adapted.rounds) {
				t.Fatalf("the trial %q changes the faults of seed %d", trial.name, seed)
			}
		}
	}
}

func TestSeedsChooseEveryTrialAndNone(t *testing.T) {
	chosen := map[string]bool{}
	for seed := range uint64(100) {
		chosen[Options{Seed: seed, Trial: AnyTrial}.trial().name] = true
		if name := (Options{Seed: seed}).trial().name; name != "" {
			t.Fatalf("seed %d has the trial %q, though none was asked for", seed, name)
		}
	}
	if len(chosen) != len(trials)+1 {
		t.Errorf("100 seeds choose only %v", chosen)
	}
}

func TestARunWithABrokenPathLeavesTimeForAWrite(t *testing.T) {
	const seed, leastWaitForRelay = 930107, 3 * time.Second
	s := withExtraFaults(Options{Seed: seed, Trial: largePackets}.trial().adapt(newSchedule(seed, DefaultDuration, nil), seed), seed)
	var err error
	if !slices.ContainsFunc(s.rounds, func(r round) bool { return r.calm > leastWaitForRelay }) {
		err = errors.New("no calm outlasts the wait for a relay")
	}
	knownbug.Expect(t, "`lab chaos` can fail a sound cluster if a path breaks just as its nodes restart", "no calm", err)
}
