package simulation

import (
	"testing"

	"github.com/longshore-db/longshore/internal/coordinator/restore"
)

func TestFirstTablesKeepTheStoreOnlyWhileTheyUseIt(t *testing.T) {
	for name, speed := range map[string]int64{"they load": 4 << 20, "they crawl": 100 << 10, "they stand still": 0} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 1, 6, 3)
			job := w.submit("a", []int64{200 << 20, 400 << 20})
			pending := func() bool { return restore.Orders(w.view)[0].FirstPending }
			if w.step(); pending() {
				t.Fatal("no table is wanted first, and yet the others wait")
			}
			commands, _ := restore.First(w.catalog, job, []string{"a/0000000"})
			w.must(commands...)
			for range 6 {
				if w.step(); !pending() {
					t.Fatal("the others do not wait for the first table")
				}
			}
			for _, n := range w.nodes {
				n.speed = speed
			}
			steps := w.until("the others go on", func() bool { return !pending() })
			if loads := speed == 4<<20; loads != (steps > 10) || job.BytesSealed > 300<<20 {
				t.Errorf("the others went on after %d steps, with %d bytes sealed", steps, job.BytesSealed)
			}
		})
	}
}
