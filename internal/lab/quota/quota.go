// Package quota holds a process to a share of a processor, as a small virtual machine does. Work that the machine
// would do for it elsewhere, such as a network tunnel's, can be charged to the same share.
//
// It stops and continues the process with signals. That needs Linux, but neither root nor a cgroup, and
// the process cannot find its quota and size itself by it.
package quota

import (
	"context"
	"errors"
	"fmt"
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/longshore-db/longshore/internal/base/parallel"
)

const (
	// A process that has run out stays stopped until it has earned a period's share.
	period = 40 * time.Millisecond
	// One that is idle saves the share of longestSaving at most.
	longestSaving = 100 * time.Millisecond
	shortestRun   = time.Millisecond
)

// An account earns a share of the time that passes, and pays for what is spent.
type account struct {
	share  float64
	credit time.Duration // negative after an overrun, which is thus always paid for
}

// settle records what has been spent in some time. It returns whether the process may run, and when to look again.
func (a *account) settle(passed, spent time.Duration) (runs bool, next time.Duration) {
	earned := func(d time.Duration) time.Duration { return time.Duration(a.share * float64(d)) }
	a.credit = min(a.credit+earned(passed)-spent, earned(longestSaving))
	if a.credit <= 0 {
		return false, period - time.Duration(float64(a.credit)/a.share)
	}
	return true, max(a.credit/2, shortestRun) // what is charged besides may double the rate of spending
}

// Hold keeps a process to a share of the time until ctx ends, and then leaves it running.
// spent returns all that has been charged to the process so far.
func Hold(ctx context.Context, pid int, share float64, spent func() (time.Duration, error)) (err error) {
	process, err := os.FindProcess(pid)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, process.Signal(syscall.SIGCONT), process.Release()) }()
	before, err := spent()
	if err != nil {
		return err
	}
	signals := map[bool]os.Signal{true: syscall.SIGCONT, false: syscall.SIGSTOP}
	a := account{share: share}
	for then, ran, wait := time.Now(), true, shortestRun; parallel.Sleep(ctx, wait); {
		total, err := spent()
		if err != nil {
			return err
		}
		now := time.Now()
		var runs bool
		if runs, wait = a.settle(now.Sub(then), total-before); runs != ran {
			if err := process.Signal(signals[runs]); err != nil {
				return err
			}
		}
		then, before, ran = now, total, runs
	}
	return nil
}

// CPUTime returns what all of a process's threads have used. The counts in /proc are too coarse for a period.
func CPUTime(pid int) (time.Duration, error) {
	const schedulerClock = 2
	var used unix.Timespec
	if err := unix.ClockGettime(int32(^pid<<3|schedulerClock), &used); err != nil { // as clock_getcpuclockid names it
		return 0, fmt.Errorf("read the processor time of process %d, which needs Linux: %w", pid, err)
	}
	return time.Duration(used.Nano()), nil
}
