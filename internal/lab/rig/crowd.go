package rig

import (
	"os/exec"
	"slices"
)

// giveWay makes one of a crowd of nodes take only the CPU that the coordinators, the links and the
// store leave. On machines of their own those would not compete with nodes at all; at equal priority,
// each gets one share in a thousand.
func giveWay(command *exec.Cmd) {
	command.Args = slices.Concat([]string{"nice", "-n", "19", command.Path}, command.Args[1:])
	command.Path, command.Err = exec.LookPath("nice")
	// Linux shares the CPU among sessions first, so a priority counts only within one.
	command.SysProcAttr.Setsid, command.SysProcAttr.Setpgid = false, true
}
