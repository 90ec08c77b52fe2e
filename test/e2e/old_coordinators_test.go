package e2e

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
)

// awaitPaused waits until every thread of a paused process has stopped.
func (o *operator) awaitPaused(name string) {
	o.Helper()
	pid, err := o.processes().Pid(name)
	o.must(err)
	o.eventually(func() error {
		threads, err := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/status", pid))
		for _, thread := range threads {
			if status, err := os.ReadFile(thread); !bytes.Contains(status, []byte("(stopped)")) {
				return errors.Join(fmt.Errorf("%s has not stopped", thread), err)
			}
		}
		return err
	})
}

// The third has committed Raft entries that the other two have forgotten, and have since replaced.
func TestACoordinatorRejoinsAfterTheOtherTwoWentOnFromOldDisks(t *testing.T) {
	o, want := newOperator(t), contents{}
	o.up(6)
	o.createWithValue(want, "first")
	cluster := o.processes()
	for _, p := range cluster.Processes() {
		o.eventually(func() error { return o.witnessed(cluster, p) })
	}
	o.awaitWhole()
	var old []string
	for _, name := range allCoordinators[:2] { // in mid-run, so that their witnesses will know of no later one
		o.must(cluster.Pause(name))
		o.awaitPaused(name)
		old = append(old, o.snapshot(name))
		o.must(cluster.Resume(name))
	}
	for i := range 30 {
		o.createWithValue(want, fmt.Sprint("later", i))
	}
	o.kill(allCoordinators...)
	o.rollBack("coordinator-1", old[0])
	o.rollBack("coordinator-2", old[1])
	o.launch(allCoordinators[:2]...)
	// This ends once they lead. If their witnesses know of a later stamp, they wait for the third instead, and it times out.
	o.start("get", "later29", "absent").status()
	o.launch("coordinator-3")
	o.eventually(func() error {
		status := o.start("status")
		return unless(status.status() == 0, "%s", status)
	})
	o.checkData(want)

	o.kill("coordinator-1") // so that the next change needs the third
	o.createWithValue(want, "last")
	o.checkData(want)
}
