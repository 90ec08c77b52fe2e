package limits

import (
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"strconv"
	"strings"
	"testing"

	"golang.org/x/sys/unix"
)

const policyChild = "LONGSHORE_TEST_POLICY_CHILD"

// Go counts the cores when a process starts, so each case has its own.
func TestThreadsKeepInTurnOnlyOnOneCore(t *testing.T) {
	if os.Getenv(policyChild) != "" {
		KeepThreadsInTurn()
		fmt.Println("policies", threadPolicies(t))
		return
	}
	own, err := unix.SchedGetAttr(0, 0)
	if err != nil || own.Policy != unix.SCHED_NORMAL || own.Flags != 0 {
		t.Skip("the test does not run under the usual policy:", err)
	}
	for cores, policy := range map[int]uint32{1: unix.SCHED_BATCH, 2: unix.SCHED_NORMAL} {
		if cores > runtime.NumCPU() {
			continue
		}
		output := make(chan string)
		go func() { output <- runChild(t, cores) }()
		if got, want := <-output, fmt.Sprintln("policies", map[uint32]bool{policy: true}); !strings.Contains(got, want) {
			t.Errorf("on %d cores, want %sgot %s", cores, want, got)
		}
	}
}

// runChild runs the test in a process that inherits the calling thread's cores. That thread ends with its goroutine.
func runChild(t *testing.T, cores int) string {
	runtime.LockOSThread()
	var all, few unix.CPUSet
	if err := unix.SchedGetaffinity(0, &all); err != nil {
		return err.Error()
	}
	for core := 0; few.Count() < cores; core++ {
		if all.IsSet(core) {
			few.Set(core)
		}
	}
	if err := unix.SchedSetaffinity(0, &few); err != nil {
		return err.Error()
	}
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	child.Env = append(os.Environ(), policyChild+"=1")
	output, _ := child.CombinedOutput() // a failure shows in it
	return string(output)
}

func threadPolicies(t *testing.T) map[uint32]bool {
	threads, err := os.ReadDir("/proc/self/task")
	if err != nil {
		t.Fatal(err)
	}
	policies := map[uint32]bool{}
	for _, thread := range threads {
		id, _ := strconv.Atoi(thread.Name())
		if attr, err := unix.SchedGetAttr(id, 0); err == nil {
			policies[attr.Policy] = true
		}
	}
	return policies
}
