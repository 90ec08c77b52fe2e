package quota

import (
	"context"
	"math"
	"os/exec"
	"runtime"
	"testing"
	"time"

	"github.com/prometheus/procfs"
)

func TestAProcessGetsItsShareHoweverLateItIsLookedAt(t *testing.T) {
	for _, late := range []time.Duration{0, time.Millisecond, 30 * time.Millisecond} {
		for _, rate := range []float64{1, 1.7} { // of spending while it runs
			a := account{share: 0.2}
			var passed, spent time.Duration
			for runs, next := true, shortestRun; passed < time.Minute; {
				var cost time.Duration
				if runs {
					cost = time.Duration(rate * float64(next+late))
				}
				passed, spent = passed+next+late, spent+cost
				runs, next = a.settle(next+late, cost)
			}
			if got := spent.Seconds() / passed.Seconds(); math.Abs(got-a.share) > 0.002 {
				t.Errorf("%v late, at a rate of %v: it got a share of %.3f", late, rate, got)
			}
		}
	}
}

func TestAnIdleProcessSavesLittle(t *testing.T) {
	a := account{share: 0.2}
	a.settle(time.Hour, 0)
	if runs, _ := a.settle(0, longestSaving/5); runs {
		t.Errorf("it still has %v", a.credit)
	}
}

func TestAProcessInDebtIsStoppedUntilTheHoldEnds(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("needs Linux")
	}
	busy := exec.CommandContext(t.Context(), "sh", "-c", "while :; do :; done")
	if err := busy.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = busy.Wait() }) // the test's end has killed it
	pid := busy.Process.Pid
	process, err := procfs.NewProc(pid)
	if err != nil {
		t.Fatal(err)
	}
	await := func(stopped bool) {
		began := time.Now() // a test that timed out would leave the process spinning
		for stat, err := process.Stat(); (stat.State == "T") != stopped; stat, err = process.Stat() {
			if time.Sleep(time.Millisecond); err != nil || time.Since(began) > time.Minute {
				t.Fatalf("the process is in state %s: %v", stat.State, err)
			}
		}
	}
	ctx, cancel := context.WithCancel(t.Context())
	held := make(chan error)
	go func() { held <- Hold(ctx, pid, 1e-6, func() (time.Duration, error) { return CPUTime(pid) }) }()
	await(true)
	cancel()
	if err := <-held; err != nil {
		t.Error(err)
	}
	await(false)
}
