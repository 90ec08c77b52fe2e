package e2e

import (
	"fmt"
	"testing"
	"time"

	"github.com/longshore-db/longshore/internal/base/knownbug"
)

const coordinatorAheadNeverRejoins = "A coordinator may not rejoin after the other two went back to older disks"

func TestACoordinatorRejoinsAfterTheOtherTwoWentOnFromOldDisks(t *testing.T) {
	o, want := newOperator(t), contents{}
	o.up(6)
	o.createWithValue(want, "first")
	time.Sleep(4 * time.Second) // for the disks to get witnesses, without which the bug does not show
	var old []string
	for _, name := range allCoordinators[:2] { // in mid-run, so that their witnesses will know of no later one
		o.must(o.processes().Pause(name))
		time.Sleep(200 * time.Millisecond) // for its threads to stop
		old = append(old, o.snapshot(name))
		o.must(o.processes().Resume(name))
	}
	for i := range 30 {
		o.createWithValue(want, fmt.Sprint("later", i))
	}
	o.kill(allCoordinators...)
	o.rollBack("coordinator-1", old[0])
	o.rollBack("coordinator-2", old[1])
	o.launch(allCoordinators[:2]...)
	o.start("get", "later29", "absent").status() // they wait for the third if their witnesses do not prove their disks
	o.launch("coordinator-3")
	err := o.poll(10*time.Second, func() error {
		status := o.start("status")
		return unless(status.status() == 0, "%s", status)
	})
	o.checkData(want)
	knownbug.Expect(t, coordinatorAheadNeverRejoins, "coordinator-3", err)
}
