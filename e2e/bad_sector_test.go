package e2e

import (
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
)

// With three nodes there are no witnesses, so the others wait to hear from the process that cannot read its disk.
func TestABadSectorIsRepairedAfterEverythingHasCrashed(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("needs a file whose reads fail")
	}
	for _, victim := range []string{"node-1", "coordinator-1"} {
		t.Run(victim, func(t *testing.T) {
			o := newOperator(t)
			o.up(3)
			o.run("table", "create", "t")
			o.run("put", "t", "key", "value")
			o.kill()

			manifests, err := filepath.Glob(filepath.Join(o.dir, victim, "log", "MANIFEST-*"))
			o.must(err)
			for _, path := range manifests {
				o.must(os.Remove(path))
				o.must(os.Symlink("/proc/self/mem", path)) // a read at its start gives an input/output error
			}
			cluster := o.processes()
			for _, p := range cluster.Processes() {
				o.must(cluster.Start(p.Name))
			}
			o.eventually(func() error {
				got := o.start("get", "t", "key", "--timeout", "3s")
				got.status()
				return unless(strings.TrimSpace(got.stdout.String()) == "value", "get said %s%s", got.stdout.String(), got.stderr.String())
			})
			o.awaitRepair()
			if log, _ := os.ReadFile(cluster.LogFile(victim)); !strings.Contains(string(log), "the disk cannot be read") {
				t.Fatal("the bad sector was not met")
			}
		})
	}
}
