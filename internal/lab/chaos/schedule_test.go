package chaos

import (
	"context"
	"reflect"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/longshore-db/longshore/internal/lab/chaos/history"
	"github.com/longshore-db/longshore/internal/lab/chaos/workload"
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

// No calm of this seed outlasts the 3.5 s in which a node joins from behind a broken path.
func TestARunWithABrokenPathLeavesTimeForAWrite(t *testing.T) {
	const seed = 930107
	s := withExtraFaults(Options{Seed: seed, Trial: largePackets}.trial().adapt(newSchedule(seed, DefaultDuration, nil), seed), seed)
	for recovery, sound := range map[time.Duration]bool{3500 * time.Millisecond: true, time.Hour: false} {
		synctest.Test(t, func(t *testing.T) {
			n := &nemesis{schedule: s, record: workload.NewRecorder()}
			write := time.AfterFunc(time.Hour, func() { n.record.Add(history.Event{Op: history.Put, Outcome: history.OK}) })
			defer write.Stop()
			var faults atomic.Int64
			n.run(t.Context(), func(_ context.Context, f *fault) error {
				faults.Add(1)
				write.Stop()
				n.record.Addf(history.Fault, "%s", f.kind)
				if time.Sleep(f.lasts); faults.Add(-1) == 0 {
					write.Reset(recovery)
				}
				return nil
			})
			events := n.record.Events()
			first := slices.IndexFunc(events, func(e history.Event) bool { return e.Op == history.Put })
			if amid := first >= 0 && history.Count(events[first:]).Faults > 0; amid != sound {
				t.Errorf("with a cluster that recovers in %v, a write was acknowledged between faults: %v", recovery, amid)
			}
		})
	}
}
