package rig

import (
	"os/exec"
	"slices"
)

// crowded runs its arguments at the lowest priority, with timers that may be 1 ms late. Go's monitor
// thread otherwise wakes every 20 µs for a while after each packet, which is a quarter of the CPU of
// a node on a slow link.
const crowded = `echo 1000000 >/proc/self/timerslack_ns; exec nice -n 19 "$@"`

// giveWay makes one of a crowd of nodes take only the CPU that the coordinators, the links and the
// store leave. On machines of their own those would not compete with nodes at all; at equal priority,
// each has no more claim than one node in a thousand.
func giveWay(command *exec.Cmd) {
	command.Args = slices.Concat([]string{"sh", "-c", crowded, "sh", command.Path}, command.Args[1:])
	command.Path, command.Err = exec.LookPath("sh")
	// Linux shares the CPU among sessions first, so a priority counts only within one.
	command.SysProcAttr.Setsid, command.SysProcAttr.Setpgid = false, true
}
