package replication

import (
	"slices"
	"testing"
)

// In TestSimulation a snapshot travels as fast as a message, so the log of a member without data hardly ever gets ahead of it.
func TestASlowSnapshotFillsAMemberThatHasLaterEntries(t *testing.T) {
	runSeeds(t, func(w *world) {
		w.shape.snapshotTime = 8 * defaultBeat
		w.begin()
		for _, r := range w.catalog.records {
			r.fillAt = fillWays - 1 // at once, and by a snapshot
		}
		if !w.runUntil(servesWithin, func() bool {
			return !slices.ContainsFunc(w.catalog.records, func(r *simRecord) bool { return r.unfilled != 0 })
		}) {
			w.failf("some member is never filled%s", w.describe())
		}
		w.clients.finish()
	})
}
