package e2e

import (
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
)

// These clusters have three nodes and so no witnesses: after a crash of all, the others wait to hear from the process
// that cannot read its disk.

// failReads makes the log of a stopped process give input/output errors, and returns what ends them.
func (o *operator) failReads(name string) (mend func()) {
	if runtime.GOOS != "linux" {
		o.Skip("needs a file whose reads fail")
	}
	manifests, err := filepath.Glob(filepath.Join(o.dir, name, "log", "MANIFEST-*"))
	o.must(err)
	saved := func(path string) string { return filepath.Join(o.work, filepath.Base(path)) }
	for _, path := range manifests {
		o.must(os.Rename(path, saved(path)))
		o.must(os.Symlink("/proc/self/mem", path)) // nothing is mapped at its start
	}
	return func() {
		for _, path := range manifests {
			o.must(os.Rename(saved(path), path))
		}
	}
}

// startBeside starts every process, and waits until one of them has judged its unreadable disk so many times.
func (o *operator) startBeside(unreadable string, verdicts int) {
	o.Helper()
	cluster := o.processes()
	for _, p := range cluster.Processes() {
		o.must(cluster.Start(p.Name))
	}
	o.eventually(func() error {
		log, _ := os.ReadFile(cluster.LogFile(unreadable)) // it may not have begun
		enough := strings.Count(string(log), "the disk cannot be read") >= verdicts || strings.Contains(string(log), "setting it aside")
		return unless(enough, "%s has not met the errors", unreadable)
	})
}

func (o *operator) awaitValue(want string) {
	o.Helper()
	var got *command
	o.eventually(func() error {
		got = o.start("get", "t", "key", "--timeout", "3s")
		return unless(got.status() == 0, "%s", got)
	})
	if value := strings.TrimSpace(got.stdout.String()); value != want {
		o.Fatalf("read %q, not %q", value, want)
	}
}

func (o *operator) upWithValue(value string) {
	o.Helper()
	o.up(3)
	o.run("table", "create", "t")
	o.run("put", "t", "key", value)
}

func TestAnOutageOfReadsBesideAnOldDiskLosesNothing(t *testing.T) {
	o := newOperator(t)
	o.upWithValue("old")
	o.kill("node-2")
	rollBack := o.copyDisk("node-2")
	o.up(3)
	o.awaitWhole()
	o.kill("node-3")
	o.run("put", "t", "key", "new")
	o.kill()
	rollBack()
	mend := o.failReads("node-1")
	o.startBeside("node-1", 3)
	mend()
	o.awaitValue("new")
}

func TestEmptyingADiskWithABadSectorEndsTheWaitForIt(t *testing.T) {
	t.Parallel()
	for _, victim := range []string{"node-1", "coordinator-1"} {
		t.Run(victim, func(t *testing.T) {
			o := newOperator(t)
			o.upWithValue("value")
			o.kill()
			o.failReads(victim)
			o.startBeside(victim, 1)
			o.kill(victim)
			o.wipe(victim)
			o.up(3)
			o.awaitValue("value")
			o.awaitRepair()
		})
	}
}
