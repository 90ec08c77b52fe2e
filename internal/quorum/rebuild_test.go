package quorum

import (
	"log/slog"
	"testing"
	"time"
)

func TestALaterRebuildWinsOverOneThatWasRepeated(t *testing.T) {
	c := startedCluster(t)
	c.write(3, 10)
	c.settle()
	c.crash(c.all...)
	earlier, later := c.all[0], c.all[2]
	for _, co := range []*coordinator{earlier, earlier, later} {
		check(t, Rebuild(co.disk, dataDir, slog.New(slog.DiscardHandler)))
		time.Sleep(2 * time.Millisecond) // rebuilds are ordered by the millisecond
	}
	c.start(c.all[1:]...)
	c.write(1, 10)
	want := later.LastRebuild()
	c.start(earlier)
	c.eventually("all know of one rebuild", func() bool { return earlier.LastRebuild() == later.LastRebuild() })
	if got := later.LastRebuild(); got != want {
		t.Fatalf("the rebuild of %d gave way to that of %d", want, got)
	}
	c.settle()
}
