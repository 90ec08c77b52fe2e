package process

import (
	"context"
	"errors"
	"io"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func TestAStopEndsAtItsLimitWhateverHangs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		began := time.Now()
		err := RunUntilStopped(ctx, StopLimit, func() error { <-t.Context().Done(); return nil })
		if took := time.Since(began) - time.Hour; err == nil || took != 7*time.Second {
			t.Errorf("the stop gave %v after %v", err, took)
		}
		if err := RunUntilStopped(ctx, StopLimit, func() error { time.Sleep(time.Second); return io.EOF }); !errors.Is(err, io.EOF) {
			t.Errorf("a stop in time gave %v", err)
		}
	})
}

// Paused peers hold both steps to their limits. That is no fault of this process, and must not fail its stop.
func TestSlowPeersLeaveAStopTimeToClose(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		asked, cancel := context.WithCancel(t.Context())
		cancel()
		var took []time.Duration
		stuck := func(ctx context.Context) {
			began := time.Now()
			<-ctx.Done()
			took = append(took, time.Since(began))
		}
		const closing = 900 * time.Millisecond
		err := RunUntilStopped(asked, StopLimit, func() error {
			Config{CleanStop: true}.BeforeStop(stuck, stuck)
			time.Sleep(closing)
			return nil
		})
		if err != nil {
			t.Errorf("the stop gave %v", err)
		}
		time.Sleep(closing)
		Config{CleanStop: true}.BeforeStop(func(context.Context) {}, stuck)
		if want := []time.Duration{5 * time.Second, time.Second, 2 * time.Second}; !slices.Equal(took, want) {
			t.Errorf("a stuck handover, the drain after it, and a drain after a quick one took %v, want %v", took, want)
		}
	})
}
