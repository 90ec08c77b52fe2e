package budget

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestADiskThatWasLatelyTheLimitTakesOnlyABacklogOfRequests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := &Budget{DeviceReads: func() int64 { return 0 }}
		const backlog = backlogWindows * minWindow
		end := b.Begin(t.Context(), minWindow)
		if b.Limiting() || b.Backlogged(2*backlog) {
			t.Error("the disk is the limit before any write has waited")
		}
		go func() { b.Begin(t.Context(), minWindow)() }()
		synctest.Wait()
		end()
		time.Sleep(limitMemory / 2)
		if b.Busy() || !b.Limiting() || !b.Backlogged(2*backlog) || b.Backlogged(backlog/2) {
			t.Error("the disk does not bound the requests once its queue has run empty")
		}
		if time.Sleep(limitMemory); b.Limiting() || b.Backlogged(2*backlog) {
			t.Error("the disk is still the limit long after a write last waited")
		}
	})
}

func TestAWaitForTheProcessorIsNoQueueAtTheLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var b Budget
		b.waits.note(new(turns).take(func() error { time.Sleep(30 * ms); return nil }))
		for _, c := range []struct{ pause, delay, want time.Duration }{{0, 20 * ms, 0}, {0, 50 * ms, 20 * ms}, {time.Second, 20 * ms, 20 * ms}} {
			time.Sleep(c.pause)
			b.NoteDelay(100, c.delay)
			if b.endLinkStep(); b.step.Delay != c.want {
				t.Errorf("%v after a wait of 30 ms, a delay of %v counts as %v, want %v", c.pause, c.delay, b.step.Delay, c.want)
			}
		}
	})
}
