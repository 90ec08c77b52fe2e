package node

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestPatchesTakeTurnsOnlyBesideClients(t *testing.T) {
	const commit = 10 * time.Millisecond
	for name, c := range map[string]struct {
		clients     bool
		bytes       int
		first, want time.Duration
	}{
		"no clients":      {false, patchRoom, commit, commit},
		"small batches":   {true, patchRoom / 8, commit, commit},
		"large batches":   {true, 2 * patchRoom, commit, 5 * commit},
		"a stalled shard": {true, patchRoom, time.Hour, patchHold + 4*commit},
	} {
		synctest.Test(t, func(t *testing.T) {
			turns, began := newPatchTurns(), time.Now()
			write := func(took time.Duration) {
				_ = turns.take(t.Context(), c.clients, c.bytes, func() error { time.Sleep(took); return nil })
			}
			var first, others sync.WaitGroup
			first.Go(func() { write(c.first) })
			synctest.Wait()
			for range 4 {
				others.Go(func() { write(commit) })
			}
			if others.Wait(); time.Since(began) != c.want {
				t.Errorf("with %s, four more batches took %v", name, time.Since(began))
			}
			first.Wait()
		})
	}
}
