package limits

import (
	"os"
	"runtime"
	"strconv"

	"golang.org/x/sys/unix"
)

// KeepThreadsInTurn stops the threads of a process that has one core from interrupting each other.
//
// Go wakes a thread whenever there is new work, and its monitor every few microseconds. On one core each of those takes the core
// from the thread that would have done the work next anyway. Under Linux's batch policy they get the same share, but wait until
// the running thread blocks or has had its slice, which is about a millisecond. A policy that an operator has chosen stays.
func KeepThreadsInTurn() {
	if runtime.NumCPU() == 1 {
		makeThreadsBatch()
		makeThreadsBatch() // a thread inherits its policy, so this is for any that began meanwhile
	}
}

// makeThreadsBatch ignores errors, since the policy only saves time.
func makeThreadsBatch() {
	threads, _ := os.ReadDir("/proc/self/task")
	for _, thread := range threads {
		id, _ := strconv.Atoi(thread.Name())
		if attr, err := unix.SchedGetAttr(id, 0); err == nil && attr.Policy == unix.SCHED_NORMAL && attr.Flags == 0 {
			attr.Policy = unix.SCHED_BATCH
			_ = unix.SchedSetAttr(id, attr, 0)
		}
	}
}
