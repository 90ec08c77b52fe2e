package coordinator

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/longshore-db/longshore/internal/base/parallel"
)

func TestALeadersOwnPauseDoesNotEndASession(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var expired atomic.Bool
		w := &watchdog{expire: func() { expired.Store(true) }, slack: func() time.Duration { return 0 }}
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

func TestAConfirmationThatTakesSecondsIsNotBegunAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		c := &coordinator{}
		slow := func(ctx context.Context) error {
			parallel.Sleep(ctx, 5*stallCheck)
			return ctx.Err()
		}
		if err := c.unlessStalled(ctx, slow); err != nil {
			t.Fatal(err)
		}
		time.AfterFunc(3*stallCheck/2, func() { c.stalled.Store(new("keepers are away")) })
		began := time.Now()
		if err := c.unlessStalled(ctx, slow); err == nil || time.Since(began) != 2*stallCheck {
			t.Errorf("once the reason was known, it returned %v after %v", err, time.Since(began))
		}
	})
}
