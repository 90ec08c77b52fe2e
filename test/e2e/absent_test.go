package e2e

import (
	"bytes"
	"os"
	"strings"
	"testing"

	"github.com/longshore-db/longshore/internal/process/local"
)

// TestAPowerCutFromWhichOneDoesNotReturn needs no operator, for a node or a coordinator.
func TestAPowerCutFromWhichOneDoesNotReturn(t *testing.T) {
	simulate(t, func(o *operator) {
		s := o.restored(6, small)
		for _, absent := range []string{"node-1", "coordinator-1"} {
			o.serveWithout(s, absent)
		}
	})
}

// serveWithout kills every process, starts all but one, and checks the data. Then it starts that one too.
func (o *operator) serveWithout(s sample, absent string) {
	o.Helper()
	cluster := o.processes()
	for _, p := range cluster.Processes() {
		o.eventually(func() error { return o.witnessed(cluster, p) })
	}
	o.overwrite(s, "before losing "+absent)
	o.kill()
	for _, p := range cluster.Processes() {
		if p.Name != absent {
			o.must(cluster.Start(p.Name))
		}
	}
	o.overwrite(s, "without "+absent)
	o.checkExport(s.contents)
	o.must(cluster.Start(absent))
	o.awaitWhole()
	o.checkData(s.contents)
}

// witnessed fails until a process has logged its choice of witnesses.
func (o *operator) witnessed(cluster processes, p local.Process) error {
	log, err := os.ReadFile(cluster.LogFile(p.Name))
	return unless(bytes.Contains(log, []byte("choosing new witnesses")), "%s has no witnesses (%v)", p.Name, err)
}

// Three nodes are too few to witness each other's disks, so a restarted one must hear from both others.
func TestStatusNamesAShardThatMustWait(t *testing.T) {
	simulate(t, func(o *operator) {
		o.restored(3, small)
		o.kill("node-1", "node-2")
		o.must(o.processes().Start("node-2"))
		o.eventually(func() error {
			status := o.start("status")
			status.status()
			return unless(strings.Contains(status.String(), "node-2 waits for node-1"), "%v", status)
		})
	})
}
