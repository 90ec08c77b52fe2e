package coordinator

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestALeadersOwnPauseDoesNotEndASession(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var expired atomic.Bool
		w := &watchdog{expire: func() { expired.Store(true) }}
		after := func(d time.Duration, want bool, when string) {
			t.Helper()
			time.Sleep(d)
			if synctest.Wait(); expired.Load() != want {
				t.Fatalf("%s, having expired is %v", when, !want)
			}
		}
		w.arm()
		// In a paused process the timer fires once, and late.
		w.timer.Stop()
		time.Sleep(time.Hour)
		w.step()
		after(beat, false, "just after a pause")
		w.disarm()
		after(time.Hour, false, "while a report is taken")
		w.arm()
		after(silence-time.Millisecond, false, "before the silence is over")
		after(time.Millisecond, true, "once it is")
	})
}
