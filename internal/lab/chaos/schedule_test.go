package chaos

import (
	"reflect"
	"slices"
	"testing"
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
