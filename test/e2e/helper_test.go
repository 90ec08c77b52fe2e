package e2e

import (
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
)

// The lock that tells `up` and `down` that a pid is still the process's must die with the process.
func TestACredentialHelperDoesNotKeepADeadProcessAlive(t *testing.T) {
	o := newOperator(t)
	s := o.importData("b", tiny)
	pidFile, config := filepath.Join(o.work, "helper.pid"), filepath.Join(o.work, "config")
	helper := "[default]\ncredential_process = echo $$ > " + pidFile + " && exec sleep 600\n"
	o.must(os.WriteFile(config, []byte(helper), 0o600))
	o.with("AWS_ACCESS_KEY_ID=", "AWS_SECRET_ACCESS_KEY=", "AWS_CONFIG_FILE="+config).up(3)
	leader := o.leadingCoordinator()
	restore := o.start("restore", s.url)
	var pid int
	o.eventually(func() (err error) {
		text, _ := os.ReadFile(pidFile) // it may not be there yet
		pid, err = strconv.Atoi(strings.TrimSpace(string(text)))
		return err
	})
	defer func() { _ = syscall.Kill(pid, syscall.SIGKILL) }()
	o.must(restore.cmd.Process.Kill())
	cluster := o.processes()
	server, err := cluster.Pid(leader)
	o.must(err)
	o.must(syscall.Kill(server, syscall.SIGKILL))
	o.eventually(func() error {
		server, err := cluster.Pid(leader)
		return unless(err == nil && server == 0, "%s is dead, and is said to have the pid %d (%v)", leader, server, err)
	})
}
