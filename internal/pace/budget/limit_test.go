package budget

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

func TestALimitGivesNoMoreThanItsRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var l Limit
		move := func(bytes int) time.Duration {
			began := time.Now()
			for bytes > 0 {
				step := l.Step(bytes)
				_ = l.Wait(t.Context(), int64(step))
				bytes -= step
			}
			return time.Since(began).Round(time.Millisecond)
		}
		if took := move(1 << 30); took != 0 {
			t.Errorf("with no limit, work took %v", took)
		}
		if l.Set(1000, false); move(10) != 10*time.Millisecond {
			t.Error("a new limit has credit")
		}
		time.Sleep(time.Hour) // idle time earns next to nothing
		if took := move(10_000); took < 10*time.Second-queueTime || took > 10*time.Second {
			t.Errorf("10,000 bytes at 1,000 a second took %v", took)
		}
	})
}

func TestAWaitFollowsChangesOfItsLimit(t *testing.T) {
	for name, c := range map[string]struct {
		before, after int64
		paused        bool
		want          time.Duration
	}{
		"lifted":    {1, 0, false, time.Minute},
		"raised":    {1, 1000, false, time.Minute + time.Second},
		"resumed":   {0, 0, true, time.Minute},
		"cancelled": {1, 1, false, 2 * time.Minute},
	} {
		synctest.Test(t, func(t *testing.T) {
			var l Limit
			l.Set(c.before, c.paused)
			time.AfterFunc(time.Minute, func() { l.Set(c.after, false) })
			ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
			defer cancel()
			began := time.Now()
			err := l.Wait(ctx, 1060)
			if took := time.Since(began); took.Round(time.Second) != c.want || (err != nil) != (name == "cancelled") {
				t.Errorf("%s, the wait took %v and gave %v", name, took, err)
			}
		})
	}
}

func TestARefusedRequestPaysNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var l Limit
		l.Set(1000, false)
		began := time.Now()
		if !l.Admit(t.Context(), 2500, time.Second) || l.Admit(t.Context(), 1e6, time.Second) || time.Since(began) > 0 {
			t.Fatal("the first request must start on credit, and the second be refused at once")
		}
		time.Sleep(2 * time.Second)
		if !l.Admit(t.Context(), 1, time.Second) || time.Since(began) != 2500*time.Millisecond {
			t.Errorf("the third was answered after %v", time.Since(began))
		}
	})
}
